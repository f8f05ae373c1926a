package dev.tidemark.sql.syntax;

import dev.tidemark.core.SqlType;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;

/**
 * The clauses that define or change a sequence. An absent one is null, or has no entry.
 *
 * @param numbers is empty for RESTART without a value, NO MINVALUE and NO MAXVALUE
 * @param ownerNames the parts of the name after OWNED BY, or none for NONE
 * @param name that of SEQUENCE NAME
 */
public record SequenceOptions(
        Map<Kind, OptionalLong> numbers,
        @Nullable SqlType type,
        @Nullable Boolean cycles,
        @Nullable List<String> ownerNames,
        @Nullable QualifiedName name) {
    public static final SequenceOptions NONE = new SequenceOptions(Map.of(), null, null, null, null);

    /** The clauses that have a number. */
    public enum Kind {
        START,
        RESTART,
        INCREMENT,
        MINVALUE,
        MAXVALUE,
        CACHE
    }

    public static SequenceOptions of(Kind kind, OptionalLong number) {
        return new SequenceOptions(Map.of(kind, number), null, null, null, null);
    }

    /** Returns the number of {@code kind}: {@code currentValue} without that clause, and {@code defaultValue} if the clause has none. */
    public long getNumber(Kind kind, long currentValue, long defaultValue) {
        return numbers.getOrDefault(kind, OptionalLong.of(currentValue)).orElse(defaultValue);
    }
}
