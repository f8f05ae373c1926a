package dev.tidemark.sql.catalog;

import dev.tidemark.core.ClusterVersion;
import dev.tidemark.core.codec.Since;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The parts of other relations' definitions that a view's plan has as constants, and that therefore must not change while it exists.
 *
 * @param wholeRowTableIds the tables whose lists of columns it has, through a whole-row reference
 * @param regclassIds the relations whose names it has, through a {@code regclass} literal
 * @param primaryKeyTableIds the tables whose primary keys determine its ungrouped columns, or null if release 0.3.0 stored it
 * @param typeIds the enums and domains that its text names
 */
public record SchemaReferences(
        Set<Integer> wholeRowTableIds,
        Set<Integer> regclassIds,
        @Nullable Set<Integer> primaryKeyTableIds,
        @Since(ClusterVersion.V0_5) Set<Integer> typeIds) {
    public SchemaReferences {
        typeIds = Objects.requireNonNullElse(typeIds, Set.of());
    }

    /** Ignores {@code primaryKeyTableIds}, which release 0.3.0 did not record. */
    public boolean hasSameConstants(SchemaReferences other) {
        return wholeRowTableIds.equals(other.wholeRowTableIds) && regclassIds.equals(other.regclassIds);
    }

    public boolean usesPrimaryKey(int tableId) {
        return primaryKeyTableIds != null && primaryKeyTableIds.contains(tableId);
    }
}
