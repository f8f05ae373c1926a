package dev.tidemark.gateway.settings;

import com.google.common.collect.Maps;
import dev.tidemark.commit.slot.SlotSizeLimit;
import dev.tidemark.core.Limits;
import dev.tidemark.core.SqlError;
import dev.tidemark.core.SqlException;
import dev.tidemark.core.SqlState;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** The built-in settings. */
public enum Setting {
    PIPELINE_MODE("tidemark.pipeline_mode", "split", SettingParsers.createChoice("split", "atomic")),
    /** Its value lives in a {@link RequestId}, because it changes with every write of some clients. */
    REQUEST_ID("tidemark.request_id", "", UnaryOperator.identity()),
    /** Declares whether a pooler shares the session. A value that the session has at its login is final. */
    POOLED("tidemark.pooled", "undeclared", SettingParsers::parseBoolean),
    REPORT_COMMITS("tidemark.report_commits", "off", SettingParsers::parseBoolean),
    READ_REPLICA("tidemark.read_replica", "-1", SettingParsers.createIntegerRange(-1, Byte.MAX_VALUE)),
    /** Unless it is 0, the planner's estimates are random. Tests use it to check that no result depends on the plan. */
    ESTIMATE_SEED("tidemark.estimate_seed", "0", SettingParsers.createIntegerRange(0, Integer.MAX_VALUE)),
    SESSION_ID("tidemark.session_id", "", null),
    BACKEND_PID("tidemark.backend_pid", "0", null),
    COMMIT_TIMESTAMP("tidemark.commit_timestamp", "", null),
    READ_TIMESTAMP("tidemark.read_timestamp", "", null),

    /** Whether the connection was opened with {@code replication=database}. */
    REPLICATION("tidemark.replication", "off", null),
    APPLICATION_NAME("application_name", "", UnaryOperator.identity()),
    TIME_ZONE("TimeZone", "UTC", SettingParsers::parseTimeZone),
    STATEMENT_TIMEOUT("statement_timeout", "0", SettingParsers::parseDuration),
    IDLE_IN_TRANSACTION_SESSION_TIMEOUT("idle_in_transaction_session_timeout", "0", SettingParsers::parseDuration),
    IDLE_SESSION_TIMEOUT("idle_session_timeout", "0", SettingParsers::parseDuration),
    DEFAULT_TRANSACTION_READ_ONLY("default_transaction_read_only", "off", SettingParsers::parseBoolean),
    /** Without a value of its own it follows the default. */
    TRANSACTION_READ_ONLY("transaction_read_only", "off", SettingParsers::parseBoolean),
    CLIENT_MIN_MESSAGES(
            "client_min_messages",
            "notice",
            SettingParsers.createChoice(
                    "debug5", "debug4", "debug3", "debug2", "debug1", "debug", "log", "notice", "warning", "error")),
    LOG_MIN_DURATION_STATEMENT(
            "log_min_duration_statement",
            "-1",
            text -> text.strip().equals("-1") ? "-1" : SettingParsers.parseDuration(text)),
    WAL_SENDER_TIMEOUT("wal_sender_timeout", "1min", SettingParsers::parseDuration),
    /** The log leader reads the value of ALTER SYSTEM. */
    MAX_SLOT_WAL_KEEP_SIZE(SlotSizeLimit.SETTING_NAME, SlotSizeLimit.UNLIMITED, SettingParsers::parseSlotSize),
    SESSION_AUTHORIZATION("session_authorization", "", null),
    IS_SUPERUSER("is_superuser", "off", null),

    // Drivers set these. Every accepted value describes what the server does anyway.
    CLIENT_ENCODING("client_encoding", "UTF8", SettingParsers::parseEncoding),
    DATE_STYLE("DateStyle", "ISO, MDY", SettingParsers.createFixedList("ISO, MDY", "iso", "mdy", "us")),
    INTERVAL_STYLE("IntervalStyle", "postgres", SettingParsers.createChoice("postgres")),
    BYTEA_OUTPUT("bytea_output", "hex", SettingParsers.createChoice("hex")),
    EXTRA_FLOAT_DIGITS("extra_float_digits", "1", SettingParsers.createIntegerRange(1, 3)),
    STANDARD_CONFORMING_STRINGS(
            "standard_conforming_strings", "on", SettingParsers.createFixedList("on", "on", "true")),
    SEARCH_PATH("search_path", "\"$user\", public", SettingParsers::parseSearchPath),
    /** Every level is accepted and run as the strongest one. */
    TRANSACTION_ISOLATION("transaction_isolation", "serializable", Setting::parseIsolationLevel),
    DEFAULT_TRANSACTION_ISOLATION("default_transaction_isolation", "serializable", Setting::parseIsolationLevel),

    LOCK_TIMEOUT("lock_timeout", "0", SettingParsers::parseDuration),
    /** Every commit is synchronous, which satisfies each level. */
    SYNCHRONOUS_COMMIT(
            "synchronous_commit",
            "on",
            SettingParsers.createFixedList("on", "on", "off", "local", "remote_write", "remote_apply")),
    ROLE("role", "none", UnaryOperator.identity()),
    /** It derives from {@link #ROLE} and {@link #SESSION_AUTHORIZATION}. */
    CURRENT_USER("tidemark.current_user", "", null),

    // A dump sets these. No value has anything to affect, or only the default is accepted.
    DEFAULT_TABLE_ACCESS_METHOD("default_table_access_method", "heap", SettingParsers.createChoice("heap")),
    DEFAULT_TABLESPACE("default_tablespace", "", SettingParsers.createChoice("")),
    TRANSACTION_TIMEOUT("transaction_timeout", "0", SettingParsers.createChoice("0")),
    CHECK_FUNCTION_BODIES("check_function_bodies", "on", SettingParsers::parseBoolean),
    XML_OPTION("xmloption", "content", SettingParsers.createChoice("content", "document")),
    ROW_SECURITY("row_security", "on", SettingParsers::parseBoolean),
    /** asyncpg turns it off around its type introspection. */
    JIT("jit", "off", SettingParsers::parseBoolean),

    SERVER_VERSION("server_version", "18.0", null),
    SERVER_VERSION_NUM("server_version_num", "180000", null),
    SERVER_ENCODING("server_encoding", "UTF8", null),
    INTEGER_DATETIMES("integer_datetimes", "on", null),
    IN_HOT_STANDBY("in_hot_standby", "off", null),
    WAL_LEVEL("wal_level", "logical", null),
    MAX_REPLICATION_SLOTS("max_replication_slots", Integer.toString(Limits.MAX_SLOT_COUNT), null),
    DATA_DIRECTORY_MODE("data_directory_mode", "0700", null),
    MAX_IDENTIFIER_LENGTH("max_identifier_length", "63", null),
    MAX_INDEX_KEYS("max_index_keys", "32", null),
    LC_COLLATE("lc_collate", "C", null),
    PASSWORD_ENCRYPTION("password_encryption", "scram-sha-256", null);

    /** The settings whose changes are sent as ParameterStatus messages. */
    static final List<Setting> REPORTED = List.of(
            SESSION_ID,
            PIPELINE_MODE,
            APPLICATION_NAME,
            TIME_ZONE,
            DEFAULT_TRANSACTION_READ_ONLY,
            SESSION_AUTHORIZATION,
            IS_SUPERUSER,
            CLIENT_ENCODING,
            DATE_STYLE,
            INTERVAL_STYLE,
            STANDARD_CONFORMING_STRINGS,
            SERVER_VERSION,
            SERVER_ENCODING,
            INTEGER_DATETIMES,
            IN_HOT_STANDBY);

    private static final int MAX_VALUE_LENGTH = 4096;
    private static final Map<String, Setting> BY_KEY = Maps.uniqueIndex(List.of(values()), Setting::getKey);

    private final String displayName;
    private final String key;
    private final String defaultValue;

    /** Null if the setting is read-only. */
    private final @Nullable UnaryOperator<String> parser;

    Setting(String displayName, String defaultValue, @Nullable UnaryOperator<String> parser) {
        this.displayName = displayName;
        this.key = displayName.toLowerCase(Locale.ROOT);
        this.defaultValue = defaultValue;
        this.parser = parser;
    }

    public String getDisplayName() {
        return displayName;
    }

    /** Returns the name in lower case. */
    public String getKey() {
        return key;
    }

    String getDefaultValue() {
        return defaultValue;
    }

    public static @Nullable Setting findSetting(String key) {
        return BY_KEY.get(key);
    }

    /** Checks a default that ALTER USER or ALTER SYSTEM stores or, if {@code value} is empty, removes. */
    public static void checkDefault(String key, Optional<String> value) {
        if (value.isPresent()) {
            parseDefault(key, value.get());
        } else if (!SettingNames.isOutsideProductPrefix(key)) {
            getParser(key);
        }
    }

    /** Throws if only ALTER SYSTEM can set {@code key}. */
    public static void checkSessionScope(String key) {
        if (key.equals(MAX_SLOT_WAL_KEEP_SIZE.key)) {
            throw new SqlException(
                    SqlState.CANT_CHANGE_RUNTIME_PARAM,
                    "parameter \"" + key + "\" can be changed only with ALTER SYSTEM");
        }
    }

    /** As {@link #parseDefault}, but accepts any application's setting, so that a stored name cannot prevent logins. */
    public static String parseStoredDefault(String key, String value) {
        return SettingNames.isOutsideProductPrefix(key) ? value : parseDefault(key, value);
    }

    /** Returns the canonical form of a value that may be stored as a default of a connection, a user or the cluster. */
    static String parseDefault(String key, String value) {
        if (key.equals(REQUEST_ID.key) || key.equals(TRANSACTION_READ_ONLY.key) || key.equals(ROLE.key)) {
            throw new SqlException(
                    SqlState.CANT_CHANGE_RUNTIME_PARAM,
                    "parameter \"" + key + "\" applies to one transaction or session and cannot have a default");
        }
        return parseValue(key, value);
    }

    /** Returns the canonical form of {@code value}. Applications may define their own settings, with a dot in the name. */
    static String parseValue(String key, String value) {
        UnaryOperator<String> valueParser = getParser(key);
        if (value.length() > MAX_VALUE_LENGTH) {
            throw new SqlException(
                    SqlState.PROGRAM_LIMIT_EXCEEDED,
                    "the value of parameter \"%s\" exceeds %d characters".formatted(key, MAX_VALUE_LENGTH));
        }
        try {
            return valueParser.apply(value);
        } catch (IllegalArgumentException e) {
            throw SqlError.of(
                            SqlState.INVALID_PARAMETER_VALUE,
                            "invalid value for parameter \"%s\": \"%s\"".formatted(key, value))
                    .withHint(String.valueOf(e.getMessage()))
                    .toException();
        }
    }

    /** Throws unless {@code key} names a setting that can be changed. */
    static UnaryOperator<String> getParser(String key) {
        Setting setting = BY_KEY.get(key);
        if (setting == null) {
            if (!SettingNames.isApplicationName(key)) {
                throw createUnrecognized(key);
            }
            return UnaryOperator.identity();
        }
        if (setting.parser == null) {
            throw new SqlException(SqlState.CANT_CHANGE_RUNTIME_PARAM, "parameter \"" + key + "\" cannot be changed");
        }
        return setting.parser;
    }

    static SqlException createUnrecognized(String key) {
        SqlError error = SqlError.of(SqlState.UNDEFINED_OBJECT, "unrecognized configuration parameter \"" + key + "\"");
        return SettingNames.findIntendedKey(key)
                .map(intended -> error.withHint("Perhaps you meant \"" + intended + "\"."))
                .orElse(error)
                .toException();
    }

    private static String parseIsolationLevel(String text) {
        String strongest = "serializable";
        return SettingParsers.createFixedList(
                        strongest, strongest, "repeatable read", "read committed", "read uncommitted")
                .apply(text);
    }
}
