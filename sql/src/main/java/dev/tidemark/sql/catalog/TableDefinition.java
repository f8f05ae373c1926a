package dev.tidemark.sql.catalog;

import dev.tidemark.core.Bytes;
import dev.tidemark.core.KeyCodec;
import dev.tidemark.core.Row;
import dev.tidemark.core.SqlType;
import dev.tidemark.sql.expression.Expression;
import dev.tidemark.sql.plan.Accumulation;
import java.util.Comparator;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A stored table, hash-partitioned by its primary key. Ids are unique among all catalog objects and never reused. */
public record TableDefinition(
        int id,
        String name,
        TableKind kind,
        List<ColumnDefinition> columns,
        List<Integer> primaryKey,
        String primaryKeyName,
        List<Index> indexes,
        List<UniqueConstraint> uniqueConstraints,
        List<CheckConstraint> checks,
        List<LocalAccumulation> accumulations) {
    /**
     * An ordered index that each replica derives from its own rows.
     *
     * @param otherColumns the columns that its INCLUDE and WHERE clauses name, or null for none; dropping one drops the index
     */
    public record Index(
            int id,
            String name,
            List<Integer> columns,
            @Nullable List<Integer> otherColumns) {
        public Index(int id, String name, List<Integer> columns) {
            this(id, name, columns, null);
        }

        public boolean dependsOn(int position) {
            return columns.contains(position) || (otherColumns != null && otherColumns.contains(position));
        }
    }

    /** A constraint whose keys are stored in the {@link TableKind#UNIQUE_KEYS} table {@code keyTableId}. It is {@code primary} if it was added to an existing table as its PRIMARY KEY, and {@code indexOnly} if CREATE UNIQUE INDEX added it. */
    public record UniqueConstraint(
            String name, List<Integer> columns, int keyTableId, boolean primary, boolean indexOnly) {
        public UniqueConstraint(String name, List<Integer> columns, int keyTableId) {
            this(name, columns, keyTableId, false, false);
        }
    }

    /** A predicate that no row may make false. */
    public record CheckConstraint(String name, Expression predicate) {}

    /** Partial aggregates that each replica maintains over its own rows, for a materialized view. */
    public record LocalAccumulation(int id, Accumulation accumulation) {}

    /** Returns a table that has no indexes and no constraints other than its primary key. */
    public static TableDefinition create(
            int id,
            String name,
            TableKind kind,
            List<ColumnDefinition> columns,
            List<Integer> primaryKey,
            String primaryKeyName) {
        return new TableDefinition(
                id, name, kind, columns, primaryKey, primaryKeyName, List.of(), List.of(), List.of(), List.of());
    }

    /** Returns the columns of the primary key, and then those of each index. */
    public List<List<Integer>> listKeys() {
        return Stream.concat(Stream.of(primaryKey), indexes.stream().map(Index::columns))
                .toList();
    }

    /** As {@link #listKeys}, with all columns that order the stored entries: an index breaks ties by the primary key. */
    public List<List<Integer>> listKeyOrders() {
        return Stream.concat(
                        Stream.of(primaryKey),
                        indexes.stream()
                                .map(index -> Stream.concat(index.columns().stream(), primaryKey.stream())
                                        .toList()))
                .toList();
    }

    /**
     * Returns the best key prefix that consists of {@code fixed} columns and at least one other of {@code candidates}: the
     * complete primary key, or else the longest. It is empty if there is none.
     */
    public List<Integer> findKeyPrefix(List<Integer> fixed, List<Integer> candidates) {
        return listKeys().stream()
                .map(key -> key.stream()
                        .takeWhile(column -> candidates.contains(column) || fixed.contains(column))
                        .toList())
                .filter(prefix -> !fixed.containsAll(prefix))
                .max(Comparator.comparingInt(prefix -> prefix.equals(primaryKey) ? Integer.MAX_VALUE : prefix.size()))
                .orElse(List.of());
    }

    public Bytes encodePrimaryKey(Row row) {
        return KeyCodec.encodeColumns(row, primaryKey);
    }

    public List<SqlType> getColumnTypes() {
        return columns.stream().map(ColumnDefinition::type).toList();
    }

    public TableDefinition withIdentity(String newName, TableKind newKind) {
        return createCopy(builder -> {
            builder.name = newName;
            builder.kind = newKind;
        });
    }

    public TableDefinition withColumns(List<ColumnDefinition> newColumns) {
        return createCopy(builder -> builder.columns = List.copyOf(newColumns));
    }

    public TableDefinition withIndexes(List<Index> newIndexes) {
        return createCopy(builder -> builder.indexes = List.copyOf(newIndexes));
    }

    public TableDefinition withUniqueConstraints(List<UniqueConstraint> constraints) {
        return createCopy(builder -> builder.uniqueConstraints = List.copyOf(constraints));
    }

    public TableDefinition withChecks(List<CheckConstraint> newChecks) {
        return createCopy(builder -> builder.checks = List.copyOf(newChecks));
    }

    public TableDefinition withAccumulations(List<LocalAccumulation> newAccumulations) {
        return createCopy(builder -> builder.accumulations = List.copyOf(newAccumulations));
    }

    private TableDefinition createCopy(Consumer<Builder> change) {
        Builder builder = new Builder();
        change.accept(builder);
        return new TableDefinition(
                id,
                builder.name,
                builder.kind,
                builder.columns,
                primaryKey,
                primaryKeyName,
                builder.indexes,
                builder.uniqueConstraints,
                builder.checks,
                builder.accumulations);
    }

    /** The components that a copy may change. */
    private final class Builder {
        private String name = name();
        private TableKind kind = kind();
        private List<ColumnDefinition> columns = columns();
        private List<Index> indexes = indexes();
        private List<UniqueConstraint> uniqueConstraints = uniqueConstraints();
        private List<CheckConstraint> checks = checks();
        private List<LocalAccumulation> accumulations = accumulations();
    }
}
