package dev.tidemark.gateway.settings;

import dev.tidemark.commit.outcome.TransactionId;
import dev.tidemark.core.Row;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.function.BiConsumer;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** The settings of one session, as they change with its transactions. For the session's thread only. */
public final class SessionSettings {
    private final Layer defaults;
    private Layer committed;
    private Layer session;
    private Layer current;
    private @Nullable SettingValues reported;
    private long pipelineNumber;
    private long commitTimestamp;
    private long readTimestamp;
    private boolean commitTimestampChanged;
    private boolean readTimestampChanged;

    private record Layer(SettingValues values, @Nullable RequestId requestId) {}

    /** The settings at a savepoint. */
    public static final class Snapshot {
        private final Layer session;
        private final Layer current;

        private Snapshot(Layer session, Layer current) {
            this.session = session;
            this.current = current;
        }
    }

    /** {@code defaultValues} are canonical values by lower-case name, which RESET restores. */
    public SessionSettings(Map<String, String> defaultValues) {
        this.defaults = new Layer(SettingValues.of(defaultValues), null);
        this.committed = defaults;
        this.session = defaults;
        this.current = defaults;
    }

    public SettingValues getValues() {
        return current.values();
    }

    /** Assigns a setting, or restores its default if {@code value} is null. A {@code local} value ends with the transaction. */
    public void setValue(String name, @Nullable String value, boolean local) {
        String key = name.toLowerCase(Locale.ROOT);
        UnaryOperator<Layer> change;
        if (key.equals(Setting.REQUEST_ID.getKey())) {
            RequestId requestId = value == null || value.isEmpty() ? null : new RequestId(value);
            change = layer -> new Layer(layer.values(), requestId);
        } else {
            Setting.getParser(key);
            String canonical = value == null ? defaults.values().assigned().get(key) : Setting.parseValue(key, value);
            change = layer -> new Layer(layer.values().withValue(key, canonical), layer.requestId());
        }
        Layer changed = change.apply(current);
        if (!local && !key.equals(Setting.TRANSACTION_READ_ONLY.getKey())) {
            session = hasLocalValues() ? change.apply(session) : changed;
        }
        current = changed;
    }

    public void resetAll() {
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
                getValues(),
                findRequestId() instanceof RequestId requestId ? requestId.getText() : "",
                commitTimestamp,
                readTimestamp);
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

    public Snapshot takeSnapshot() {
        return new Snapshot(session, current);
    }

    public void restoreSnapshot(Snapshot snapshot) {
        session = snapshot.session;
        current = snapshot.current;
    }

    /** Returns the client's name for the next write transaction, or null if it gave none. */
    public TransactionId.@Nullable Request allocateRequestId() {
        RequestId requestId = findRequestId();
        return requestId == null ? null : requestId.allocateId(pipelineNumber);
    }

    /** Returns what {@link #allocateRequestId} would return. */
    public TransactionId.@Nullable Request peekRequestId() {
        RequestId requestId = findRequestId();
        return requestId == null ? null : requestId.peekId();
    }

    /** Makes the request id end with this pipeline, so that the id of a failed write cannot name an unrelated one. */
    public void markRequestIdUsed() {
        RequestId requestId = findRequestId();
        if (requestId != null) {
            requestId.markUsed(pipelineNumber);
        }
    }

    private @Nullable RequestId findRequestId() {
        RequestId requestId = current.requestId();
        return requestId != null && requestId.isAvailable(pipelineNumber) ? requestId : null;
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
    public void endPipeline(BiConsumer<String, String> reporter) {
        pipelineNumber++;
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
