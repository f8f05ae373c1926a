package dev.tidemark.core;

import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Names the enum of a {@link SqlType}.
 *
 * @param id the OID, or 0 in a syntax tree, where the name may also be that of a domain. The array type has the next OID.
 * @param valuesByLabel present only in a type that parses input. Other types stay equal when their enum gains a label.
 */
public record UserType(int id, String name, @Nullable Map<String, String> valuesByLabel) {
    /** Ignores the name of a resolved type, so that stored plans stay valid when it is renamed. */
    @Override
    public boolean equals(@Nullable Object other) {
        return other instanceof UserType type
                && id == type.id
                && (id != 0 || name.equals(type.name))
                && Objects.equals(valuesByLabel, type.valuesByLabel);
    }

    @Override
    public int hashCode() {
        return id;
    }
}
