package dev.tidemark.commit.slot;

import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import com.google.common.collect.MapMaker;
import com.google.common.collect.Sets;
import com.google.common.hash.HashCode;
import com.google.common.hash.Hashing;
import dev.tidemark.core.ClusterVersion;
import dev.tidemark.core.Row;
import dev.tidemark.core.SqlType;
import dev.tidemark.core.codec.Codec;
import dev.tidemark.core.codec.Since;
import dev.tidemark.sql.catalog.Catalog;
import dev.tidemark.sql.catalog.ColumnDefinition;
import dev.tidemark.sql.catalog.Publication;
import dev.tidemark.sql.catalog.Publications;
import dev.tidemark.sql.catalog.TableDefinition;
import dev.tidemark.sql.expression.Expression;
import dev.tidemark.sql.expression.Expressions;
import dev.tidemark.sql.plan.LinearPlan;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * What consumers know of a table that is in at least one publication.
 *
 * @param hasFullIdentity whether updates and deletions carry the whole old row instead of its key
 * @param addedKey the columns of a primary key that was added later, and so is not the key of the stored rows
 * @param hasCopiedRows whether only its statements' changes are delivered, as when its net changes include the copy of a rewrite
 * @param uniqueKeys the values of each unique constraint for a stored row, without the key by which it is stored
 * @param statementTables the versions that the statements of one transaction have written, if this one stands for all of them
 */
public record PublishedTable(
        int id,
        String name,
        List<PublishedColumn> columns,
        boolean hasFullIdentity,
        List<PublishedColumn> addedKey,
        Map<String, Set<Publication.Operation>> operationsByPublication,
        boolean hasCopiedRows,
        @Since(ClusterVersion.V0_6) List<List<Expression>> uniqueKeys,
        @Since(ClusterVersion.V0_6) List<PublishedTable> statementTables) {
    private static final Codec<PublishedColumn> COLUMN_CODEC = Codec.of(PublishedColumn.class);

    /** The key is a hash of the encoding, because equal types and values may print differently. */
    private static final Map<HashCode, PublishedColumn> COLUMNS_BY_HASH =
            new MapMaker().weakValues().makeMap();

    public PublishedTable {
        uniqueKeys = Objects.requireNonNullElse(uniqueKeys, List.of());
        statementTables = Objects.requireNonNullElse(statementTables, List.of());
    }

    /**
     * A visible column, at {@code index} in the stored rows. Rows from before it was added have {@code missingValue}.
     *
     * @param typeName that of a user-defined type, which the equality of {@code type} ignores
     */
    public record PublishedColumn(
            int index,
            String name,
            SqlType type,
            @Nullable Object missingValue,
            boolean isKey,
            @Since(ClusterVersion.V0_6) @Nullable String typeName) {
        public @Nullable Object getValue(Row storedRow) {
            return index < storedRow.getValues().length ? storedRow.get(index) : missingValue;
        }
    }

    /** Returns whether a value of {@code columns} differs between two stored rows, if only in how it is written. */
    public static boolean changesColumns(List<PublishedColumn> columns, Row oldRow, Row newRow) {
        for (PublishedColumn column : columns) {
            if (!Row.of(column.getValue(oldRow)).equals(Row.of(column.getValue(newRow)))) {
                return true;
            }
        }
        return false;
    }

    /** Returns the columns on which {@link #uniqueKeys} depend. */
    public List<PublishedColumn> listUniqueColumns() {
        BitSet indexes = new BitSet();
        uniqueKeys.forEach(key -> key.forEach(value -> indexes.or(Expressions.collectColumns(value))));
        return columns.stream().filter(column -> indexes.get(column.index())).toList();
    }

    /** Returns whether one of its publications has only some operations. */
    public boolean omitsOperations() {
        return Iterables.any(operationsByPublication.values(), Publication::omitsOperations);
    }

    /** Returns the version of a change with {@code versionIndex}. */
    public PublishedTable getStatementTable(int versionIndex) {
        return statementTables.isEmpty() ? this : statementTables.get(versionIndex);
    }

    /** Returns the {@code next} version, or this one if there is none, with all that either publishes. */
    PublishedTable combineWith(@Nullable PublishedTable next) {
        return next == null
                ? this
                : next.createCopy(
                        next.addedKey, uniteOperations(List.of(this, next)), false, next.uniqueKeys, List.of());
    }

    /** Returns the version of a table whose statements' changes are delivered, each with one of {@code versions}. */
    public static PublishedTable combineStatementTables(List<PublishedTable> versions) {
        return versions.getLast().createCopy(List.of(), uniteOperations(versions), true, List.of(), versions);
    }

    /** Returns a version for the net changes of all {@code versions}, or null if they differ by more than added columns and unique keys. */
    public static @Nullable PublishedTable tryMergeVersions(List<PublishedTable> versions) {
        PublishedTable last = versions.getLast();
        List<List<Expression>> commonKeys = new ArrayList<>(last.uniqueKeys);
        for (PublishedTable version : versions) {
            if (!version.name.equals(last.name)
                    || Collections.indexOfSubList(last.columns, version.columns) != 0
                    || version.hasFullIdentity != last.hasFullIdentity
                    || !version.addedKey.equals(last.addedKey)
                    || !version.operationsByPublication.equals(last.operationsByPublication)) {
                return null;
            }
            commonKeys.retainAll(version.uniqueKeys);
        }
        return last.createCopy(last.addedKey, last.operationsByPublication, false, commonKeys, List.of());
    }

    /** Returns an equal table that shares its columns with other versions. */
    PublishedTable internColumns() {
        List<PublishedColumn> shared = List.copyOf(Lists.transform(
                columns,
                column -> COLUMNS_BY_HASH.computeIfAbsent(
                        Hashing.sha256().hashBytes(COLUMN_CODEC.encode(column)), _ -> column)));
        return new PublishedTable(
                id,
                name,
                shared,
                hasFullIdentity,
                addedKey,
                operationsByPublication,
                hasCopiedRows,
                uniqueKeys,
                statementTables);
    }

    public PublishedTable withCopiedRows() {
        return createCopy(addedKey, operationsByPublication, true, uniqueKeys, statementTables);
    }

    /** Returns this table with each of its net updates read as a deletion and an insertion. */
    public PublishedTable withSplitUpdates() {
        return createCopy(columns, operationsByPublication, hasCopiedRows, uniqueKeys, statementTables);
    }

    private PublishedTable createCopy(
            List<PublishedColumn> newAddedKey,
            Map<String, Set<Publication.Operation>> operations,
            boolean skipsNetChanges,
            List<List<Expression>> keys,
            List<PublishedTable> versions) {
        return new PublishedTable(
                id, name, columns, hasFullIdentity, newAddedKey, operations, skipsNetChanges, keys, versions);
    }

    private static Map<String, Set<Publication.Operation>> uniteOperations(List<PublishedTable> versions) {
        Map<String, Set<Publication.Operation>> operations = new TreeMap<>();
        versions.forEach(version -> version.operationsByPublication.forEach((publicationName, published) ->
                operations.merge(publicationName, published, (left, right) -> Set.copyOf(Sets.union(left, right)))));
        return operations;
    }

    /** Returns null unless {@code catalog} has the table {@code tableId} in a publication. */
    public static @Nullable PublishedTable describeTable(int tableId, Catalog catalog) {
        if (!(catalog.tables().get(tableId) instanceof TableDefinition table)) {
            return null;
        }
        Publications publications = catalog.getPublications();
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
        boolean hasVersion6 = catalog.hasReached(ClusterVersion.V0_6);
        List<PublishedColumn> columns = new ArrayList<>();
        for (int index = 0; index < table.columns().size(); index++) {
            ColumnDefinition column = table.columns().get(index);
            if (!column.hidden()) {
                columns.add(new PublishedColumn(
                        index,
                        column.name(),
                        column.type(),
                        column.missingValue(),
                        hasFullIdentity || key.contains(index),
                        hasVersion6 && column.type().userType() != null
                                ? column.type().getCatalogName()
                                : null));
            }
        }
        List<PublishedColumn> addedKey = key.equals(table.primaryKey())
                ? List.of()
                : columns.stream()
                        .filter(column -> key.contains(column.index()))
                        .toList();
        List<List<Expression>> uniqueKeys = hasVersion6
                ? table.uniqueConstraints().stream()
                        .map(constraint -> constraint.listKeyValues(LinearPlan.createColumns(table.getColumnTypes())))
                        .toList()
                : List.of();
        return new PublishedTable(
                tableId, table.name(), columns, hasFullIdentity, addedKey, operations, false, uniqueKeys, List.of());
    }
}
