package dev.tidemark.sql.binder;

import dev.tidemark.core.SqlType;
import dev.tidemark.sql.expression.Entropy;
import dev.tidemark.sql.expression.Expression;
import dev.tidemark.sql.expression.Expression.Column;
import dev.tidemark.sql.expression.Expression.Constant;
import dev.tidemark.sql.expression.Expressions;
import dev.tidemark.sql.expression.Intrinsics;
import dev.tidemark.sql.logical.Relation;
import dev.tidemark.sql.logical.Relations;
import java.util.BitSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;

/**
 * Decides for which rows the volatile calls of one statement have separate values. A call starts with the identity of the rows of its own
 * query level. As in PostgreSQL, a subquery that reads an outer row is evaluated again for each such row, so its calls get that row's identity too.
 * The calls of a WITH query, or of a subquery in an expression, keep their values until a column that this query itself reads changes.
 */
final class VolatileCalls {
    private static final String ASCENDING_FUNCTION_PREFIX = "uuidv7(";
    private static final Expression NO_ROW_NUMBER = new Constant(0L, SqlType.INT8);

    /** For each call site in a query that keeps its values, the outer columns that this query reads. */
    private final Map<Integer, BitSet> cachedQueryIdsByCallSite = new HashMap<>();

    private final Expression statementStart;
    private int callSiteCount;

    VolatileCalls(Expression statementStart) {
        this.statementStart = statementStart;
    }

    int allocateCallSite() {
        return callSiteCount++;
    }

    boolean isEmpty() {
        return callSiteCount == 0;
    }

    /** Makes each unseeded call in {@code expression} a function of the row of {@code clause}. The values of {@code uuidv7()} ascend with the statements and their rows. */
    Expression seedCalls(Expression expression, Clause clause) {
        return Expressions.rewrite(
                expression,
                node -> node instanceof Expression.Call call && call.arguments().contains(Entropy.UNSEEDED)
                        ? Expressions.mapChildren(
                                call,
                                argument -> argument.equals(Entropy.UNSEEDED)
                                        ? createEntropy(call, clause).toExpression()
                                        : selectTimeArgument(call, argument))
                        : node);
    }

    /** Stored defaults pass {@code now()} to {@code uuidv7()} too, so the time is replaced here and not in its signature. */
    private Expression selectTimeArgument(Expression.Call call, Expression argument) {
        return call.function().startsWith(ASCENDING_FUNCTION_PREFIX) && argument.equals(Intrinsics.NOW)
                ? statementStart
                : argument;
    }

    private Entropy createEntropy(Expression.Call call, Clause clause) {
        if (!call.function().startsWith(ASCENDING_FUNCTION_PREFIX)) {
            return new Entropy(allocateCallSite(), null, clause.createRowIdentity());
        }
        if (clause.rowIdentity() != null) {
            return new Entropy(allocateCallSite(), NO_ROW_NUMBER, clause.rowIdentity());
        }
        List<Column> columns = clause.requireDeferred().addRowNumber();
        return new Entropy(allocateCallSite(), columns.getFirst(), List.of(columns.getLast()));
    }

    /** Gives the calls of one reference to a view their own call sites. */
    Relation renumberCalls(Relation view) {
        Map<Integer, Integer> callSites = new HashMap<>();
        return Relations.mapExpressions(
                view,
                expression -> Entropy.mapAll(
                        expression,
                        entropy -> new Entropy(
                                callSites.computeIfAbsent(entropy.callSite(), _ -> allocateCallSite()),
                                entropy.rowNumber(),
                                entropy.rowIdentity())));
    }

    /** Makes the calls in {@code query} keep their values until an outer column that it reads changes. */
    void cacheCalls(BoundQuery query) {
        if (!isEmpty()) {
            BitSet ids = query.collectOuterIds();
            collectCallSites(query::mapExpressions)
                    .forEach(callSite -> cachedQueryIdsByCallSite.putIfAbsent(callSite, ids));
        }
    }

    /** Returns {@code query}, which reads some of {@code outerIds}, with separate values for each outer row. {@code outerIdentity} is called at most once. */
    BoundQuery repeatCalls(BoundQuery query, BitSet outerIds, Supplier<List<Expression>> outerIdentity) {
        Set<Integer> callSites = collectCallSites(query::mapExpressions);
        callSites.removeIf(callSite ->
                !cachedQueryIdsByCallSite.getOrDefault(callSite, outerIds).intersects(outerIds));
        return callSites.isEmpty()
                ? query
                : query.mapExpressions(createIdentityAppender(callSites, outerIdentity.get()));
    }

    /** Gives the calls in the subqueries of an aggregate's {@code operands} separate values for each input row, if those subqueries read some of {@code inputIds}. */
    void repeatAggregatedCalls(DeferredColumns operands, BitSet inputIds) {
        if (isEmpty()) {
            return;
        }
        Set<Integer> callSites = collectCallSites(operands::rewriteProducers);
        callSites.removeIf(callSite ->
                !cachedQueryIdsByCallSite.getOrDefault(callSite, new BitSet()).intersects(inputIds));
        if (!callSites.isEmpty()) {
            operands.rewriteProducers(createIdentityAppender(callSites, List.of(operands.addRowIdentity())));
        }
    }

    /** Stops caching the calls at {@code callSites}, and returns a mapper that appends {@code identity} to their row identities. */
    private UnaryOperator<Expression> createIdentityAppender(Set<Integer> callSites, List<Expression> identity) {
        cachedQueryIdsByCallSite.keySet().removeAll(callSites);
        return expression -> Entropy.mapAll(
                expression,
                entropy -> callSites.contains(entropy.callSite())
                        ? new Entropy(
                                entropy.callSite(),
                                entropy.rowNumber(),
                                Relations.concat(entropy.rowIdentity(), identity))
                        : entropy);
    }

    private static Set<Integer> collectCallSites(Consumer<UnaryOperator<Expression>> traversal) {
        Set<Integer> callSites = new HashSet<>();
        traversal.accept(expression -> Entropy.mapAll(expression, entropy -> {
            callSites.add(entropy.callSite());
            return entropy;
        }));
        return callSites;
    }
}
