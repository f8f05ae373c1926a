package dev.tidemark.sql.binder;

import dev.tidemark.core.SqlException;
import dev.tidemark.core.SqlState;
import dev.tidemark.sql.binder.GroupingSetKeys.Key;
import dev.tidemark.sql.expression.Expression;
import dev.tidemark.sql.expression.Expression.Column;
import dev.tidemark.sql.logical.PlanningContext;
import dev.tidemark.sql.logical.Relations;
import dev.tidemark.sql.syntax.ExpressionNode;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;

/** Expands GROUPING SETS, ROLLUP and CUBE into the lists of keys that they group by. */
final class GroupingSets {
    /** Each set reads the input again. */
    private static final int MAX_SET_COUNT = 256;

    private final Function<ExpressionNode, Key> keyBinder;

    GroupingSets(Function<ExpressionNode, Key> keyBinder) {
        this.keyBinder = keyBinder;
    }

    /** Returns whether the item {@code node} of GROUP BY is GROUPING SETS, ROLLUP or CUBE. */
    static boolean isConstruct(ExpressionNode node) {
        return node instanceof ExpressionNode.Call call
                && call.name().schema() == null
                && List.of(ExpressionNode.Call.GROUPING_SETS, "rollup", "cube")
                        .contains(call.name().name());
    }

    /**
     * Returns {@code source} with a separate column for each field. Equal outputs of a subquery share one, but a set may omit one of them.
     * A column that USING has merged stays that of its input.
     */
    static FromBinder.Source separateFields(PlanningContext planning, FromBinder.Source source) {
        Map<Column, Scope.Field> firstFields = new HashMap<>();
        List<Scope.Field> fields = new ArrayList<>();
        List<Column> copies = new ArrayList<>();
        List<Expression> originals = new ArrayList<>();
        for (Scope.Field field : source.fields()) {
            Scope.Field first = firstFields.putIfAbsent(field.column(), field);
            if (first == null || (field.qualifiedOnly() && field.name().equals(first.name()))) {
                fields.add(field);
            } else {
                copies.add(planning.createColumn(field.column().type()));
                originals.add(field.column());
                fields.add(field.withColumn(copies.getLast()));
            }
        }
        return new FromBinder.Source(Relations.createExtend(source.relation(), copies, originals), fields);
    }

    /** Returns the sets of a GROUP BY clause with {@code items}. A plain one has a single set. */
    List<List<Key>> expandClause(List<ExpressionNode> items) {
        return multiplySets(items.stream().map(this::expandItem).toList());
    }

    private List<List<Key>> expandItem(ExpressionNode item) {
        if (!(item instanceof ExpressionNode.Call call) || call.name().schema() != null) {
            return List.of(bindKeys(item));
        }
        List<ExpressionNode> elements = call.arguments();
        return switch (call.name().name()) {
            case ExpressionNode.Call.GROUPING_SETS ->
                checkCount(elements.stream()
                        .flatMap(element -> expandItem(element).stream())
                        .toList());
            case "rollup" -> {
                List<List<Key>> sets = new ArrayList<>(List.of(List.of()));
                elements.forEach(
                        element -> checkCount(sets).addFirst(Relations.concat(sets.getFirst(), bindKeys(element))));
                yield sets;
            }
            case "cube" ->
                multiplySets(elements.stream()
                        .map(element -> List.of(bindKeys(element), List.<Key>of()))
                        .toList());
            default -> List.of(bindKeys(item));
        };
    }

    private List<Key> bindKeys(ExpressionNode element) {
        return (element instanceof ExpressionNode.RowConstructor row ? row.elements() : List.of(element))
                .stream().map(keyBinder).toList();
    }

    private static List<List<Key>> multiplySets(List<List<List<Key>>> factors) {
        List<List<Key>> product = List.of(List.of());
        for (List<List<Key>> factor : factors) {
            product = checkCount(product.stream()
                    .flatMap(left -> factor.stream().map(right -> Relations.<Key>concat(left, right)))
                    .toList());
        }
        return product;
    }

    private static List<List<Key>> checkCount(List<List<Key>> sets) {
        if (sets.size() > MAX_SET_COUNT) {
            throw new SqlException(
                    SqlState.STATEMENT_TOO_COMPLEX, "too many grouping sets present (maximum " + MAX_SET_COUNT + ")");
        }
        sets.forEach(set -> SelectList.checkColumnCount(set.size()));
        return sets;
    }
}
