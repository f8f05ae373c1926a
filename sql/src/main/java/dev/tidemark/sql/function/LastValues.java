package dev.tidemark.sql.function;

import dev.tidemark.core.Row;
import dev.tidemark.core.SqlException;
import dev.tidemark.core.SqlState;
import org.jspecify.annotations.Nullable;

/**
 * {@code currval} and {@code lastval}. The session passes its values in a setting, so they are constants of the statement on every node.
 * It has an entry {@code ,key=value} for each sequence.
 */
public final class LastValues {
    /** The key of {@code lastval}. That of {@code currval} is the id of the sequence. */
    public static final int LAST_KEY = 0;

    /** Replaces the value of a sequence that the statement advances too. */
    public static final String ADVANCED = "advanced";

    /** Replaces a value that the committed rows may not have. */
    public static final String UNKNOWN = "unknown";

    /** Replaces the value of a sequence on which the user has no privilege. */
    public static final String DENIED = "denied";

    private LastValues() {}

    public static String formatEntry(int key, String value) {
        return "," + key + "=" + value;
    }

    static void defineAll(FunctionRegistry registry) {
        registry.defineNullable(
                "currval(regclass,$values):int8",
                arguments -> arguments.getNullable(0) instanceof Row relation
                        ? (Object) readValue(
                                (int) relation.getLong(0),
                                "currval of sequence " + relation.get(1),
                                arguments.getNullable(1))
                        : null);
        registry.defineNullable(
                "lastval($values):int8", arguments -> readValue(LAST_KEY, "lastval", arguments.getNullable(0)));
    }

    private static long readValue(int key, String description, @Nullable Object setting) {
        // A select list with nextval changes the values from one call to the next.
        if (!((SessionFunctions.HANDLER.isBound()
                        ? SessionFunctions.HANDLER.get().formatLastValues()
                        : setting)
                instanceof String entries)) {
            throw SqlException.createUnsupported(description + " in this statement");
        }
        String prefix = formatEntry(key, "");
        int start = entries.indexOf(prefix);
        if (start < 0) {
            throw new SqlException(
                    SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE, description + " is not yet defined in this session");
        }
        int end = entries.indexOf(',', start + 1);
        String value = entries.substring(start + prefix.length(), end < 0 ? entries.length() : end);
        return switch (value) {
            case ADVANCED -> throw SqlException.createUnsupported(description + " in a write that changes it");
            case UNKNOWN ->
                throw SqlException.createUnsupported(description
                                + " after a write with a request id, or one whose rows a concurrent write has changed,")
                        .getError()
                        .withHint("Use RETURNING.")
                        .toException();
            case DENIED ->
                throw new SqlException(SqlState.INSUFFICIENT_PRIVILEGE, "permission denied for " + description);
            default -> Long.parseLong(value);
        };
    }
}
