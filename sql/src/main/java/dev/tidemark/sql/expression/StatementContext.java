package dev.tidemark.sql.expression;

import dev.tidemark.core.Row;
import java.util.Map;

/**
 * The values that are fixed when a statement starts. Every attempt and every node evaluates with the same context.
 *
 * @param startMicros the value of {@code now()}
 * @param seed a random number per statement execution, from which random values and hidden row ids derive
 * @param settings the session settings that the statement's expressions read, such as the time zone
 */
public record StatementContext(Row parameters, long startMicros, long seed, Map<String, String> settings) {
    /** The context for expressions that have no parameters and no context-dependent calls. */
    public static final StatementContext EMPTY = new StatementContext(Row.EMPTY, 0, 0, Map.of());
}
