package dev.tidemark.gateway.transaction;

import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import dev.tidemark.commit.outcome.OutcomeSignature;
import dev.tidemark.commit.outcome.OutcomeSignature.UndoneWrite;
import dev.tidemark.core.SqlError;
import dev.tidemark.gateway.outcome.InferredParameterTypes;
import dev.tidemark.gateway.statement.CommitReport;
import dev.tidemark.gateway.statement.Statement;
import dev.tidemark.gateway.statement.StatementResult;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The steps that go into one commit request, of which the answered ones come first. The outcome records what their client has received, so
 * that a resubmission can follow the same path, and a concurrent submission that commits first must agree with it. For one thread.
 */
final class StepList {
    private final List<Step> steps = new ArrayList<>();
    private int answeredCount;
    private int writeCount;

    /** What the outcome lists of the writes without an effect, in their order. Some of them are no steps, because they need no validation. */
    private final List<UndoneWrite> undoneWrites = new ArrayList<>(0);

    private final InferredParameterTypes undoneTypes = new InferredParameterTypes();
    private List<UndoneWrite> unorderedWrites = List.of();
    private long submissionId;

    /** The {@link Statement.Digest#hashSubmitter} of each answered query. */
    private final Set<Integer> querySubmitterHashes = new TreeSet<>();

    int getSize() {
        return steps.size();
    }

    int getAnsweredCount() {
        return answeredCount;
    }

    /** Returns the number of answered writes that are not undone, which are all that the session counts. */
    int getWriteCount() {
        return writeCount;
    }

    Step getStep(int index) {
        return steps.get(index);
    }

    Statement getStatement(int index) {
        return steps.get(index).statement();
    }

    List<Step.Write> listWrites() {
        return Lists.newArrayList(Iterables.filter(steps, Step.Write.class));
    }

    /** Returns the index of the write that follows {@code earlierWriteCount} others, or {@link #getAnsweredCount} if there is none. */
    int findWriteIndex(int earlierWriteCount) {
        int index = answeredCount;
        for (int count = writeCount; count > earlierWriteCount; ) {
            count -= steps.get(--index) instanceof Step.Write ? 1 : 0;
        }
        return index;
    }

    void addStep(Step step) {
        steps.add(step);
    }

    /** Removes all but the first {@code stepCount} steps, among which must be every write that is not undone. */
    void truncateSteps(int stepCount) {
        steps.subList(stepCount, steps.size()).clear();
        answeredCount = Math.min(answeredCount, stepCount);
    }

    /** Replaces the first step that is not answered by what {@code answer} makes of its statement. */
    void answerStep(Function<Statement, Step> answer) {
        steps.set(answeredCount, answer.apply(getStatement(answeredCount)));
        answeredCount++;
    }

    void answerWrite(long rowCount) {
        submissionId = getStatement(answeredCount).context().seed();
        answerStep(statement -> new Step.Write(statement, rowCount, undoneWrites.size()));
        writeCount++;
    }

    /** Notes the query with {@code seed}, which has read tables or drawn values, whether or not it becomes a step. */
    void recordQuery(long seed, int submitterHash) {
        submissionId = seed;
        querySubmitterHashes.add(submitterHash);
    }

    boolean hasQuery() {
        return !querySubmitterHashes.isEmpty();
    }

    Set<Integer> getQuerySubmitterHashes() {
        return querySubmitterHashes;
    }

    void recordFailedWrite(Statement statement, SqlError error) {
        submissionId = statement.context().seed();
        addUndoneWrite(undoneWrites.size(), statement, 0, error);
    }

    /**
     * Records the pending {@code statements} of a commit that has failed with {@code error}. {@code results} start with those of the
     * answered writes. A query is recorded only if it is the one that failed.
     */
    void recordFailedCommit(List<Statement> statements, List<StatementResult> results, SqlError error) {
        int answeredWriteCount = writeCount;
        int failedIndex = results.size() - answeredWriteCount;
        if (failedIndex < 0 || failedIndex >= statements.size()) {
            return;
        }
        for (int index = 0; index < failedIndex; index++) {
            if (!statements.get(index).digest().isQuery()) {
                addUndoneWrite(
                        undoneWrites.size(),
                        statements.get(index),
                        results.get(answeredWriteCount + index).rowCount(),
                        null);
            }
        }
        // The digest of a failed COPY would wait for data that the client may not send.
        if (statements.get(failedIndex).input() == null) {
            recordFailedWrite(statements.get(failedIndex), error);
        }
    }

    /** Undoes all but the first {@code retainedCount} writes, and returns all that are undone. */
    List<UndoneWrite> undoWrites(int retainedCount) {
        for (int index = answeredCount - 1; writeCount > retainedCount; index--) {
            if (steps.get(index) instanceof Step.Write(Statement statement, long rowCount, int undoneCount)) {
                steps.set(index, new Step.Undone(statement));
                writeCount--;
                addUndoneWrite(undoneCount, statement, rowCount, null);
            }
        }
        return undoneWrites;
    }

    private void addUndoneWrite(int index, Statement statement, long rowCount, @Nullable SqlError error) {
        undoneTypes.addStatement(statement);
        long digest = statement.digest().getAsLong();
        if (undoneWrites.size() < OutcomeSignature.MAX_UNDONE_WRITE_COUNT) {
            undoneWrites.add(
                    index,
                    new UndoneWrite(
                            writeCount,
                            digest,
                            rowCount,
                            error == null ? null : error.state(),
                            error == null ? null : error.constraintName()));
        }
    }

    /** See {@link ClusterExecution#commit}. */
    void setUnorderedWrites(List<UndoneWrite> writes) {
        unorderedWrites = writes;
    }

    /** Returns what the outcome of the first transaction records of its client, or null if that has received nothing. */
    OutcomeSignature.@Nullable Interaction findInteraction() {
        return writeCount == 0 && undoneWrites.isEmpty() && unorderedWrites.isEmpty() && !hasQuery()
                ? null
                : new OutcomeSignature.Interaction(
                        submissionId,
                        Stream.concat(undoneWrites.stream(), unorderedWrites.stream())
                                .toList());
    }

    InferredParameterTypes getUndoneTypes() {
        return undoneTypes;
    }

    /** Returns whether the client has received a result that no outcome holds: that of an undone write, or of a query. */
    boolean hasUnrecordedResult() {
        return hasQuery() || !undoneWrites.isEmpty();
    }

    /** Returns {@code report}, which has a result for each step, without those of the steps that were only validated. */
    CommitReport removeValidatedResults(CommitReport report) {
        if (answeredCount == writeCount) {
            return report;
        }
        List<StatementResult> results = new ArrayList<>();
        for (int index = 0; index < report.results().size(); index++) {
            if (index >= answeredCount || steps.get(index) instanceof Step.Write) {
                results.add(report.results().get(index));
            } else {
                report.results().get(index).rows().close();
            }
        }
        return report.withResults(results);
    }
}
