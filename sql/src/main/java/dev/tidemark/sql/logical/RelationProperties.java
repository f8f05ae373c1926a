package dev.tidemark.sql.logical;

import dev.tidemark.sql.catalog.ColumnDefinition;
import dev.tidemark.sql.expression.Expression;
import dev.tidemark.sql.expression.Expression.Column;
import dev.tidemark.sql.expression.Expression.Constant;
import dev.tidemark.sql.plan.Plan.JoinKind;
import java.util.BitSet;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.IntStream;

/** What is known about the rows of a relation without reading them. Each answer errs toward knowing nothing. */
public final class RelationProperties {
    private RelationProperties() {}

    public static boolean hasExactlyOneRow(Relation relation) {
        return switch (relation) {
            case Relation.Values values -> values.rows().size() == 1;
            case Relation.Aggregate aggregate -> aggregate.keys().isEmpty();
            case Relation.Extend extend -> hasExactlyOneRow(extend.input());
            case Relation.Ordinal ordinal -> hasExactlyOneRow(ordinal.input());
            case Relation.Sort sort -> hasExactlyOneRow(sort.input());
            case Relation.Join join ->
                join.kind() == JoinKind.INNER
                        && join.conditions().isEmpty()
                        && hasExactlyOneRow(join.left())
                        && hasExactlyOneRow(join.right());
            default -> false;
        };
    }

    /** Returns whether no two rows have the same values in the columns {@code ids}, NULLs included. */
    public static boolean isUniqueOn(Relation relation, BitSet ids) {
        return switch (relation) {
            case Relation.Scan scan ->
                !scan.table().primaryKey().isEmpty()
                        && containsAll(ids, scan.getColumns(scan.table().primaryKey()));
            case Relation.Aggregate aggregate -> containsAll(ids, aggregate.keys());
            case Relation.Filter filter -> isUniqueOn(filter.input(), ids);
            case Relation.Extend extend -> isUniqueOn(extend.input(), ids);
            case Relation.Ordinal ordinal -> isUniqueOn(ordinal.input(), ids);
            case Relation.Sort sort -> isUniqueOn(sort.input(), ids);
            case Relation.TopK topK ->
                isUniqueOn(topK.input(), ids)
                        || (topK.limit() instanceof Constant limit
                                && Long.valueOf(1).equals(limit.value())
                                && containsAll(ids, topK.groupColumns()));
            case Relation.Join join
            when join.kind() == JoinKind.SEMI || join.kind() == JoinKind.ANTI -> isUniqueOn(join.left(), ids);
            default -> hasExactlyOneRow(relation);
        };
    }

    /** Returns the columns of {@code relation} that {@code predicates} equate with values from outside it. */
    public static BitSet findEquatedColumns(Relation relation, List<Expression> predicates) {
        BitSet outputIds = Relations.getOutputIds(relation);
        BitSet ids = new BitSet();
        for (Expression predicate : predicates) {
            if (EquiCondition.match(predicate, outputIds) instanceof EquiCondition condition
                    && condition.inner() instanceof Column column) {
                ids.set(column.index());
            }
        }
        return ids;
    }

    private static boolean containsAll(BitSet ids, List<Column> columns) {
        return columns.stream().allMatch(column -> ids.get(column.index()));
    }

    /** Returns ids that include only output columns that are never NULL, and possibly columns that are not output. */
    public static BitSet findNotNullColumns(Relation relation) {
        return findPreservedColumns(relation, ColumnDefinition::isNeverNull);
    }

    /** Returns whether an outer join or a grouping set may put NULL in place of the stored value that {@code column} shows. */
    public static boolean mayReplaceWithNull(Relation relation, Column column) {
        return !findPreservedColumns(relation, _ -> true).get(column.index())
                && Relations.containsNode(
                        relation,
                        node -> node instanceof Relation.Union
                                || (node instanceof Relation.Join join
                                        && (join.kind() == JoinKind.LEFT || join.kind() == JoinKind.FULL)));
    }

    /** Returns the ids of the scanned columns that satisfy {@code isIncluded}, and that no outer join extends with NULL. */
    private static BitSet findPreservedColumns(Relation relation, Predicate<ColumnDefinition> isIncluded) {
        BitSet ids = new BitSet();
        switch (relation) {
            case Relation.Scan scan ->
                IntStream.range(0, scan.columns().size())
                        .filter(position ->
                                isIncluded.test(scan.table().columns().get(position)))
                        .forEach(
                                position -> ids.set(scan.columns().get(position).index()));
            case Relation.Join join when join.kind() == JoinKind.FULL -> {}
            case Relation.Join join
            when join.kind() != JoinKind.INNER -> ids.or(findPreservedColumns(join.left(), isIncluded));
            default -> Relations.getInputs(relation).forEach(input -> ids.or(findPreservedColumns(input, isIncluded)));
        }
        return ids;
    }

    /** Returns whether {@code relation} reads a stored table, or may do so once its correlation is removed. */
    public static boolean dependsOnTables(Relation relation) {
        return Relations.containsNode(relation, Relation.Scan.class::isInstance) || Relations.isCorrelated(relation);
    }
}
