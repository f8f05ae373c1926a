package dev.tidemark.sql.logical;

import com.google.common.base.Verify;
import com.google.common.collect.Lists;
import dev.tidemark.sql.expression.Expression;
import dev.tidemark.sql.expression.Expression.Column;
import dev.tidemark.sql.expression.Expressions;
import dev.tidemark.sql.plan.AggregateCall;
import dev.tidemark.sql.plan.PlanValidator;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Checks the invariants of relations. Rewrites call it in {@code assert} statements, so each method returns true or throws
 * {@link com.google.common.base.VerifyException}.
 */
public final class RelationValidator {
    /** The definition of each column id in the tree. */
    private final Map<Integer, Column> definitions = new HashMap<>();

    /** The columns that an operator reads although its inputs do not output them. */
    private final List<Column> outerColumns = new ArrayList<>();

    private RelationValidator() {}

    /** Checks a tree that may read the columns of an enclosing query. */
    public static boolean validateSubtree(Relation relation) {
        new RelationValidator().checkTree(relation);
        return true;
    }

    /** Checks the tree of a whole statement, over whose rows {@code outputs} are evaluated. */
    public static boolean validateStatement(Relation relation, List<? extends Expression> outputs) {
        RelationValidator validator = new RelationValidator();
        validator.checkTree(relation);
        validator.checkReads(outputs, Relations.getOutputs(relation));
        Verify.verify(validator.outerColumns.isEmpty(), "columns %s are not defined", validator.outerColumns);
        return true;
    }

    /** Checks that two evaluations of {@code relation} have the same rows, whichever of its columns they use. */
    static boolean validateRepeatability(Relation relation) {
        Verify.verify(!Repeatability.hasUnrepeatableNumbers(relation), "a copied relation numbers its rows");
        Relations.visitNodes(
                relation,
                node -> Verify.verify(
                        !(node instanceof Relation.TopK topK)
                                || !topK.order().isEmpty()
                                || Relations.getOutputs(topK).isEmpty(),
                        "a copied relation has a LIMIT without an order"));
        return true;
    }

    private void checkTree(Relation relation) {
        checkOperator(relation);
        outerColumns.forEach(column -> Verify.verify(
                !definitions.containsKey(column.index()), "column %s is read where it is not an input", column));
    }

    /** Returns the outputs of {@code relation}. */
    private List<Column> checkOperator(Relation relation) {
        List<List<Column>> outputsByInput =
                Relations.getInputs(relation).stream().map(this::checkOperator).toList();
        List<Column> inputs = outputsByInput.stream().flatMap(List::stream).toList();
        List<Column> defined = Relations.getDefinedColumns(relation);
        defined.forEach(column ->
                Verify.verify(definitions.put(column.index(), column) == null, "column %s is defined twice", column));
        List<Expression> expressions = Relations.listOwnExpressions(relation);
        defined.forEach(expressions::remove);
        checkReads(expressions, inputs);
        switch (relation) {
            case Relation.Values values -> values.rows().forEach(row -> checkLayout(defined, row));
            case Relation.Extend extend -> checkLayout(defined, extend.expressions());
            case Relation.Aggregate aggregate -> {
                Verify.verify(
                        defined.size() == aggregate.calls().size(),
                        "%s columns for %s calls",
                        defined.size(),
                        aggregate.calls().size());
                checkInputColumns(aggregate.keys(), inputs);
            }
            case Relation.TopK topK -> checkInputColumns(topK.groupColumns(), inputs);
            case Relation.Sort sort -> checkInputColumns(AggregateCall.getSortKeys(sort.order()), inputs);
            case Relation.Union union -> {
                for (int index = 0; index < outputsByInput.size(); index++) {
                    checkLayout(defined, union.inputColumns().get(index));
                    checkInputColumns(union.inputColumns().get(index), outputsByInput.get(index));
                }
            }
            default -> {}
        }
        List<Column> outputs = Relations.getOutputs(relation);
        Verify.verify(
                ColumnSets.collectIds(outputs).cardinality() == outputs.size(), "outputs %s repeat a column", outputs);
        return outputs;
    }

    private void checkReads(List<? extends Expression> expressions, List<Column> inputs) {
        BitSet inputIds = ColumnSets.collectIds(inputs);
        expressions.forEach(expression -> Expressions.visitNodes(expression, node -> {
            if (node instanceof Column column && !inputIds.get(column.index())) {
                outerColumns.add(column);
            }
        }));
    }

    private static void checkInputColumns(List<? extends Expression> columns, List<Column> inputs) {
        Verify.verify(
                ColumnSets.collectIds(columns).stream().allMatch(ColumnSets.collectIds(inputs)::get),
                "%s are not among the inputs %s",
                columns,
                inputs);
    }

    private static void checkLayout(List<Column> columns, List<? extends Expression> values) {
        Verify.verify(
                PlanValidator.haveSameLayout(
                        Lists.transform(columns, Column::type), Lists.transform(values, Expression::type)),
                "columns %s get the values %s",
                columns,
                values);
    }
}
