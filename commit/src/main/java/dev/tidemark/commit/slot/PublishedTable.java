package dev.tidemark.commit.slot;

import com.google.common.collect.Sets;
import dev.tidemark.core.Row;
import dev.tidemark.core.SqlType;
import dev.tidemark.sql.catalog.ColumnDefinition;
import dev.tidemark.sql.catalog.Publication;
import dev.tidemark.sql.catalog.Publications;
import dev.tidemark.sql.catalog.TableDefinition;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * What consumers know of a table that is in at least one publication.
 *
 * @param hasFullIdentity whether updates and deletions carry the whole old row instead of its key
 * @param addedKey the columns of a primary key that was added later, and so is not the key of the stored rows
 * @param hasCopiedRows whether its net changes include the copy of a rewrite, so that only its statements' changes are delivered
 */
public record PublishedTable(
        int id,
        String name,
        List<PublishedColumn> columns,
        boolean hasFullIdentity,
        List<PublishedColumn> addedKey,
        Map<String, Set<Publication.Operation>> operationsByPublication,
        boolean hasCopiedRows) {
    /** A visible column, at {@code index} in the stored rows. Rows from before it was added have {@code missingValue}. */
    public record PublishedColumn(
            int index, String name, SqlType type, @Nullable Object missingValue, boolean isKey) {
        public @Nullable Object getValue(Row storedRow) {
            return index < storedRow.getValues().length ? storedRow.get(index) : missingValue;
        }
    }

    /** Returns the {@code next} version, or this one if there is none, with all that either publishes. */
    PublishedTable combineWith(@Nullable PublishedTable next) {
        if (next == null) {
            return this;
        }
        Map<String, Set<Publication.Operation>> operations = new TreeMap<>(next.operationsByPublication);
        operationsByPublication.forEach((publicationName, earlier) ->
                operations.merge(publicationName, earlier, (left, right) -> Set.copyOf(Sets.union(left, right))));
        return new PublishedTable(id, next.name, next.columns, next.hasFullIdentity, next.addedKey, operations, false);
    }

    PublishedTable withCopiedRows() {
        return new PublishedTable(id, name, columns, hasFullIdentity, addedKey, operationsByPublication, true);
    }

    /** Returns null if no publication includes {@code table}. */
    static @Nullable PublishedTable describeTable(TableDefinition table, Publications publications) {
        Map<String, Set<Publication.Operation>> operations = new TreeMap<>();
        publications.byName().values().stream()
                .filter(publication -> publication.includesTable(table))
                .forEach(publication -> operations.put(publication.name(), publication.operations()));
        if (operations.isEmpty()) {
            return null;
        }
        List<Integer> key = Publications.listKeyColumns(table);
        boolean hasFullIdentity =
                key.isEmpty() || publications.fullIdentityTableIds().contains(table.id());
        List<PublishedColumn> columns = new ArrayList<>();
        for (int index = 0; index < table.columns().size(); index++) {
            ColumnDefinition column = table.columns().get(index);
            if (!column.hidden()) {
                columns.add(new PublishedColumn(
                        index,
                        column.name(),
                        column.type(),
                        column.missingValue(),
                        hasFullIdentity || key.contains(index)));
            }
        }
        List<PublishedColumn> addedKey = key.equals(table.primaryKey())
                ? List.of()
                : columns.stream()
                        .filter(column -> key.contains(column.index()))
                        .toList();
        return new PublishedTable(table.id(), table.name(), columns, hasFullIdentity, addedKey, operations, false);
    }
}
