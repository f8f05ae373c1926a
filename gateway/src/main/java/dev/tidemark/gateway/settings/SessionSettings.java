package dev.tidemark.gateway.settings;

import com.google.common.collect.Sets;
import dev.tidemark.commit.outcome.TransactionId;
import dev.tidemark.core.Row;
import dev.tidemark.core.SqlError;
import dev.tidemark.core.SqlException;
import dev.tidemark.core.SqlState;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** The settings of one session, as they change with its transactions. For the session's thread only. */
public final class SessionSettings {
    private static final int MAX_APPLICATION_NAME_COUNT = 128;

    private final SettingValues defaults;
    private SettingValues committed;
    private SettingValues session;
    private SettingValues current;

    /** The application's settings that the session has assigned. As in PostgreSQL, they stay defined after a rollback or a reset. */
    private Set<String> applicationNames = Set.of();

    private @Nullable SettingValues reported;
    private @Nullable RequestId requestId;
    private @Nullable RequestIdEnd requestIdEnd;
    private long requestIdAssignmentNumber;
    private long commitTimestamp;
    private long readTimestamp;
    private boolean commitTimestampChanged;
    private boolean readTimestampChanged;

    /** How a request id ended although its request may have further statements. */
    public enum RequestIdEnd {
        /** It ended with its pipeline. */
        EXPIRED,
        /** Its assignment got an error. */
        REFUSED
    }

    /** The settings at a savepoint. */
    public static final class Snapshot {
        private final SettingValues session;
        private final SettingValues current;
        private final @Nullable RequestId requestId;

        private Snapshot(SettingValues session, SettingValues current, @Nullable RequestId requestId) {
            this.session = session;
            this.current = current;
            this.requestId = requestId;
        }
    }

    /** {@code defaultValues} are canonical values by lower-case name, which RESET restores. */
    public SessionSettings(Map<String, String> defaultValues) {
        this.defaults = SettingValues.of(defaultValues);
        this.committed = defaults;
        this.session = defaults;
        this.current = defaults;
    }

    public SettingValues getValues() {
        return current;
    }

    /** Assigns a setting, or restores its default if {@code value} is null. A {@code local} value ends with the transaction. */
    public void setValue(String name, @Nullable String value, boolean local, TransactionPosition position) {
        String key = name.toLowerCase(Locale.ROOT);
        if (key.equals(Setting.REQUEST_ID.getKey())) {
            setRequestId(value == null ? "" : value, local, position);
            return;
        }
        Setting.getParser(key);
        String canonical = value == null ? defaults.assigned().get(key) : Setting.parseValue(key, value);
        SettingValues changed = current.withValue(key, canonical);
        if (key.equals(Setting.TRANSACTION_READ_ONLY.getKey())) {
            if (current.readOnly() && !changed.readOnly() && position.isAccessModeFixed()) {
                throw new SqlException(
                        SqlState.ACTIVE_SQL_TRANSACTION,
                        "transaction read-write mode must be set before any query and outside savepoints");
            }
            current = changed;
            return;
        }
        if (Setting.findSetting(key) == null
                && !applicationNames.contains(key)
                && applicationNames.size() < MAX_APPLICATION_NAME_COUNT) {
            applicationNames = Sets.union(applicationNames, Set.of(key)).immutableCopy();
        }
        if (!local) {
            session = hasLocalValues() ? session.withValue(key, canonical) : changed;
        }
        current = retainAccessMode(changed, position);
    }

    public void resetAll(TransactionPosition position) {
        setRequestId("", false, position);
        session = defaults;
        current = retainAccessMode(defaults, position);
    }

    /** Returns {@code changed} with the access mode of the open transaction, which no default affects once it is fixed. */
    private SettingValues retainAccessMode(SettingValues changed, TransactionPosition position) {
        String key = Setting.TRANSACTION_READ_ONLY.getKey();
        boolean isFixed = position.isInBlock() || current.assigned().containsKey(key);
        return isFixed && changed.readOnly() != current.readOnly()
                ? changed.withValue(key, current.getValue(Setting.TRANSACTION_READ_ONLY))
                : changed;
    }

    private void setRequestId(String text, boolean local, TransactionPosition position) {
        if (!position.hasUncommittedWrite()) {
            try {
                requestId = text.isEmpty() ? null : new RequestId(text, local, position.isInBlock());
                requestIdAssignmentNumber++;
            } catch (SqlException e) {
                requestIdEnd = RequestIdEnd.REFUSED;
                throw e;
            }
        } else if (!text.equals(getRequestIdText())) {
            throw SqlError.of(
                            SqlState.ACTIVE_SQL_TRANSACTION,
                            "tidemark.request_id cannot change between the first write of a transaction and its end")
                    .withHint("Set it before the first write, and end one request with COMMIT or Sync before the next.")
                    .toException();
        }
    }

    private String getRequestIdText() {
        return requestId == null ? "" : requestId.getText();
    }

    /** Returns the value of a setting, or throws 42704. */
    public String getValue(String key) {
        String value = captureValues().get(key);
        if (value == null) {
            throw Setting.createUnrecognized(key);
        }
        return value;
    }

    /** Returns all current values. Later assignments do not change the result. */
    public Map<String, String> captureValues() {
        return new CapturedSettings(getValues(), applicationNames, getRequestIdText(), commitTimestamp, readTimestamp);
    }

    /** Returns the name and value of every setting. */
    public List<Row> listRows() {
        return captureValues().entrySet().stream()
                .map(entry -> Row.of(entry.getKey(), entry.getValue()))
                .toList();
    }

    public boolean hasLocalValues() {
        return current != session;
    }

    public void commit() {
        committed = session;
        current = session;
    }

    public void rollBack() {
        session = committed;
        current = committed;
    }

    /** Ends the request id as an unchained COMMIT of a block, or an unchained ROLLBACK, requires. */
    public void endChain(boolean isCommitted) {
        retainRequestIdIf(isCommitted ? RequestId::commitBlock : RequestId::rollBack);
    }

    /**
     * Ends the request id of a pipeline that has failed outside a block. That can happen before any of its writes is even
     * parsed, and the id must not name the next, unrelated write.
     *
     * @param mayBeRepeated whether drivers answer the error by sending the pipeline again
     */
    public void failPipeline(boolean mayBeRepeated) {
        retainRequestIdIf(id -> mayBeRepeated && id.awaitRepetition());
    }

    private void retainRequestIdIf(Predicate<RequestId> transition) {
        if (requestId != null && !transition.test(requestId)) {
            requestId = null;
        }
    }

    public Snapshot takeSnapshot() {
        return new Snapshot(session, current, requestId);
    }

    public void restoreSnapshot(Snapshot snapshot) {
        session = snapshot.session;
        current = snapshot.current;
        requestId = snapshot.requestId;
    }

    /** Returns the client's name for the next write transaction, or null if it gave none. */
    public TransactionId.@Nullable Request peekRequestId() {
        return peekRequestId(0);
    }

    /** Returns the client's name for the transaction that commits after {@code index} others have, or null if it gave none. */
    public TransactionId.@Nullable Request peekRequestId(int index) {
        return requestId == null ? null : requestId.getId(index);
    }

    /** Returns a number that changes with each assignment of the request id, even of an equal one. */
    public long getRequestIdAssignmentNumber() {
        return requestIdAssignmentNumber;
    }

    /** Returns whether an earlier transaction of the pipeline or chain has committed under the request id. */
    public boolean hasCommittedRequest() {
        return requestId != null && requestId.hasCommitted();
    }

    /** Records that a transaction has committed at {@code timestamp}, under the next request id if there is one. */
    public void recordCommit(long timestamp) {
        if (requestId != null) {
            requestId.countCommit();
        }
        setCommitTimestamp(timestamp);
        commit();
    }

    /** Records that the client is about to run the statement with {@code text}. */
    public void bindStatement(String text) {
        if (requestId != null) {
            requestId.bindStatement(text);
        }
    }

    /** Records that a statement other than an assignment or a COMMIT is about to run. */
    public void markRequestStatement(boolean isQuery) {
        if (requestId != null) {
            requestId.markRequestStatement(isQuery);
        }
    }

    public void beginStatement(boolean isWrite) {
        retainRequestIdIf(id -> id.beginStatement(isWrite));
    }

    /** Fails a pipeline outside a block that ends by setting a local request id, because the client's next write would lack it. */
    public void checkLocalRequestIdUsed() {
        if (requestId != null && requestId.isLocalAndUnused()) {
            requestIdEnd = RequestIdEnd.REFUSED;
            throw SqlError.of(
                            SqlState.NO_ACTIVE_SQL_TRANSACTION,
                            "a local tidemark.request_id ends with its pipeline, and no statement follows it there")
                    .withHint("Set it after BEGIN, or send it in the same pipeline as the writes.")
                    .toException();
        }
    }

    /** Returns how a request id has ended since the previous call, or null. */
    public @Nullable RequestIdEnd takeRequestIdEnd() {
        RequestIdEnd end = requestIdEnd;
        requestIdEnd = null;
        return end;
    }

    public long getCommitTimestamp() {
        return commitTimestamp;
    }

    public void setCommitTimestamp(long timestamp) {
        commitTimestamp = timestamp;
        commitTimestampChanged = true;
    }

    public void setReadTimestamp(long timestamp) {
        readTimestamp = timestamp;
        readTimestampChanged = true;
    }

    /** Expires a used request id, and passes {@code reporter} the name and value of each ParameterStatus that is due. */
    public void endPipeline(TransactionPosition position, BiConsumer<String, String> reporter) {
        if (requestId != null && !requestId.endPipeline(position)) {
            requestId = null;
            requestIdEnd = RequestIdEnd.EXPIRED;
        }
        SettingValues values = getValues();
        if (values != reported) {
            for (Setting setting : Setting.REPORTED) {
                if (reported == null || !reported.getValue(setting).equals(values.getValue(setting))) {
                    reporter.accept(setting.getDisplayName(), values.getValue(setting));
                }
            }
            reported = values;
        }
        if (readTimestampChanged) {
            reporter.accept(Setting.READ_TIMESTAMP.getKey(), Long.toString(readTimestamp));
            readTimestampChanged = false;
        }
        if (commitTimestampChanged) {
            reporter.accept(Setting.COMMIT_TIMESTAMP.getKey(), Long.toString(commitTimestamp));
            commitTimestampChanged = false;
        }
    }
}
