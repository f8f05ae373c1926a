package dev.tidemark.sql.ddl;

import dev.tidemark.core.ClusterVersion;
import dev.tidemark.core.SqlType;
import dev.tidemark.sql.catalog.Catalog;
import dev.tidemark.sql.catalog.ForeignKey;
import dev.tidemark.sql.catalog.SystemTables;
import dev.tidemark.sql.catalog.TableDefinition;
import dev.tidemark.sql.plan.ConstraintTiming;
import dev.tidemark.sql.plan.Plan;
import dev.tidemark.sql.plan.StatementPlan;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Creates writes without rows. Any table that always exists serves as their target. */
public final class EmptyWrites {
    private EmptyWrites() {}

    public static StatementPlan.Write createWrite(@Nullable ConstraintTiming timing) {
        return new StatementPlan.Write(
                new Plan.Values(List.of(), Collections.nCopies(3, SqlType.RECORD)),
                SystemTables.VIEW_PROGRESS.id(),
                List.of(),
                List.of(),
                List.of(),
                timing,
                List.of());
    }

    /** Returns what runs the pending checks of the deferrable foreign keys that {@code changed} has dropped or replaced, or null if there are none. */
    public static StatementPlan.@Nullable Write planFinalChecks(Catalog original, Catalog changed) {
        List<String> names = original.tables().values().stream()
                .flatMap(child -> child.foreignKeys().stream()
                        .filter(key -> key.isDeferrable() && !isRetained(key, child.id(), original, changed)))
                .map(ForeignKey::name)
                .toList();
        return names.isEmpty()
                ? null
                : createWrite(new ConstraintTiming(names, false, true, findNewName(names, original, changed)));
    }

    /** Returns the name that {@code changed} gives the only key of {@code names}, or null if it does not rename that. */
    private static @Nullable String findNewName(List<String> names, Catalog original, Catalog changed) {
        if (names.size() != 1 || !original.hasReached(ClusterVersion.V0_6)) {
            return null;
        }
        for (TableDefinition table : original.tables().values()) {
            List<ForeignKey> keys = table.foreignKeys();
            if (changed.tables().get(table.id()) instanceof TableDefinition later
                    && later.foreignKeys().size() == keys.size()) {
                for (int index = 0; index < keys.size(); index++) {
                    ForeignKey key = later.foreignKeys().get(index);
                    if (!key.equals(keys.get(index))
                            && key.withName(names.getFirst()).equals(keys.get(index))) {
                        return key.name();
                    }
                }
            }
        }
        return null;
    }

    private static boolean isRetained(ForeignKey key, int childId, Catalog original, Catalog changed) {
        return changed.tables().get(childId) instanceof TableDefinition child
                && child.foreignKeys().stream().map(ForeignKey::withValidation).anyMatch(key.withValidation()::equals)
                && Objects.equals(
                        key.findLookupConstraint(original.getTable(key.parentTableId())),
                        key.findLookupConstraint(changed.getTable(key.parentTableId())));
    }
}
