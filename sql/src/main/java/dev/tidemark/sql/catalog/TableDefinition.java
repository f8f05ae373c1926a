package dev.tidemark.sql.catalog;

import dev.tidemark.core.Bytes;
import dev.tidemark.core.ClusterVersion;
import dev.tidemark.core.KeyCodec;
import dev.tidemark.core.Row;
import dev.tidemark.core.SqlType;
import dev.tidemark.core.codec.Since;
import dev.tidemark.sql.expression.Expression;
import dev.tidemark.sql.expression.Expressions;
import dev.tidemark.sql.plan.Accumulation;
import dev.tidemark.sql.plan.AggregateCall;
import dev.tidemark.sql.plan.LinearPlan;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;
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
        List<LocalAccumulation> accumulations,
        @Since(ClusterVersion.V0_5) List<ForeignKey> foreignKeys) {
    public TableDefinition {
        foreignKeys = Objects.requireNonNullElse(foreignKeys, List.of());
    }

    /** Creates a table without foreign keys. */
    public TableDefinition(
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
        this(
                id,
                name,
                kind,
                columns,
                primaryKey,
                primaryKeyName,
                indexes,
                uniqueConstraints,
                checks,
                accumulations,
                List.of());
    }
    /**
     * An ordered index that each replica derives from its own rows.
     *
     * @param columns empty if it {@linkplain #isComputed is computed}
     * @param otherColumns the columns that its expressions and its INCLUDE and WHERE clauses name, or null for none; dropping one drops the index
     * @param keys the declared order, or empty if it is {@code columns} ascending. Entries are stored ascending either way,
     *     and a replica reads them in any combination of directions.
     * @param predicate its WHERE clause. It is TRUE in the result of {@link #selectIndexes}.
     */
    public record Index(
            int id,
            String name,
            List<Integer> columns,
            @Nullable List<Integer> otherColumns,
            @Since(ClusterVersion.V0_5) List<AggregateCall.Ordering> keys,
            @Since(ClusterVersion.V0_5) @Nullable Expression predicate) {
        public Index {
            keys = Objects.requireNonNullElse(keys, List.of());
        }

        public Index(int id, String name, List<Integer> columns) {
            this(id, name, columns, null, List.of(), null);
        }

        /** Returns the conjuncts that a row must satisfy to have an entry. If the predicate can fail, every row has one. */
        public List<Expression> listConditions() {
            return LinearPlan.listSafeConjuncts(predicate);
        }

        /** Returns whether one of its {@code keys} is an expression. Only an {@link AccessPath.Computed} reads it then. */
        public boolean isComputed() {
            return columns.isEmpty() && !keys.isEmpty();
        }

        /** Returns the keys of a computed index, and otherwise none. */
        public List<Expression> listComputedKeys() {
            return isComputed() ? AggregateCall.getSortKeys(keys) : List.of();
        }

        /** Returns the columns on which the entry of a row depends. */
        public BitSet collectInputColumns() {
            BitSet inputs = new BitSet();
            columns.forEach(inputs::set);
            Stream.concat(listComputedKeys().stream(), listConditions().stream())
                    .forEach(expression -> inputs.or(Expressions.collectColumns(expression)));
            return inputs;
        }

        public boolean isPartial() {
            return !listConditions().isEmpty();
        }

        /** Returns whether it has an entry for each row that satisfies {@code conjuncts}. */
        public boolean coversRows(List<Expression> conjuncts) {
            return listConditions().stream()
                    .allMatch(condition ->
                            conjuncts.stream().anyMatch(conjunct -> Expressions.isSameTest(conjunct, condition)));
        }

        /** Returns the columns of the predicate if {@link #selectIndexes} has found it satisfied, and otherwise none. */
        public List<Integer> listSatisfiedColumns() {
            return Expressions.TRUE.equals(predicate) && otherColumns != null ? otherColumns : List.of();
        }

        public Index withId(int newId) {
            return new Index(newId, name, columns, otherColumns, keys, predicate);
        }

        public Index withName(String newName) {
            return new Index(id, newName, columns, otherColumns, keys, predicate);
        }

        public Index withPredicate(@Nullable Expression newPredicate) {
            return new Index(id, name, columns, otherColumns, keys, newPredicate);
        }

        public Index mapKeys(UnaryOperator<Expression> mapper) {
            List<AggregateCall.Ordering> mapped = keys.stream()
                    .map(key -> new AggregateCall.Ordering(mapper.apply(key.key()), key.descending(), key.nullsFirst()))
                    .toList();
            return new Index(id, name, columns, otherColumns, mapped, predicate);
        }

        private Index markSatisfied() {
            List<Integer> predicateColumns =
                    Expressions.collectColumns(Expressions.combineConjuncts(listConditions())).stream()
                            .boxed()
                            .toList();
            return new Index(id, name, columns, predicateColumns, keys, Expressions.TRUE);
        }

        public boolean dependsOn(int position) {
            return columns.contains(position) || (otherColumns != null && otherColumns.contains(position));
        }
    }

    /**
     * A constraint whose keys are stored in the {@link TableKind#UNIQUE_KEYS} table {@code keyTableId}.
     *
     * @param columns empty if it {@linkplain #isComputed is computed}
     * @param primary whether it was added to an existing table as its PRIMARY KEY
     * @param indexOnly whether CREATE UNIQUE INDEX added it
     * @param keys those of a partial index or of one on expressions, and otherwise empty
     * @param predicate selects the rows that have a key; null for all
     */
    public record UniqueConstraint(
            String name,
            List<Integer> columns,
            int keyTableId,
            boolean primary,
            boolean indexOnly,
            @Since(ClusterVersion.V0_5) List<Expression> keys,
            @Since(ClusterVersion.V0_5) @Nullable Expression predicate) {
        public UniqueConstraint {
            keys = Objects.requireNonNullElse(keys, List.of());
        }

        public UniqueConstraint(
                String name, List<Integer> columns, int keyTableId, boolean primary, boolean indexOnly) {
            this(name, columns, keyTableId, primary, indexOnly, List.of(), null);
        }

        public UniqueConstraint(String name, List<Integer> columns, int keyTableId) {
            this(name, columns, keyTableId, false, false);
        }

        /** Returns whether the key of a row is more than some of its columns. No foreign key and no plan relies on such a constraint. */
        public boolean isComputed() {
            return !keys.isEmpty();
        }

        /** Returns the key of {@code row}. It has a NULL, and so conflicts with none, unless the row satisfies the predicate. */
        public List<Expression> listKeyValues(List<? extends Expression> row) {
            List<Expression> values = List.copyOf(row);
            if (!isComputed()) {
                return columns.stream().map(values::get).toList();
            }
            return keys.stream()
                    .map(key -> Expressions.substituteColumns(Expressions.applyIf(predicate, key), values))
                    .toList();
        }

        public UniqueConstraint withStorage(String newName, int newKeyTableId) {
            return new UniqueConstraint(newName, columns, newKeyTableId, primary, indexOnly, keys, predicate);
        }

        /** Returns it with the keys and the predicate of {@code index}, whose table has columns of {@code types}. */
        public UniqueConstraint withKeysOf(Index index, List<SqlType> types) {
            if (!index.isComputed() && index.predicate() == null) {
                return new UniqueConstraint(name, index.columns(), keyTableId, primary, indexOnly);
            }
            List<Expression> newKeys = index.isComputed()
                    ? index.listComputedKeys()
                    : index.columns().stream()
                            .map(LinearPlan.createColumns(types)::get)
                            .toList();
            return new UniqueConstraint(name, List.of(), keyTableId, primary, indexOnly, newKeys, index.predicate());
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

    /** Returns this table as a read of the rows that satisfy {@code conjuncts} sees it: the partial indexes that hold them count as complete. */
    public TableDefinition selectIndexes(List<Expression> conjuncts) {
        return indexes.stream().noneMatch(Index::isPartial)
                ? this
                : withIndexes(indexes.stream()
                        .map(index -> index.isPartial() && index.coversRows(conjuncts) ? index.markSatisfied() : index)
                        .toList());
    }

    /** Returns the indexes on columns that hold all rows. */
    public List<Index> listCompleteIndexes() {
        return indexes.stream()
                .filter(index -> !index.isPartial() && !index.isComputed())
                .toList();
    }

    /** Returns the indexes on expressions that hold all rows. */
    public List<Index> listComputedIndexes() {
        return indexes.stream()
                .filter(index -> index.isComputed() && !index.isPartial())
                .toList();
    }

    /** Returns the indexes whose expressions every row must be able to evaluate: the computed and the unique partial ones. */
    public List<Index> listEvaluatedIndexes() {
        return indexes.stream()
                .filter(index -> index.isComputed()
                        || (index.predicate() != null
                                && uniqueConstraints.stream()
                                        .anyMatch(
                                                constraint -> constraint.name().equals(index.name()))))
                .toList();
    }

    /** Returns the columns of the primary key, and then those of each of {@link #listCompleteIndexes}. */
    public List<List<Integer>> listKeys() {
        return Stream.concat(
                        Stream.of(primaryKey), listCompleteIndexes().stream().map(Index::columns))
                .toList();
    }

    /** As {@link #listKeys}, with all columns that order the stored entries: an index breaks ties by the primary key. */
    public List<List<Integer>> listKeyOrders() {
        return Stream.concat(
                        Stream.of(primaryKey),
                        listCompleteIndexes().stream()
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

    /** Returns whether the primary key or an index without a predicate starts with {@code prefix}. */
    public boolean hasCompleteKey(List<Integer> prefix) {
        return Stream.concat(
                        Stream.of(primaryKey),
                        indexes.stream()
                                .filter(index -> index.predicate() == null)
                                .map(Index::columns))
                .anyMatch(key -> Collections.indexOfSubList(key, prefix) == 0);
    }

    /** Returns whether no two rows have the same values, none of them NULL, in {@code keyColumns}. */
    public boolean isUniqueKey(List<Integer> keyColumns) {
        return (!primaryKey.isEmpty() && keyColumns.containsAll(primaryKey))
                || uniqueConstraints.stream()
                        .anyMatch(
                                constraint -> !constraint.isComputed() && keyColumns.containsAll(constraint.columns()));
    }

    public boolean hasConstraint(String constraintName) {
        return hasKeyConstraint(constraintName)
                || columns.stream().anyMatch(column -> constraintName.equals(column.notNullName()))
                || foreignKeys.stream().anyMatch(key -> key.name().equals(constraintName))
                || checks.stream().anyMatch(check -> check.name().equals(constraintName));
    }

    /** Returns whether a PRIMARY KEY or UNIQUE constraint owns the index {@code indexName}. */
    public boolean hasKeyConstraint(String indexName) {
        return hasPrimaryKey(indexName)
                || uniqueConstraints.stream()
                        .anyMatch(constraint ->
                                !constraint.indexOnly() && constraint.name().equals(indexName));
    }

    /** Returns whether it is partitioned by a declared key of that name, instead of by a row id. */
    public boolean hasPrimaryKey(String keyName) {
        return primaryKeyName.equals(keyName)
                && !columns.get(primaryKey.getFirst()).hidden();
    }

    public Bytes encodePrimaryKey(Row row) {
        return KeyCodec.encodeColumns(row, primaryKey);
    }

    /** Returns its checks, and those of its columns' domains, whose only column is the value. */
    public List<CheckConstraint> listAllChecks() {
        return Stream.concat(
                        checks.stream(),
                        columns.stream()
                                .flatMap(column -> Stream.ofNullable(column.domain()))
                                .flatMap(domain -> domain.listAllChecks().stream()))
                .toList();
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

    /** Returns this table with another id or primary key, which its stored rows cannot follow. */
    public TableDefinition withStorage(int newId, List<Integer> newPrimaryKey, String newPrimaryKeyName) {
        return new TableDefinition(
                newId,
                name,
                kind,
                columns,
                newPrimaryKey,
                newPrimaryKeyName,
                indexes,
                uniqueConstraints,
                checks,
                accumulations,
                foreignKeys);
    }

    public TableDefinition withColumns(List<ColumnDefinition> newColumns) {
        return createCopy(builder -> builder.columns = List.copyOf(newColumns));
    }

    public TableDefinition withColumn(int position, ColumnDefinition column) {
        List<ColumnDefinition> changed = new ArrayList<>(columns);
        changed.set(position, column);
        return withColumns(changed);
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

    public TableDefinition withForeignKeys(List<ForeignKey> keys) {
        return createCopy(builder -> builder.foreignKeys = List.copyOf(keys));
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
                builder.accumulations,
                builder.foreignKeys);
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
        private List<ForeignKey> foreignKeys = foreignKeys();
    }
}
