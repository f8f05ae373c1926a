package dev.tidemark.gateway.settings;

import dev.tidemark.core.SqlException;
import dev.tidemark.core.SqlState;
import dev.tidemark.sql.value.TimeZones;
import java.time.ZoneId;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * An immutable set of values, with those that every statement reads already parsed.
 *
 * @param assigned the canonical values that override the built-in defaults, by lower-case name
 * @param replicaIndex the only replica to read from, or null for any
 * @param slowStatementMillis the duration from which a statement is logged, or -1
 */
public record SettingValues(
        Map<String, String> assigned,
        String currentUserName,
        String applicationName,
        String zoneName,
        ZoneId zone,
        boolean atomicMode,
        boolean readOnly,
        boolean reportCommits,
        @Nullable Integer replicaIndex,
        long statementTimeoutMillis,
        long lockTimeoutMillis,
        long idleInTransactionTimeoutMillis,
        long idleTimeoutMillis,
        long slowStatementMillis) {
    private static final int MAX_ASSIGNED_COUNT = 128;

    static SettingValues of(Map<String, String> assigned) {
        if (assigned.size() > MAX_ASSIGNED_COUNT) {
            throw new SqlException(
                    SqlState.PROGRAM_LIMIT_EXCEEDED,
                    "a session can assign at most " + MAX_ASSIGNED_COUNT + " parameters");
        }
        int replicaIndex = Integer.parseInt(getValue(assigned, Setting.READ_REPLICA));
        String slowDuration = getValue(assigned, Setting.LOG_MIN_DURATION_STATEMENT);
        return new SettingValues(
                Map.copyOf(assigned),
                getValue(assigned, Setting.CURRENT_USER),
                getValue(assigned, Setting.APPLICATION_NAME),
                getValue(assigned, Setting.TIME_ZONE),
                TimeZones.getZone(getValue(assigned, Setting.TIME_ZONE)),
                getValue(assigned, Setting.PIPELINE_MODE).equals("atomic"),
                getValue(assigned, Setting.TRANSACTION_READ_ONLY).equals("on"),
                getValue(assigned, Setting.REPORT_COMMITS).equals("on"),
                replicaIndex < 0 ? null : replicaIndex,
                SettingParsers.getMillis(getValue(assigned, Setting.STATEMENT_TIMEOUT)),
                SettingParsers.getMillis(getValue(assigned, Setting.LOCK_TIMEOUT)),
                SettingParsers.getMillis(getValue(assigned, Setting.IDLE_IN_TRANSACTION_SESSION_TIMEOUT)),
                SettingParsers.getMillis(getValue(assigned, Setting.IDLE_SESSION_TIMEOUT)),
                slowDuration.equals("-1") ? -1 : SettingParsers.getMillis(slowDuration));
    }

    public long getSenderTimeoutMillis() {
        return SettingParsers.getMillis(getValue(assigned, Setting.WAL_SENDER_TIMEOUT));
    }

    public int getEstimateSeed() {
        return Integer.parseInt(getValue(assigned, Setting.ESTIMATE_SEED));
    }

    /** Returns these values with {@code key} assigned, or unassigned if {@code value} is null. */
    SettingValues withValue(String key, @Nullable String value) {
        if (Objects.equals(assigned.get(key), value)) {
            return this;
        }
        Map<String, String> changed = new HashMap<>(assigned);
        changed.compute(key, (_, _) -> value);
        return of(changed);
    }

    public String getValue(Setting setting) {
        return getValue(assigned, setting);
    }

    private static String getValue(Map<String, String> assigned, Setting setting) {
        String value = assigned.get(setting.getKey());
        if (value != null) {
            return value;
        }
        if (setting == Setting.CURRENT_USER) {
            String roleName = getValue(assigned, Setting.ROLE);
            return roleName.equals(Setting.ROLE.getDefaultValue())
                    ? getValue(assigned, Setting.SESSION_AUTHORIZATION)
                    : roleName;
        }
        return setting == Setting.TRANSACTION_READ_ONLY
                ? getValue(assigned, Setting.DEFAULT_TRANSACTION_READ_ONLY)
                : setting.getDefaultValue();
    }
}
