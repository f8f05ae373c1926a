package dev.tidemark.sql.plan;

import dev.tidemark.core.ClusterVersion;
import dev.tidemark.core.SqlError;
import dev.tidemark.core.SqlState;
import dev.tidemark.core.codec.Since;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The effect of SET CONSTRAINTS on the deferrable foreign keys with one of {@code names}, or on all if that is empty.
 *
 * @param precedesDdl whether DDL is about to drop or replace the keys. Their pending checks then run for the last time, and no timing changes.
 * @param newName present if that DDL only gives the key this name, under which it keeps its timing
 */
public record ConstraintTiming(
        List<String> names,
        boolean deferred,
        boolean precedesDdl,
        @Since(ClusterVersion.V0_6) @Nullable String newName) {
    /** Returns the error of DDL whose pending check has found {@code violation}, which a later statement could still have repaired. */
    public static SqlError createPendingCheckError(SqlError violation) {
        return SqlError.of(
                        SqlState.OBJECT_IN_USE, "cannot drop or replace a foreign key whose deferred check would fail")
                .withDetail(violation.message())
                .withHint("Run this statement before the deferred write, or once the key holds again.");
    }

    public boolean appliesTo(String constraintName) {
        return names.isEmpty() || names.contains(constraintName);
    }
}
