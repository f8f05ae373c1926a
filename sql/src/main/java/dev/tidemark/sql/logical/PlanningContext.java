package dev.tidemark.sql.logical;

import com.google.common.collect.Maps;
import com.google.common.collect.Sets;
import dev.tidemark.core.Limits;
import dev.tidemark.core.SqlException;
import dev.tidemark.core.SqlState;
import dev.tidemark.core.SqlType;
import dev.tidemark.sql.catalog.Catalog;
import dev.tidemark.sql.catalog.TableDefinition;
import dev.tidemark.sql.catalog.TableKind;
import dev.tidemark.sql.catalog.ViewDefinition;
import dev.tidemark.sql.catalog.ViewFragment;
import dev.tidemark.sql.expression.Expression;
import dev.tidemark.sql.expression.Expression.Column;
import dev.tidemark.sql.expression.Expressions;
import dev.tidemark.sql.plan.Plan;
import dev.tidemark.sql.syntax.FromNode;
import dev.tidemark.sql.value.WorkMeter;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * Allocates the column ids of one statement and bounds the work of planning it. Views, WITH queries and substitution can
 * make a plan exponentially larger than its text, so everything that copies is charged here. One thread uses it.
 */
public final class PlanningContext {
    private final WorkMeter meter = new WorkMeter();
    private int nextColumnId;
    private long stepCount;
    private int nestingDepth;
    private boolean breaksTiesByKey;

    /** The catalog that defines the view fragments among the scans. */
    private Catalog viewCatalog = Catalog.INITIAL;

    private UnaryOperator<Plan> viewRewriter = UnaryOperator.identity();

    /** The calls that may have side effects, by identity. A stored definition has none. */
    private final Set<FromNode.TableFunction> directCalls = Sets.newIdentityHashSet();

    /** The domains of the {@link Decorrelator} and their copies, by the id of their first column. */
    private final Map<Integer, Domain> domains = new HashMap<>();

    /**
     * The distinct values of the outer columns that a subquery reads.
     *
     * @param joinedId the column by which the outer rows are joined with the subquery's results
     * @param copies by the id of an outer column, its copy in the input of the domain
     */
    public record Domain(int joinedId, Map<Integer, Column> copies) {}

    void addDomain(Column firstColumn, Map<Integer, Column> copies) {
        // The domain of a domain has the same columns as its copy of that one.
        domains.putIfAbsent(firstColumn.index(), new Domain(firstColumn.index(), copies));
    }

    /** {@code rewriter} returns an equivalent of the plan of a materialized view that suits this statement. */
    public void setViewRewriter(UnaryOperator<Plan> rewriter) {
        viewRewriter = rewriter;
    }

    public Plan rewriteView(ViewDefinition view) {
        return view.materialized() ? viewRewriter.apply(view.plan()) : view.plan();
    }

    public boolean hasDomains() {
        return !domains.isEmpty();
    }

    /** Returns null unless {@code firstColumn} is the first column of a domain. */
    public @Nullable Domain findDomain(Column firstColumn) {
        return domains.get(firstColumn.index());
    }

    public Set<FromNode.TableFunction> getDirectCalls() {
        return directCalls;
    }

    /** Makes {@link Repeatability#breakAllTies} use keys instead of all columns, so that an added column changes no choice of rows. */
    public void enableTieBreakingByKey() {
        breaksTiesByKey = true;
    }

    public boolean breaksTiesByKey() {
        return breaksTiesByKey;
    }

    public Catalog getViewCatalog() {
        return viewCatalog;
    }

    void setViewCatalog(Catalog catalog) {
        viewCatalog = catalog;
    }

    /** Returns columns in which no two rows of {@code scan} are equal, or null if it is a view fragment that may repeat rows. */
    @Nullable
    List<Column> findKey(Relation.Scan scan) {
        if (scan.table().kind() != TableKind.VIEW_FRAGMENT) {
            return scan.getColumns(scan.table().primaryKey());
        }
        ViewFragment fragment = viewCatalog.getFragment(scan.table().id());
        return fragment.layout() == null ? null : scan.columns().subList(0, fragment.getGroupWidth());
    }

    public Column createColumn(SqlType type) {
        chargeSteps(1);
        return new Column(nextColumnId++, type);
    }

    public List<Column> createColumns(List<SqlType> types) {
        return types.stream().map(this::createColumn).toList();
    }

    /** Returns new columns of the types of {@code expressions}. */
    public List<Column> createColumnsFor(List<? extends Expression> expressions) {
        return expressions.stream()
                .map(expression -> createColumn(expression.type()))
                .toList();
    }

    public Relation.Scan createScan(TableDefinition table) {
        return new Relation.Scan(table, createColumns(table.getColumnTypes()));
    }

    /** Returns {@code input} with a column for each of {@code expressions}. One that already is an output column is not computed again. */
    public Projection materialize(Relation input, List<? extends Expression> expressions) {
        BitSet outputIds = Relations.getOutputIds(input);
        Map<Expression, Column> computed = new LinkedHashMap<>();
        List<Column> columns = new ArrayList<>();
        for (Expression expression : expressions) {
            columns.add(
                    expression instanceof Column column && outputIds.get(column.index())
                            ? column
                            : computed.computeIfAbsent(expression, _ -> createColumn(expression.type())));
        }
        return new Projection(
                Relations.createExtend(input, List.copyOf(computed.values()), List.copyOf(computed.keySet())), columns);
    }

    /** Returns a copy for evaluation beside {@code original}, in which each column that the tree defines has a new id. */
    public Projection copy(Projection original) {
        assert RelationValidator.validateRepeatability(original.relation());
        return renumberColumns(original);
    }

    /** Returns a replacement for {@code original}, in which each column that the tree defines has a new id. */
    public Projection renumberColumns(Projection original) {
        checkRelation(original.relation());
        Map<Integer, Column> renaming = new HashMap<>();
        addRenaming(original.relation(), renaming);
        renaming.forEach((id, column) -> {
            if (domains.get(id) instanceof Domain domain) {
                chargeSteps(domain.copies().size());
                Map<Integer, Column> copies = Map.copyOf(
                        Maps.transformValues(domain.copies(), copy -> renaming.getOrDefault(copy.index(), copy)));
                domains.put(column.index(), new Domain(domain.joinedId(), copies));
            }
        });
        UnaryOperator<Expression> renamer = expression -> substitute(expression, renaming);
        return new Projection(
                Relations.mapExpressions(original.relation(), renamer),
                Relations.mapColumns(original.columns(), renamer));
    }

    private void addRenaming(Relation relation, Map<Integer, Column> renaming) {
        Relations.getInputs(relation).forEach(input -> addRenaming(input, renaming));
        Relations.getDefinedColumns(relation)
                .forEach(column -> renaming.put(column.index(), createColumn(column.type())));
    }

    public Expression substitute(Expression expression, Map<Integer, ? extends Expression> replacements) {
        return checkExpression(ColumnSets.substituteColumns(expression, replacements));
    }

    /** Charges for the nodes of {@code expression}, counting a shared subtree once per use, and returns it. */
    public Expression checkExpression(Expression expression) {
        visitExpression(expression, 1);
        return expression;
    }

    private void visitExpression(Expression expression, int depth) {
        chargeSteps(1);
        checkDepth(depth);
        for (Expression child : Expressions.getChildren(expression)) {
            visitExpression(child, depth + 1);
        }
    }

    /** Refuses a tree that is too deep or too large, and returns it otherwise. */
    public Relation checkRelation(Relation relation) {
        if (countOperators(relation, 1) > Limits.MAX_OPERATOR_COUNT) {
            throw createError("has more than " + Limits.MAX_OPERATOR_COUNT + " operators");
        }
        return relation;
    }

    private int countOperators(Relation relation, int depth) {
        chargeSteps(1 + Relations.getDefinedColumns(relation).size());
        checkDepth(depth);
        int count = 1;
        for (Relation input : Relations.getInputs(relation)) {
            count += countOperators(input, depth + 1);
        }
        return count;
    }

    /** Runs one level of a recursion whose depth the statement's text does not bound. */
    public <T> T runNested(Supplier<T> action) {
        chargeSteps(1);
        checkDepth(++nestingDepth);
        T result = action.get();
        nestingDepth--;
        return result;
    }

    public void chargeSteps(long count) {
        meter.addSteps(count);
        stepCount += count;
        if (stepCount > Limits.MAX_PLANNING_STEPS) {
            throw createError("takes more than " + Limits.MAX_PLANNING_STEPS + " steps to plan");
        }
    }

    private static void checkDepth(int depth) {
        if (depth > Limits.MAX_PLAN_DEPTH) {
            throw createError("is nested more than " + Limits.MAX_PLAN_DEPTH + " levels deep");
        }
    }

    private static SqlException createError(String problem) {
        return new SqlException(
                SqlState.STATEMENT_TOO_COMPLEX,
                "statement is too complex: with its views and subqueries expanded, it " + problem);
    }
}
