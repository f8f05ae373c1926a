package dev.tidemark.sql.plan;

import java.util.List;

/** The effect of SET CONSTRAINTS on the deferrable foreign keys with one of {@code names}, or on all if that is empty. */
public record ConstraintTiming(List<String> names, boolean deferred) {
    public boolean appliesTo(String constraintName) {
        return names.isEmpty() || names.contains(constraintName);
    }
}
