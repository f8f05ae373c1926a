package dev.tidemark.gateway.settings;

import com.google.common.collect.Sets;
import dev.tidemark.commit.outcome.TransactionId;
import dev.tidemark.core.Row;
import dev.tidemark.core.SqlException;
import dev.tidemark.core.SqlState;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The settings of one session, as they change with its transactions. For the session's thread only. */
public final class SessionSettings {
    private static final int MAX_APPLICATION_NAME_COUNT = 128;

    private final SettingValues defaults;
    private final RequestScope requestScope;
    private Consumer<String> roleCheck = _ -> {};
    private SettingValues committed;
    private SettingValues session;
    private SettingValues current;

    /** The application's settings that the session has assigned. As in PostgreSQL, they stay defined after a rollback or a reset. */
    private Set<String> applicationNames = Set.of();

    private @Nullable SettingValues reported;
    private long commitTimestamp;
    private long readTimestamp;
    /** The snapshot that the open transaction has read or imported, if any. */
    private @Nullable Long transactionSnapshot;

    private boolean isSnapshotImported;

    private boolean commitTimestampChanged;
    private boolean readTimestampChanged;

    /** The settings at a savepoint. */
    public static final class Snapshot {
        private final SettingValues session;
        private final SettingValues current;
        private final RequestScope.Snapshot requestScope;

        private Snapshot(SettingValues session, SettingValues current, RequestScope.Snapshot requestScope) {
            this.session = session;
            this.current = current;
            this.requestScope = requestScope;
        }
    }

    /**
     * @param defaultValues canonical values by lower-case name, which RESET restores
     * @param isPooled whether a pooler shares the session among its clients
     * @param lacksDeclaration returns whether a request id outside BEGIN is refused because nothing declares the session direct
     */
    public SessionSettings(Map<String, String> defaultValues, boolean isPooled, BooleanSupplier lacksDeclaration) {
        this.requestScope = new RequestScope(isPooled, lacksDeclaration);
        this.defaults = SettingValues.of(defaultValues);
        this.committed = defaults;
        this.session = defaults;
        this.current = defaults;
    }

    /** {@code check} throws unless the session may assume the role that it is passed. */
    public void setRoleCheck(Consumer<String> check) {
        roleCheck = check;
    }

    public SettingValues getValues() {
        return current;
    }

    public RequestScope getRequestScope() {
        return requestScope;
    }

    /** Assigns a setting, or restores its default if {@code value} is null. A {@code local} value ends with the transaction. */
    public void setValue(String name, @Nullable String value, boolean local, TransactionPosition position) {
        String key = name.toLowerCase(Locale.ROOT);
        if (key.equals(Setting.REQUEST_ID.getKey())) {
            requestScope.assignId(value == null ? "" : value, local, position);
            return;
        }
        Setting.getParser(key);
        if (key.equals(Setting.ROLE.getKey()) && value != null && !value.equals(Setting.ROLE.getDefaultValue())) {
            roleCheck.accept(value);
        }
        Setting.checkSessionScope(key);
        if (key.equals(Setting.POOLED.getKey())) {
            throw new SqlException(
                    SqlState.CANT_CHANGE_RUNTIME_PARAM,
                    "parameter \"" + key
                            + "\" cannot be changed after the login; set it with ALTER USER or ALTER SYSTEM");
        }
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

    /** As in PostgreSQL, the role stays. */
    public void resetAll(TransactionPosition position) {
        String roleKey = Setting.ROLE.getKey();
        requestScope.assignId("", false, position);
        boolean hadLocalValues = hasLocalValues();
        session = defaults.withValue(roleKey, session.assigned().get(roleKey));
        current = retainAccessMode(
                hadLocalValues ? session.withValue(roleKey, current.assigned().get(roleKey)) : session, position);
    }

    /** Returns {@code changed} with the access mode of the open transaction, which no default affects once it is fixed. */
    private SettingValues retainAccessMode(SettingValues changed, TransactionPosition position) {
        String key = Setting.TRANSACTION_READ_ONLY.getKey();
        boolean isFixed = position.isInBlock() || current.assigned().containsKey(key);
        return isFixed && changed.readOnly() != current.readOnly()
                ? changed.withValue(key, current.getValue(Setting.TRANSACTION_READ_ONLY))
                : changed;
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
                getValues(), applicationNames, requestScope.getText(), commitTimestamp, readTimestamp);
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
        forgetSnapshot();
    }

    public void rollBack() {
        session = committed;
        current = committed;
        forgetSnapshot();
    }

    private void forgetSnapshot() {
        transactionSnapshot = null;
        isSnapshotImported = false;
    }

    public @Nullable Long findTransactionSnapshot() {
        return transactionSnapshot;
    }

    /** Returns the timestamp at which all queries of the open transaction read, if it has imported one. */
    public @Nullable Long findImportedSnapshot() {
        return isSnapshotImported ? transactionSnapshot : null;
    }

    public void checkMayImportSnapshot(TransactionPosition position) {
        if (!position.isInBlock()
                || position.isAccessModeFixed()
                || position.hasUncommittedWrite()
                || isSnapshotImported) {
            throw new SqlException(
                    SqlState.ACTIVE_SQL_TRANSACTION,
                    "SET TRANSACTION SNAPSHOT must be called in a transaction block, before any query");
        }
    }

    public void importSnapshot(long timestamp, TransactionPosition position) {
        checkMayImportSnapshot(position);
        transactionSnapshot = timestamp;
        isSnapshotImported = true;
    }

    public Snapshot takeSnapshot() {
        return new Snapshot(session, current, requestScope.takeSnapshot());
    }

    public void restoreSnapshot(Snapshot snapshot) {
        session = snapshot.session;
        current = snapshot.current;
        requestScope.restoreSnapshot(snapshot.requestScope);
    }

    /** Returns the client's name for the next write transaction, or null if it gave none. */
    public TransactionId.@Nullable Request peekRequestId() {
        return peekRequestId(0);
    }

    /** Returns the client's name for the transaction that commits after {@code index} others have, or null if it gave none. */
    public TransactionId.@Nullable Request peekRequestId(int index) {
        return requestScope.peekId(index);
    }

    /** Returns a number that changes with each assignment of the request id, even of an equal one. */
    public long getRequestIdAssignmentNumber() {
        return requestScope.getAssignmentNumber();
    }

    /** Returns whether an earlier transaction of the pipeline or chain has committed under the request id. */
    public boolean hasCommittedRequest() {
        return requestScope.hasCommitted();
    }

    /** Records that a transaction has committed at {@code timestamp}, under the next request id if there is one. */
    public void recordCommit(long timestamp) {
        requestScope.countCommit();
        setCommitTimestamp(timestamp);
        commit();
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
        transactionSnapshot = isSnapshotImported ? transactionSnapshot : Long.valueOf(timestamp);
    }

    /** Expires a used request id, and passes {@code reporter} the name and value of each ParameterStatus that is due. */
    public void endPipeline(TransactionPosition position, BiConsumer<String, String> reporter) {
        requestScope.endPipeline(position.isInBlock());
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
