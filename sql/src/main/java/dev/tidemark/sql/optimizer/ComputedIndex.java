package dev.tidemark.sql.optimizer;

import com.google.common.collect.Iterables;
import dev.tidemark.core.Values;
import dev.tidemark.sql.catalog.ColumnDefinition;
import dev.tidemark.sql.catalog.TableDefinition;
import dev.tidemark.sql.catalog.TableKind;
import dev.tidemark.sql.expression.Expression;
import dev.tidemark.sql.expression.Expression.Column;
import dev.tidemark.sql.expression.Expressions;
import dev.tidemark.sql.function.ComputedKeys;
import dev.tidemark.sql.function.ConstantFolder;
import dev.tidemark.sql.logical.ColumnSets;
import dev.tidemark.sql.logical.EquiCondition;
import dev.tidemark.sql.logical.Relation;
import dev.tidemark.sql.logical.Relations;
import dev.tidemark.sql.plan.AccessPath;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Presents an index on expressions as a table whose columns are its keys, to which the rules for columns then apply. */
public final class ComputedIndex {
    private final TableDefinition.Index index;

    /** The keys, over the columns of the scan. */
    private final List<Expression> keys;

    private final Relation.Scan keyScan;

    /** {@code columns} are those of the scan of the indexed table. */
    public ComputedIndex(TableDefinition.Index index, List<? extends Expression> columns) {
        this.index = index;
        this.keys = substituteKeys(index, columns);
        int firstId = ColumnSets.collectIds(columns).length();
        List<Integer> positions = IntStream.range(0, keys.size()).boxed().toList();
        this.keyScan = new Relation.Scan(
                TableDefinition.create(
                                index.id(),
                                index.name(),
                                TableKind.SYSTEM,
                                keys.stream()
                                        .map(key -> ColumnDefinition.of("", key.type()))
                                        .toList(),
                                List.of(),
                                "")
                        .withIndexes(List.of(new TableDefinition.Index(index.id(), index.name(), positions))),
                positions.stream()
                        .map(position -> new Column(
                                firstId + position, keys.get(position).type()))
                        .toList());
    }

    private static List<Expression> substituteKeys(TableDefinition.Index index, List<? extends Expression> columns) {
        List<Expression> row = List.copyOf(columns);
        return Relations.mapAll(index.listComputedKeys(), key -> Expressions.substituteColumns(key, row));
    }

    /** Returns {@code predicates} with the key of an index of {@code scans} wherever they have it with equal parameters for its constants. */
    static List<Expression> restoreConstants(
            List<Relation.Scan> scans, List<Expression> predicates, Statistics statistics) {
        // Equal constants such as 1.0 and 1.00 can give different results.
        List<Expression> keys = scans.stream()
                .flatMap(scan -> scan.table().indexes().stream()
                        .filter(TableDefinition.Index::isComputed)
                        .flatMap(index -> substituteKeys(index, scan.columns()).stream()))
                .filter(key -> !ColumnSets.readsNoColumn(key)
                        && Expressions.containsNode(key, Expression.Constant.class::isInstance)
                        && !Expressions.containsNode(
                                key, node -> node instanceof Expression.Constant && Values.canDiffer(node.type())))
                .toList();
        return keys.isEmpty()
                ? predicates
                : Relations.mapAll(
                        predicates,
                        predicate -> Expressions.rewrite(
                                predicate,
                                node -> keys.stream()
                                        .filter(key -> key.getClass() == node.getClass()
                                                && key.type().equals(node.type())
                                                && statistics
                                                        .resolveCondition(ConstantFolder.foldConstants(
                                                                PartialIndexes.deriveEquality(
                                                                        ComputedKeys.removeSessionZone(node, _ -> true),
                                                                        key)))
                                                        .equals(Expressions.TRUE))
                                        .findFirst()
                                        .orElse(node)));
    }

    /** Returns a table that has the keys as its columns, and an index on them. */
    public TableDefinition getKeyTable() {
        return keyScan.table();
    }

    /** Returns the position of the key that {@code expression} is, or -1. */
    public int findKeyPosition(Expression expression) {
        return ColumnSets.readsNoColumn(expression)
                ? -1
                : Iterables.indexOf(keys, key -> Expressions.isSameTest(key, expression));
    }

    /** Returns the path in {@link #getKeyTable} that the equalities among {@code predicates} give. */
    public AccessPath matchEqualities(List<Expression> predicates) {
        return createMatcher(predicates).matchEqualities(listPositions()) instanceof Read read
                ? read.path()
                : new AccessPath.Full();
    }

    /** Returns the reads of the indexed table that {@code predicates} allow through this index. */
    List<Read> matchReads(List<Expression> predicates) {
        KeyMatcher matcher = createMatcher(predicates);
        return Stream.of(matcher.matchEqualities(listPositions()), matcher.matchRange(listPositions(), listPositions()))
                .filter(Objects::nonNull)
                .map(read -> new Read(
                        new AccessPath.Computed(index.listComputedKeys(), read.path()), predicates, read.rowCount()))
                .toList();
    }

    /** Returns the assumed rows for each left row of a join on {@code conditions}, or infinity if this index does not serve it. */
    double estimateRowsPerLookup(List<Expression> conditions, List<Expression> predicates, BitSet rightIds) {
        List<Integer> joined = conditions.stream()
                .map(condition -> EquiCondition.match(condition, rightIds))
                .filter(Objects::nonNull)
                .map(condition -> findKeyPosition(condition.inner()))
                .toList();
        List<Integer> prefix =
                getKeyTable().findKeyPrefix(matchEqualities(predicates).getEqualityColumns(), joined);
        return prefix.isEmpty()
                ? Double.POSITIVE_INFINITY
                : CostModel.assumeRowsPerKey(getKeyTable(), listPositions(), prefix.size());
    }

    private List<Integer> listPositions() {
        return getKeyTable().indexes().getFirst().columns();
    }

    private KeyMatcher createMatcher(List<Expression> predicates) {
        return new KeyMatcher(keyScan, Relations.mapAll(predicates, this::replaceKeys));
    }

    private Expression replaceKeys(Expression expression) {
        int position = findKeyPosition(expression);
        return position >= 0 ? keyScan.columns().get(position) : Expressions.mapChildren(expression, this::replaceKeys);
    }
}
