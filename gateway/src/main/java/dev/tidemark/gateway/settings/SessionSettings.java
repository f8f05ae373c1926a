package dev.tidemark.gateway.settings;

import dev.tidemark.commit.outcome.TransactionId;
import dev.tidemark.core.Row;
import dev.tidemark.core.SqlError;
import dev.tidemark.core.SqlState;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/** The settings of one session, as they change with its transactions. For the session's thread only. */
public final class SessionSettings {
    private final SettingValues defaults;
    private SettingValues committed;
    private SettingValues session;
    private SettingValues current;
    private @Nullable SettingValues reported;
    private @Nullable RequestId requestId;
    private long commitTimestamp;
    private long readTimestamp;
    private boolean commitTimestampChanged;
    private boolean readTimestampChanged;

    /** The settings at a savepoint. */
    public static final class Snapshot {
        private final SettingValues session;
        private final SettingValues current;

        private Snapshot(SettingValues session, SettingValues current) {
            this.session = session;
            this.current = current;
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
    public void setValue(String name, @Nullable String value, boolean local) {
        String key = name.toLowerCase(Locale.ROOT);
        if (key.equals(Setting.REQUEST_ID.getKey())) {
            requestId = value == null || value.isEmpty() ? null : new RequestId(value, local);
            return;
        }
        Setting.getParser(key);
        String canonical = value == null ? defaults.assigned().get(key) : Setting.parseValue(key, value);
        SettingValues changed = current.withValue(key, canonical);
        if (!local && !key.equals(Setting.TRANSACTION_READ_ONLY.getKey())) {
            session = hasLocalValues() ? session.withValue(key, canonical) : changed;
        }
        current = changed;
    }

    public void resetAll() {
        requestId = null;
        session = defaults;
        current = defaults;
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
        return new CapturedSettings(
                getValues(), requestId == null ? "" : requestId.getText(), commitTimestamp, readTimestamp);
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
        if (requestId != null) {
            requestId.markRolledBack();
        }
        session = committed;
        current = committed;
    }

    public Snapshot takeSnapshot() {
        return new Snapshot(session, current);
    }

    public void restoreSnapshot(Snapshot snapshot) {
        session = snapshot.session;
        current = snapshot.current;
    }

    /** Returns the client's name for the next write transaction, or null if it gave none. */
    public TransactionId.@Nullable Request allocateRequestId() {
        return requestId == null ? null : requestId.allocateId();
    }

    /** Returns what {@link #allocateRequestId} would return. */
    public TransactionId.@Nullable Request peekRequestId() {
        return requestId == null ? null : requestId.peekId();
    }

    public void beginStatement(boolean isWrite) {
        if (requestId != null) {
            requestId.beginStatement(isWrite);
        }
    }

    /** Fails a pipeline outside a block that ends by setting a local request id, because the client's next write would lack it. */
    public void checkLocalRequestIdUsed() {
        if (requestId != null && requestId.isLocalAndUnused()) {
            throw SqlError.of(
                            SqlState.NO_ACTIVE_SQL_TRANSACTION,
                            "a local tidemark.request_id ends with its pipeline, and no statement follows it there")
                    .withHint("Set it after BEGIN, or send it in the same pipeline as the writes.")
                    .toException();
        }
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
    public void endPipeline(boolean inTransactionBlock, BiConsumer<String, String> reporter) {
        if (requestId != null && !requestId.outlastsPipeline(inTransactionBlock)) {
            requestId = null;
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
