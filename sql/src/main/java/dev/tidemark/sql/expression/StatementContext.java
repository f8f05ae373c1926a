package dev.tidemark.sql.expression;

import dev.tidemark.core.ClusterVersion;
import dev.tidemark.core.Row;
import dev.tidemark.core.codec.Since;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;

/**
 * The values that are fixed when a statement starts. Every attempt and every node evaluates with the same context.
 *
 * @param startMicros the value of {@code statement_timestamp()}
 * @param seed a random number per statement execution, from which random values and hidden row ids derive
 * @param settings all settings of the session, because the statement may be planned again and then read other ones
 * @param transactionAgeMicros how long before {@code startMicros} the statement's transaction started
 */
public record StatementContext(
        Row parameters,
        long startMicros,
        long seed,
        Map<String, String> settings,
        @Since(ClusterVersion.V0_6) long transactionAgeMicros) {
    /** The context for expressions that need none. Reading a parameter, the start time or the time zone from it fails. */
    public static final StatementContext EMPTY = new StatementContext(Row.EMPTY, 0, 0, Map.of());

    /** Creates the context of the first statement of a transaction. */
    public StatementContext(Row parameters, long startMicros, long seed, Map<String, String> settings) {
        this(parameters, startMicros, seed, settings, 0);
    }

    /** Returns the value of {@code now()}. */
    public long getTransactionStartMicros() {
        return startMicros - transactionAgeMicros;
    }

    public StatementContext withParameters(Row newParameters) {
        return new StatementContext(newParameters, startMicros, seed, settings, transactionAgeMicros);
    }

    public StatementContext withSettings(Map<String, String> newSettings) {
        return new StatementContext(parameters, startMicros, seed, newSettings, transactionAgeMicros);
    }

    /** Returns this context with only the settings {@code names}, a result of {@link Expressions#collectSettings}. */
    public StatementContext retainSettings(Set<String> names) {
        if (names.contains(Intrinsics.ALL_SETTINGS)) {
            return this;
        }
        Map<String, String> retained = new TreeMap<>();
        names.forEach(name -> retained.compute(name, (_, _) -> settings.get(name)));
        return withSettings(retained);
    }
}
