package dev.tidemark.sql.plan;

import java.util.List;

/**
 * The effect of SET CONSTRAINTS on the deferrable foreign keys with one of {@code names}, or on all if that is empty.
 *
 * @param precedesDdl whether DDL is about to drop or replace the keys. Their pending checks then run for the last time, and no timing changes.
 */
public record ConstraintTiming(List<String> names, boolean deferred, boolean precedesDdl) {
    public boolean appliesTo(String constraintName) {
        return names.isEmpty() || names.contains(constraintName);
    }
}
