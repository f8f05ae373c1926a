package dev.tidemark.gateway.transaction;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.gateway.transaction.Command.Kind;
import dev.tidemark.gateway.transaction.Exchange.CommitNotice;
import dev.tidemark.gateway.transaction.Exchange.Completion;
import dev.tidemark.gateway.transaction.ModelTransaction.Entry;
import dev.tidemark.gateway.transaction.ModelTransaction.State;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.Queue;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * The rules of docs/transactions.md and docs/retries.md for one session, written without the gateway's classes. It follows what the client has sent
 * and received, divides the statements into transactions, and checks each response that does not depend on the rows.
 */
final class SessionModel {
    /** The errors about the outcome of a request id. {@link PipelineOracle} checks them against the outcomes. */
    static final Set<String> OUTCOME_ERRORS = Set.of("55000", "TM001", "TM002", "TM004");

    private final String sessionId;
    private final String userName;
    private final boolean isAtomic;
    private final Predicate<String> isCommitted;
    private final List<Exchange> exchanges = new ArrayList<>();
    private final List<ModelTransaction> transactions = new ArrayList<>();
    private List<String> requestHistory = new ArrayList<>();
    private ModelTransaction open;
    private char status = 'I';
    private long lastCommitTimestamp;

    /** The request that all writes belong to until the client resets its id, or null. */
    private String requestId;

    private int requestCommitCount;

    /** Whether a Sync has followed the assignment of the id. */
    private boolean isSplit;

    /** Whether the scope of the id may have ended, after which a write must be refused if it is not named. */
    private boolean mayRefuseWrites;

    /** Whether an error has ended the id, which must not name what the client sends next. */
    private boolean hasFailedOutsideBlock;

    /** Whether responses are missing, so that any prefix of the remaining transactions may commit. The client then disconnects. */
    private boolean isUncertain;

    private Exchange exchange;
    private final Queue<CommitNotice> notices = new ArrayDeque<>();
    private int completionCount;
    private int earlyCommitCount;
    private boolean hasEndedBlock;

    /** {@code isCommitted} tells whether the log has a commit of a request id. */
    SessionModel(String sessionId, String userName, boolean isAtomic, Predicate<String> isCommitted) {
        this.isCommitted = isCommitted;
        this.sessionId = sessionId;
        this.userName = userName;
        this.isAtomic = isAtomic;
    }

    String getSessionId() {
        return sessionId;
    }

    String getUserName() {
        return userName;
    }

    List<ModelTransaction> getTransactions() {
        return transactions;
    }

    List<Exchange> getExchanges() {
        return exchanges;
    }

    boolean isUncertain() {
        return isUncertain;
    }

    /** Returns the transaction status of ReadyForQuery. */
    char getStatus() {
        return status;
    }

    List<String> listSavepoints() {
        return open == null ? List.of() : open.listSavepoints();
    }

    void followPipeline(Exchange next) {
        exchange = next;
        exchanges.add(next);
        notices.addAll(next.notices);
        completionCount = 0;
        earlyCommitCount = 0;
        hasEndedBlock = false;
        for (int index = 0; index < next.commands.size(); index++) {
            if (!followCommand(index)) {
                break;
            }
        }
        assertThat(notices).as("commits that no rule allows").isEmpty();
        // A block that follows another, and has no write yet, may be unrelated to the request.
        mayRefuseWrites |=
                status == 'I' || (hasEndedBlock && !getOpenTransaction().hasAttemptedWrite());
        isSplit = true;
        isUncertain |= next.status == Exchange.NO_STATUS;
        if (!isUncertain) {
            checkPipelineEnd();
        }
    }

    private void checkPipelineEnd() {
        assertThat(exchange.status).as("transaction status").isEqualTo(status);
        assertThat(exchange.completions).as("completions").hasSize(completionCount);
        assertThat(exchange.earlyCommitWarningCount)
                .as("warnings about committed blind writes")
                .isEqualTo(earlyCommitCount);
        if (exchange.errorState != null) {
            exchange.notices.forEach(notice -> assertThat(exchange.errorMessage)
                    .as("error after a commit")
                    .contains(Long.toString(notice.timestamp())));
        } else if (!exchange.notices.isEmpty()) {
            assertThat(exchange.reportedCommitTimestamp)
                    .as("tidemark.commit_timestamp")
                    .isEqualTo(exchange.notices.getLast().timestamp());
        }
    }

    /** Returns false if the rest of the pipeline is skipped. */
    private boolean followCommand(int index) {
        Command command = exchange.commands.get(index);
        if (command.kind() == Kind.FLUSH) {
            getOpenTransaction().mayConflict = true;
            return true;
        }
        boolean isAnswered = command.kind() == Kind.SYNC
                ? exchange.errorState == null && exchange.status != Exchange.NO_STATUS
                : completionCount < exchange.completions.size();
        String refusal = findRefusal(index);
        if (!isAnswered && !isUncertain) {
            isUncertain = exchange.status == Exchange.NO_STATUS
                    || exchange.errorState.equals("40003")
                    || mayBeDeferredError(index);
            if (!isUncertain) {
                failCommand(index, refusal);
                return false;
            }
        }
        if (refusal != null) {
            assertThat(isAnswered).as("%s is refused with %s", command, refusal).isFalse();
            return false;
        }
        applyCommand(
                command,
                isAnswered && command.kind() != Kind.SYNC ? exchange.completions.get(completionCount++) : null);
        return true;
    }

    /** If a result of a committed write is missing, the rest of the pipeline runs without responses, and the error follows it. */
    private boolean mayBeDeferredError(int index) {
        Command command = exchange.commands.get(index);
        boolean isLastOfOpenBlock = index == exchange.commands.size() - 2 && exchange.status == 'E';
        return requestId != null
                && (!notices.isEmpty()
                        || (!isLastOfOpenBlock
                                && isCommitted.test(getOpenTransaction().id)
                                && ((command.isWrite() && command.returnsRows())
                                        || exchange.errorState.matches("TM00[14]"))));
    }

    /** Returns the SQLSTATE with which the state of the session refuses the command at {@code index}, or null. */
    private String findRefusal(int index) {
        Command command = exchange.commands.get(index);
        Kind kind = command.kind();
        if (status == 'E'
                && !EnumSet.of(Kind.COMMIT, Kind.ROLLBACK, Kind.ROLLBACK_TO, Kind.SYNC)
                        .contains(kind)) {
            return "25P02";
        }
        if (command.isWrite() && hasFailedOutsideBlock) {
            return "25P01";
        }
        return switch (kind) {
            case READ_DEPENDENT_WRITE -> status == 'T' && !isAtomic ? "25001" : null;
            case DDL -> status == 'T' && !isAtomic && command.operation().sql().contains(" AS ") ? "25001" : null;
            case COMMIT, ROLLBACK -> status == 'I' && command.isChained() ? "25P01" : null;
            case SET_ID ->
                getOpenTransaction().hasAttemptedWrite()
                        ? "25001"
                        : command.argument().contains("/") ? "22023" : null;
            case SAVEPOINT -> status == 'I' ? "25P01" : null;
            case RELEASE, ROLLBACK_TO ->
                status == 'I' ? "25P01" : listSavepoints().contains(command.argument()) ? null : "3B001";
            default -> null;
        };
    }

    private void applyCommand(Command command, Completion completion) {
        Entry entry = new Entry(command, completion, null);
        if (command.isWrite()) {
            requestHistory.add(command.toString());
        }
        switch (command.kind()) {
            case QUERY, BLIND_WRITE, SAVEPOINT, RELEASE, ROLLBACK_TO -> {
                getOpenTransaction().entries.add(entry);
                open.mayConflict |= status != 'I' || command.isCopy() || (command.kind() == Kind.QUERY && !isAtomic);
                status = command.kind() == Kind.ROLLBACK_TO ? 'T' : status;
            }
            case READ_DEPENDENT_WRITE, DDL -> applyReadDependentWrite(entry);
            case BEGIN -> {
                status = 'T';
                getOpenTransaction().mayConflict = true;
            }
            case COMMIT, ROLLBACK -> applyTransactionEnd(command, completion);
            case SET_ID, RESET_ID -> beginRequest(command.kind() == Kind.SET_ID ? command.argument() : null);
            case SYNC -> {
                if (status == 'I') {
                    commitTransaction();
                }
            }
            case LOOK_UP, FLUSH -> {}
        }
    }

    private void beginRequest(String newRequestId) {
        requestId = newRequestId;
        requestCommitCount = 0;
        requestHistory = new ArrayList<>();
        mayRefuseWrites = false;
        isSplit = false;
        hasFailedOutsideBlock = false;
    }

    /** In split mode it commits the blind writes before it, and then itself at the next timestamp. */
    private void applyReadDependentWrite(Entry entry) {
        if (isAtomic || status == 'T') {
            getOpenTransaction().entries.add(entry);
            return;
        }
        if (getOpenTransaction().hasAttemptedWrite()) {
            open.commitsWithNext = true;
            earlyCommitCount++;
        }
        commitTransaction();
        getOpenTransaction().entries.add(entry);
        commitTransaction();
    }

    private void applyTransactionEnd(Command command, Completion completion) {
        boolean commits = command.kind() == Kind.COMMIT && status != 'E';
        if (completion != null) {
            assertThat(completion.tag()).isEqualTo(commits ? "COMMIT" : "ROLLBACK");
        }
        if (commits) {
            commitTransaction();
        } else {
            endTransaction();
        }
        hasEndedBlock |= !command.isChained();
        mayRefuseWrites |= !command.isChained() && (isSplit || !commits);
        status = command.isChained() ? 'T' : 'I';
    }

    private void failCommand(int index, String refusal) {
        Command command = exchange.commands.get(index);
        List<Command> rest = exchange.commands.subList(index, exchange.commands.size());
        // The client may not notice that an assignment has failed or was skipped, and send the rest of its request.
        rest.stream()
                .takeWhile(later -> status == 'I' && later.kind() != Kind.BEGIN)
                .filter(later -> later.kind() == Kind.SET_ID)
                .forEach(assignment -> beginRequest(assignment.argument()));
        String error = exchange.errorState;
        ModelTransaction failed = getOpenTransaction();
        failed.mayConflict |= status != 'I' || command.isCopy() || (command.kind() == Kind.QUERY && !isAtomic);
        // A later command of the pipeline can make the server answer this one from a snapshot.
        boolean mayConflict = failed.mayConflict
                || combinesDdlWithOtherStatements(failed, rest)
                || rest.stream()
                        .anyMatch(later -> later.kind() == Kind.FLUSH || later.kind() == Kind.BEGIN || later.isCopy());
        boolean isReplayed = requestId != null && exchange.errorMessage.contains("first submitted");
        boolean isUnplannable = command.operation().sql().endsWith("missing");
        boolean isAllowed = switch (error) {
            case "57014" -> exchange.mayBeCancelled || isReplayed;
            case "42P01" -> isUnplannable;
            case "25P01" ->
                error.equals(refusal)
                        || (requestId != null
                                && (command.isWrite()
                                        ? mayRefuseWrites
                                        : command.kind() == Kind.SYNC && requestHistory.isEmpty()));
            case "40001" -> (mayConflict || isReplayed) && (requestId != null || exchange.notices.isEmpty());
            case "42P07" -> refusal == null && command.kind() == Kind.DDL;
            default ->
                refusal != null && !isUnplannable
                        ? error.equals(refusal)
                        : error.equals(refusal)
                                || ModelTransaction.REPLAYED_ERRORS.contains(error)
                                || (requestId != null && OUTCOME_ERRORS.contains(error))
                                || (mayConflict && exchange.isConflictAfterCommit());
        };
        assertThat(isAllowed).as("%s may fail with %s", command, error).isTrue();
        if (!isAtomic && status == 'I' && command.kind() == Kind.READ_DEPENDENT_WRITE && !failed.hasAttemptedWrite()) {
            endTransaction();
        }
        getOpenTransaction().entries.add(new Entry(command, null, error));
        if (error.equals("TM002")) {
            // It takes the place of all results of a batch, so the write that differs may be a later one.
            rest.stream().filter(Command::isWrite).forEach(write -> requestHistory.add(write.toString()));
        } else {
            requestHistory.add(error);
        }
        // The error of a COMMIT ends the block, and can take the place of a result in the same pipeline.
        boolean mayBeErrorOfCommit =
                status == 'T' && refusal == null && rest.stream().anyMatch(later -> later.kind() == Kind.COMMIT);
        if (status == 'I' || (mayBeErrorOfCommit && exchange.status == 'I')) {
            endTransaction();
            hasFailedOutsideBlock = requestId != null;
            status = 'I';
        } else {
            assertThat(command.kind() != Kind.COMMIT || error.equals("57014"))
                    .as("a failed COMMIT ends its block")
                    .isTrue();
            describeTransaction();
            status = 'E';
        }
    }

    private void commitTransaction() {
        ModelTransaction transaction = getOpenTransaction();
        endTransaction();
        boolean hasNotice =
                !notices.isEmpty() && (isUncertain || notices.element().completionCount() <= completionCount);
        // The outcome of a transaction without an effect is optional.
        if (!transaction.hasAttemptedWrite()
                || (transaction.listEffectiveWrites().isEmpty() && !hasNotice && !isUncertain)) {
            return;
        }
        assertThat(hasNotice || isUncertain)
                .as("%s is committed before it is acknowledged", transaction)
                .isTrue();
        requestCommitCount++;
        if (hasNotice) {
            transaction.state = isUncertain ? State.COMMITTED : State.ACKNOWLEDGED;
            transaction.commitTimestamp = notices.remove().timestamp();
            lastCommitTimestamp = Math.max(lastCommitTimestamp, transaction.commitTimestamp);
        } else {
            boolean isReportedAsCommitted = "TM001".equals(exchange.errorState)
                    && exchange.status == 'I'
                    && !transaction.listEffectiveWrites().isEmpty();
            transaction.state = isReportedAsCommitted ? State.COMMITTED : State.UNKNOWN;
        }
    }

    private void endTransaction() {
        describeTransaction();
        open = null;
    }

    private void describeTransaction() {
        getOpenTransaction().requestHistory = requestHistory;
        open.endTimestamp = exchange.endTimestamp;
    }

    private ModelTransaction getOpenTransaction() {
        if (open == null) {
            open = new ModelTransaction(this, isAtomic, Math.max(exchange.startTimestamp, lastCommitTimestamp));
            transactions.add(open);
        }
        // A transaction that stays open has an id too, whose outcome may have answered it.
        open.id = requestId == null || requestCommitCount == 0 ? requestId : requestId + "/" + (requestCommitCount + 1);
        return open;
    }

    @Override
    public String toString() {
        return exchanges.stream()
                .map(Exchange::toString)
                .collect(Collectors.joining(
                        "\n  ", "session %s of %s, atomic %s:%n  ".formatted(sessionId, userName, isAtomic), "\n"));
    }

    /** A DDL statement that is a transaction of its own resolves its conflicts. */
    private static boolean combinesDdlWithOtherStatements(ModelTransaction transaction, List<Command> rest) {
        List<Kind> kinds = Stream.concat(transaction.entries.stream().map(Entry::command), rest.stream())
                .map(Command::kind)
                .filter(kind -> kind != Kind.SYNC && kind != Kind.SET_ID && kind != Kind.RESET_ID)
                .toList();
        return kinds.contains(Kind.DDL) && kinds.size() > 1;
    }
}
