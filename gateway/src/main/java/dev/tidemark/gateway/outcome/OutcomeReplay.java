package dev.tidemark.gateway.outcome;

import com.google.common.collect.Iterables;
import com.google.common.collect.Iterators;
import com.google.common.collect.PeekingIterator;
import com.google.common.collect.Sets;
import dev.tidemark.commit.change.LiveStatement;
import dev.tidemark.commit.change.StatementOutput;
import dev.tidemark.commit.outcome.Outcome;
import dev.tidemark.commit.outcome.OutcomeErrors;
import dev.tidemark.commit.outcome.OutcomeHorizon;
import dev.tidemark.commit.outcome.OutcomeSignature;
import dev.tidemark.commit.outcome.OutcomeSignature.AnsweredQuery;
import dev.tidemark.commit.outcome.TransactionId;
import dev.tidemark.core.SqlError;
import dev.tidemark.core.SqlException;
import dev.tidemark.gateway.statement.RequestQueries;
import dev.tidemark.gateway.statement.Results;
import dev.tidemark.gateway.statement.Statement;
import dev.tidemark.gateway.statement.StatementResult;
import dev.tidemark.gateway.statement.TransactionStart;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Queue;
import java.util.Set;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Answers the statements of a resubmitted transaction from its committed outcome, in order. The first that differs from the
 * recorded one gets an error. For one thread.
 */
public final class OutcomeReplay {
    private final Outcome outcome;
    private final List<OutcomeSignature.UndoneWrite> undoneWrites;

    /** Those of {@link #undoneWrites} with a negative index that have not answered a statement. */
    private final List<OutcomeSignature.UndoneWrite> unorderedWrites;

    /** The writes of earlier blocks that come next if the client repeats its request unchanged. */
    private final Queue<OutcomeSignature.UndoneWrite> expectedEarlierWrites = new ArrayDeque<>();

    private final List<OutcomeSignature.UndoneWrite> answeredEarlierWrites = new ArrayList<>();

    /** Whether the further statements are known to be rolled back with their block. */
    private boolean isRollbackExpected;

    /** The outputs whose statements now have other column names, or none. */
    private final Set<StatementOutput> renamedOutputs = Sets.newIdentityHashSet();

    /** The seed of the last committed write that has been repeated. The parts of one statement share theirs. */
    private @Nullable Long lastWriteSeed;

    /** The index of the next output. */
    private int outputIndex;

    /** The index of the first of {@link #undoneWrites} that has not been passed. */
    private int undoneIndex;

    /** For each answered statement that the client has not rolled back, its output index, or -1 if it was undone. */
    private final List<Integer> answeredIndexes = new ArrayList<>();

    /** Throws TM003 if the outcome has no signature to compare with, and the retention of the release that wrote it has passed. */
    public OutcomeReplay(Outcome outcome, OutcomeHorizon horizon) {
        this.outcome = outcome;
        OutcomeSignature signature = outcome.signature();
        undoneWrites = signature == null || signature.interaction() == null
                ? List.of()
                : signature.interaction().undoneWrites();
        unorderedWrites = new ArrayList<>(undoneWrites);
        unorderedWrites.removeIf(write -> write.index() >= 0);
        if (signature == null
                && outcome.id() instanceof TransactionId.Request
                && outcome.timestamp() < horizon.expiryTimestamp()) {
            throw OutcomeErrors.createTooOld(outcome.id()).toException();
        }
    }

    public Outcome getOutcome() {
        return outcome;
    }

    /** Returns the row count of the DDL statement with {@code signature}, which must be all that the transaction did. */
    public long replayDefinition(OutcomeSignature signature) {
        if (outcome.signature() != null && !outcome.signature().digests().equals(signature.digests())) {
            throw createMismatch();
        }
        if (signature.getSubmissionId() != 0
                && (outcome.signature() == null
                        || outcome.signature().getSubmissionId() != signature.getSubmissionId())) {
            throw OutcomeErrors.createResultsUnavailable(outcome, OutcomeErrors.VALUES_NOT_RETAINED)
                    .toException();
        }
        return outcome.getRowCount();
    }

    /**
     * Makes the writes of earlier blocks, after the first {@code repeatedCount}, answer the statements that repeat them in order.
     * The client may have left those blocks out, so the statements are still compared with the committed ones.
     */
    public void expectEarlierWrites(long repeatedCount) {
        undoneWrites.stream()
                .filter(OutcomeSignature.UndoneWrite::isOfEarlierBlock)
                .skip(repeatedCount)
                .forEach(expectedEarlierWrites::add);
    }

    /** Declares that the further statements do not belong to an earlier block. */
    public void skipEarlierWrites() {
        expectedEarlierWrites.clear();
    }

    /** Returns whether {@code statements} repeat the expected writes of an earlier block up to one that failed. */
    public boolean expectsFailure(List<Statement> statements) {
        PeekingIterator<OutcomeSignature.UndoneWrite> expected =
                Iterators.peekingIterator(expectedEarlierWrites.iterator());
        for (Statement statement : statements) {
            if (expected.hasNext()
                    && expected.peek().digest() == resolveDigest(statement)
                    && expected.next().errorState() != null) {
                return true;
            }
        }
        return false;
    }

    public List<OutcomeSignature.UndoneWrite> getAnsweredEarlierWrites() {
        return answeredEarlierWrites;
    }

    /** Declares that the block of the further statements will not commit, so that they cannot be the committed ones. */
    public void expectRollback() {
        isRollbackExpected = true;
    }

    /** Compares only the writes that took effect, for a caller that has already answered the others. */
    public void skipUndoneWrites() {
        undoneIndex = undoneWrites.size();
        unorderedWrites.clear();
    }

    /**
     * Returns the recorded result of the next statement, or null as {@link #replayStatement} does. An undone write whose rows
     * are missing fails, so that the client rolls it back again, unless {@code defersError}.
     */
    @Nullable
    public StatementResult answerStatement(Statement statement, LiveStatement planned, boolean defersError) {
        StatementOutput output = replayStatement(statement, planned);
        StatementResult result = output == null ? null : createResult(planned, output);
        if (!defersError && result != null && result.unavailableError() != null && answeredIndexes.getLast() < 0) {
            answeredIndexes.removeLast();
            throw result.unavailableError().toException();
        }
        return result;
    }

    /**
     * Returns the recorded output of the next statement, or throws the error that it had. Returns null for a query that has
     * none: an outcome holds only those that were sent together with the commit.
     */
    @Nullable
    public StatementOutput replayStatement(Statement statement, LiveStatement planned) {
        if (planned.isQuery() && expectsFailure(List.of(statement))) {
            return replayEarlierWrite(statement, planned);
        }
        int writeIndex = findNextWriteIndex();
        for (int index = outputIndex; index < writeIndex && findAnsweredQuery(statement) == null; index++) {
            if (isRecordedAt(index, statement, planned)) {
                return takeOutput(index, statement, planned);
            }
        }
        if (planned.isQuery()) {
            return null;
        }
        outputIndex = writeIndex;
        StatementOutput earlier = replayEarlierWrite(statement, planned);
        if (earlier != null) {
            return earlier;
        }
        StatementOutput output = replayWrite(statement, planned);
        skipEarlierWrites();
        return output;
    }

    private long resolveDigest(Statement statement) {
        return resolveDigest(statement.digest().getAsLong(), statement.digest().getRoleMask());
    }

    /** Returns {@code digest} without {@code roleMask} if the outcome lists no users and holds it in that form, as those before cluster version 6 do. */
    public long resolveDigest(long digest, long roleMask) {
        if (roleMask == 0
                || !(outcome.signature() instanceof OutcomeSignature signature)
                || !signature.submitterHashes().isEmpty()) {
            return digest;
        }
        long loginDigest = digest ^ roleMask;
        return signature.containsDigest(loginDigest) ? loginDigest : digest;
    }

    private int findNextWriteIndex() {
        int index = outputIndex;
        while (index < outcome.outputs().size() && outcome.outputs().get(index).isQuery()) {
            index++;
        }
        return index;
    }

    /** Throws TM002 if the outcome shows that no statement had the user with {@code submitterHash}, who must not take it for its own. */
    public void checkSubmitter(int submitterHash) {
        if (submitterHash != 0
                && outcome.signature() instanceof OutcomeSignature signature
                && !signature.submitterHashes().isEmpty()
                && !signature.submitterHashes().contains(submitterHash)) {
            throw createMismatch();
        }
    }

    /** Returns the recorded result of a query that is answered before the commit, or null. {@link #rollBackTo} does not count it. */
    public @Nullable StatementResult findRecordedQuery(Statement query, LiveStatement planned) {
        if (findAnsweredQuery(query) != null) {
            return null;
        }
        for (int index = outputIndex; index < findNextWriteIndex() && !maySeeUndoneWrites(); index++) {
            if (isRecordedAt(index, query, planned)) {
                StatementOutput output = takeOutput(index, query, planned);
                answeredIndexes.removeLast();
                return createResult(planned, output);
            }
        }
        return null;
    }

    /** Returns what the outcome lists of the first execution of {@code query}, or null. */
    public @Nullable AnsweredQuery findAnsweredQuery(Statement query) {
        return query.digest().findExecution() instanceof RequestQueries.Execution execution
                        && outcome.signature() instanceof OutcomeSignature signature
                ? Iterables.find(signature.answeredQueries(), answered -> answered.key() == execution.key(), null)
                : null;
    }

    /** Returns whether {@code query} is in a block, and first ran in a transaction that ended before the committed one. */
    public boolean isOfOtherBlock(Statement query) {
        return findAnsweredQuery(query) instanceof AnsweredQuery answered
                && answered.readTimestamp() != 0
                && Objects.requireNonNull(query.digest().findExecution()).isInBlock();
    }

    /** Returns false for an {@code outcome} from below cluster version 6. */
    public static boolean listsQueries(Outcome outcome) {
        return outcome.signature() instanceof OutcomeSignature signature && signature.listsQueries();
    }

    /**
     * Returns a timestamp whose tables give {@code query}, the next statement, its first result, or 0 if none is known. For a query that the
     * commit has validated, that is the one before the commit until the first write, and that of the commit after the last.
     *
     * @param mayHaveFollower whether a later transaction may have committed in the same round, which shares the timestamp of a stage
     */
    public long findQueryTimestamp(Statement query, boolean mayHaveFollower) {
        if (maySeeUndoneWrites()) {
            return 0;
        }
        AnsweredQuery answered = findAnsweredQuery(query);
        if (answered != null && answered.readTimestamp() != 0) {
            return answered.readTimestamp();
        }
        if (outcome.outputs().subList(0, outputIndex).stream().allMatch(StatementOutput::isQuery)) {
            // No write has shown yet that this is a resubmission. Without a list, one must at least be able to follow.
            boolean isUnknown = answered == null
                    && query.digest().findExecution() instanceof RequestQueries.Execution execution
                    && (listsQueries(outcome) || !execution.mayPrecedeWrite());
            return isUnknown ? 0 : outcome.timestamp() - 1;
        }
        return findNextWriteIndex() == outcome.outputs().size() && (outcome.stageId() == 0 || !mayHaveFollower)
                ? outcome.timestamp()
                : 0;
    }

    private boolean maySeeUndoneWrites() {
        return answeredIndexes.contains(-1) || !answeredEarlierWrites.isEmpty() || !expectedEarlierWrites.isEmpty();
    }

    /** Returns how many of the next writes have {@code digest}, in the order in which {@link #replayStatement} matches them. */
    public int countNextWrites(long digest) {
        long count = expectedEarlierWrites.stream()
                .takeWhile(write -> write.digest() == digest)
                .count();
        if (count == 0) {
            long writeCount = countAnsweredWrites();
            for (OutcomeSignature.UndoneWrite undone : undoneWrites.subList(undoneIndex, undoneWrites.size())) {
                if (undone.index() == writeCount + count && undone.digest() == digest) {
                    count++;
                } else if (count > 0) {
                    break;
                }
            }
        }
        if (count == 0 && outcome.signature() instanceof OutcomeSignature signature) {
            count = IntStream.range(findNextWriteIndex(), outcome.outputs().size())
                    .takeWhile(index -> signature.hasDigest(index, digest))
                    .count();
        }
        return (int) count;
    }

    private long countAnsweredWrites() {
        return answeredIndexes.stream()
                .filter(index -> index < 0 || !outcome.outputs().get(index).isQuery())
                .count();
    }

    private @Nullable StatementOutput replayEarlierWrite(Statement statement, LiveStatement planned) {
        OutcomeSignature.UndoneWrite earlier = expectedEarlierWrites.peek();
        if (earlier == null || earlier.digest() != resolveDigest(statement)) {
            return null;
        }
        answeredEarlierWrites.add(expectedEarlierWrites.remove());
        unorderedWrites.remove(earlier);
        boolean mayBeCommitted = takeUndoneWrite(earlier.digest()) == null && isNextOutput(statement, planned);
        StatementOutput output = replayWriteOfOtherBlock(earlier, statement, planned);
        if (mayBeCommitted) {
            answeredIndexes.removeLast();
            if (!isRollbackExpected && outcome.outputs().get(outputIndex).rowCount() != output.rowCount()) {
                throw OutcomeErrors.createResultsUnavailable(
                                outcome,
                                "this write has one row count in it, and another in a block that was rolled back before it")
                        .toException();
            }
            takeOutput(outputIndex, statement, planned);
        }
        return output;
    }

    private StatementOutput replayWrite(Statement statement, LiveStatement planned) {
        OutcomeSignature.UndoneWrite undone =
                undoneIndex == undoneWrites.size() ? null : takeUndoneWrite(resolveDigest(statement));
        if (undone != null) {
            return replayUndoneWrite(undone, statement, planned);
        }
        return isNextOutput(statement, planned) && !continuesUndoneWrites(statement)
                ? takeOutput(outputIndex, statement, planned)
                : replayUnorderedWrite(statement, planned);
    }

    private boolean isNextOutput(Statement statement, LiveStatement planned) {
        return outputIndex < outcome.outputs().size() && isRecordedAt(outputIndex, statement, planned);
    }

    /** Returns whether {@code statement} matches an unordered write, and cannot commit because an undone write precedes it. */
    private boolean continuesUndoneWrites(Statement statement) {
        if (unorderedWrites.isEmpty() || !answeredIndexes.contains(-1)) {
            return false;
        }
        long digest = resolveDigest(statement);
        return unorderedWrites.stream().anyMatch(write -> write.digest() == digest);
    }

    private StatementOutput replayUnorderedWrite(Statement statement, LiveStatement planned) {
        if (unorderedWrites.isEmpty()) {
            throw createWriteMismatch(statement);
        }
        long digest = resolveDigest(statement);
        long textDigest =
                resolveDigest(statement.digest().hashText(), statement.digest().getRoleMask());
        int index = Iterables.indexOf(unorderedWrites, write -> write.digest() == digest);
        if (index < 0) {
            index = Iterables.indexOf(
                    unorderedWrites, write -> write.errorState() != null && write.digest() == textDigest);
        }
        if (index < 0) {
            throw createWriteMismatch(statement);
        }
        return replayWriteOfOtherBlock(unorderedWrites.remove(index), statement, planned);
    }

    private StatementOutput replayWriteOfOtherBlock(
            OutcomeSignature.UndoneWrite undone, Statement statement, LiveStatement planned) {
        if (undone.rowCount() > 0 && (planned.returnsRows() || hasLostColumns(statement, planned))) {
            // TM001 would tell the client that the later transactions of its pipeline are committed too.
            throw OutcomeErrors.createRestSkipped(OutcomeErrors.createResultsUnavailable(
                            outcome, "the result rows of a block that was rolled back before it are not retained"))
                    .toException();
        }
        return replayUndoneWrite(undone, statement, planned);
    }

    private boolean isRecordedAt(int index, Statement statement, LiveStatement planned) {
        OutcomeSignature signature = outcome.signature();
        return signature == null
                ? hasSameColumns(planned, outcome.outputs().get(index))
                : signature.hasDigest(index, resolveDigest(statement));
    }

    /** An outcome of a release up to 0.3.0 has no names, so only a statement that spells them out is known to have the same. */
    private boolean hasOtherColumnNames(int index, Statement statement, LiveStatement planned) {
        int outputCount = outcome.outputs().size();
        if (outcome.signature() instanceof OutcomeSignature signature && signature.hasColumnNames(outputCount)) {
            return !signature.hasDigest(outputCount + index, statement.digest().hashColumnNames());
        }
        // The outcome of a session id has no names either, but it is that of this very execution.
        return outcome.id() instanceof TransactionId.Request
                && planned.returnsRows()
                && statement.digest().mayExpandColumns();
    }

    private StatementOutput takeOutput(int index, Statement statement, LiveStatement planned) {
        if (outcome.signature() instanceof OutcomeSignature signature
                && statement.digest().getTransactionStart() instanceof TransactionStart start) {
            start.adoptRecordedTime(signature.transactionStartMicros());
        }
        StatementOutput output = outcome.outputs().get(index);
        if (output.rowCount() > 0 && hasOtherColumnNames(index, statement, planned)) {
            renamedOutputs.add(output);
        }
        if (!output.isQuery()) {
            lastWriteSeed = statement.context().seed();
        }
        answeredIndexes.add(index);
        outputIndex = index + 1;
        return output;
    }

    /** Returns the result that {@code output}, which {@link #replayStatement} returned, stands for. */
    public StatementResult createResult(LiveStatement planned, StatementOutput output) {
        if (!hasSameColumns(planned, output) || renamedOutputs.contains(output)) {
            return createUnavailable(output, "the definition of its result columns has changed");
        }
        if (planned.returnsRows() && !output.hasAllRows()) {
            return createUnavailable(output, "its result rows are not retained");
        }
        return Results.create(planned, output);
    }

    /** Discards all but the first {@code statementCount} answered statements. */
    public void rollBackTo(int statementCount) {
        while (answeredIndexes.size() > statementCount) {
            int index = answeredIndexes.removeLast();
            outputIndex = index < 0 ? outputIndex : index;
        }
    }

    /** Throws unless the answered statements are exactly the writes that took effect. */
    public void checkComplete() {
        if (answeredIndexes.contains(-1)
                || !outcome.outputs().subList(outputIndex, outcome.outputs().size()).stream()
                        .allMatch(StatementOutput::isQuery)) {
            throw createMismatch();
        }
    }

    public StatementResult createUnavailable(StatementOutput output, String reason) {
        return StatementResult.createUnavailable(
                output.rowCount(), OutcomeErrors.createResultsUnavailable(outcome, reason));
    }

    /** A resubmission may leave out writes that were undone, as after an error that does not recur. */
    private OutcomeSignature.@Nullable UndoneWrite takeUndoneWrite(long digest) {
        long writeCount = countAnsweredWrites();
        for (int index = undoneIndex; index < undoneWrites.size(); index++) {
            OutcomeSignature.UndoneWrite undone = undoneWrites.get(index);
            if (undone.index() == writeCount && undone.digest() == digest) {
                undoneIndex = index + 1;
                return undone;
            }
        }
        return null;
    }

    private StatementOutput replayUndoneWrite(
            OutcomeSignature.UndoneWrite undone, Statement statement, LiveStatement planned) {
        if (undone.errorState() != null) {
            SqlError error = SqlError.of(
                    undone.errorState(),
                    "the statement failed when its transaction was first submitted, and was rolled back");
            throw (undone.constraintName() == null ? error : error.withConstraintName(undone.constraintName()))
                    .toException();
        }
        answeredIndexes.add(-1);
        StatementOutput output = new StatementOutput(undone.rowCount(), List.of(), false, getResultTypeHash(planned));
        if (undone.rowCount() > 0 && hasLostColumns(statement, planned)) {
            renamedOutputs.add(output);
        }
        return output;
    }

    /** Returns whether {@code statement} has result columns that {@code planned} lacks, because planning has failed. */
    private static boolean hasLostColumns(Statement statement, LiveStatement planned) {
        return planned.getPlan() == null && statement.digest().hasResultColumns();
    }

    private static boolean hasSameColumns(LiveStatement planned, StatementOutput output) {
        return getResultTypeHash(planned) == output.resultTypeHash() && planned.isQuery() == output.isQuery();
    }

    /** A statement that can no longer be planned has no result columns. */
    private static int getResultTypeHash(LiveStatement planned) {
        return planned.getPlan() == null ? 0 : planned.getPlan().getResultTypeHash();
    }

    /** Returns the error of a write that matches none of the outcome. */
    private SqlException createWriteMismatch(Statement write) {
        if (!(outcome.signature() instanceof OutcomeSignature signature)) {
            return createMismatch();
        }
        long seed = write.context().seed();
        boolean isLastWrite = lastWriteSeed instanceof Long lastSeed && lastSeed == seed;
        // DDL that has committed alone has one digest for any number of outputs, but parts like a write in a longer
        // transaction.
        boolean isCommitted = signature.digests().getLength() == Long.BYTES
                && signature.hasDigest(0, resolveDigest(write))
                && (outcome.outputs().isEmpty() || isLastWrite);
        return isCommitted || (outputIndex == outcome.outputs().size() && lastWriteSeed != null && !isLastWrite)
                ? OutcomeErrors.createFurtherWrite(outcome, seed, isCommitted).toException()
                : createMismatch();
    }

    private SqlException createMismatch() {
        return OutcomeErrors.createOtherStatements(outcome).toException();
    }
}
