package dev.tidemark.sql.binder;

import dev.tidemark.sql.expression.Expression;
import dev.tidemark.sql.expression.Expression.Column;
import dev.tidemark.sql.logical.ColumnSets;
import dev.tidemark.sql.logical.PlanningContext;
import dev.tidemark.sql.logical.Projection;
import dev.tidemark.sql.logical.Relation;
import dev.tidemark.sql.logical.Relations;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.UnaryOperator;

/** Recognizes the subqueries that differ only in the ids of the columns that they define. */
final class SubqueryShapes {
    private final PlanningContext planning;
    private final List<Shape> shapes = new ArrayList<>();
    private final List<List<Column>> firstColumns = new ArrayList<>();

    /** The columns that {@code rows} defines have negative ids, in the order of their definitions. */
    private record Shape(Object kind, Projection rows) {}

    SubqueryShapes(PlanningContext planning) {
        this.planning = planning;
    }

    /**
     * Returns the columns of the first subquery of the same {@code kind} that equals {@code subquery}.
     *
     * @param normalizer makes equal the expressions that repeat each other, apart from the subquery's own columns
     */
    List<Column> findFirstColumns(Object kind, Projection subquery, UnaryOperator<Expression> normalizer) {
        planning.checkRelation(subquery.relation());
        Map<Integer, Column> renaming = new HashMap<>();
        Relations.visitNodes(subquery.relation(), node -> addRenaming(Relations.getDefinedColumns(node), renaming));
        addRenaming(subquery.columns(), renaming);
        UnaryOperator<Expression> renamer =
                expression -> normalizer.apply(ColumnSets.substituteColumns(expression, renaming));
        Relation relation = Relations.mapExpressions(subquery.relation(), renamer);
        Shape shape = new Shape(kind, new Projection(relation, Relations.mapColumns(subquery.columns(), renamer)));
        planning.chargeSteps(shapes.size());
        if (!shapes.contains(shape)) {
            shapes.add(shape);
            firstColumns.add(subquery.columns());
        }
        return firstColumns.get(shapes.indexOf(shape));
    }

    private static void addRenaming(List<Column> columns, Map<Integer, Column> renaming) {
        columns.forEach(
                column -> renaming.putIfAbsent(column.index(), new Column(-1 - renaming.size(), column.type())));
    }
}
