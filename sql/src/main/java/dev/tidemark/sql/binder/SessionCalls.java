package dev.tidemark.sql.binder;

import dev.tidemark.core.Row;
import dev.tidemark.core.SqlException;
import dev.tidemark.sql.catalog.Catalog;
import dev.tidemark.sql.catalog.Privilege;
import dev.tidemark.sql.catalog.SequenceDefinition;
import dev.tidemark.sql.catalog.Sequences;
import dev.tidemark.sql.expression.Expression;
import dev.tidemark.sql.expression.Expressions;
import dev.tidemark.sql.function.SequenceFunctions;
import dev.tidemark.sql.function.SessionFunctions;
import dev.tidemark.sql.logical.Relations;
import dev.tidemark.sql.plan.AggregateCall;
import dev.tidemark.sql.syntax.QueryNode;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Keeps the calls of {@link SessionFunctions} out of the plan of one statement. */
public final class SessionCalls {
    private boolean isEnabled;
    private int callCount;

    /** The body of the query whose rows the current INSERT writes. */
    private QueryNode.@Nullable Body insertedBody;

    /** A query whose rows are the input of {@code outputs}. */
    public record Split(BoundQuery query, @Nullable List<Expression> outputs) {}

    /** Accepts such calls, which {@link #splitQuery} or {@link #expandSequenceCalls} must then take out. */
    public void enable() {
        isEnabled = true;
    }

    void noteCall(Expression call) {
        if (SessionFunctions.isCall(call)) {
            callCount++;
            if (!isEnabled) {
                throw createMisplacedError();
            }
        }
    }

    /** Returns {@code query} without outputs of its own if it has no such call. Each call must be in its outputs, once, and nowhere else. */
    public Split splitQuery(BoundQuery query) {
        isEnabled = false;
        if (callCount == 0) {
            return new Split(query, null);
        }
        List<Expression> calls = new ArrayList<>();
        query.outputs()
                .forEach(output -> Expressions.visitNodes(output, node -> {
                    if (SessionFunctions.isCall(node)) {
                        calls.add(node);
                    }
                }));
        if (calls.size() != callCount) {
            throw createMisplacedError();
        }
        checkOnlyOutputsCall(query);
        List<Expression> inputs = new ArrayList<>();
        List<Expression> outputs = query.outputs().stream()
                .map(output -> Expressions.rewrite(output, node -> {
                    if (!(node instanceof Expression.Column)) {
                        return node;
                    }
                    inputs.add(node);
                    return new Expression.Column(inputs.size() - 1, node.type());
                }))
                .toList();
        return new Split(new BoundQuery(query.relation(), List.of(), inputs, query.order(), List.of()), outputs);
    }

    /** Returns the result of {@code binding}, which binds {@code source} of an INSERT. Only its outputs still have calls. */
    BoundQuery bindInsertedQuery(QueryNode source, Supplier<BoundQuery> binding) {
        QueryNode.Body outerBody = insertedBody;
        insertedBody = source.body();
        BoundQuery query = binding.get();
        insertedBody = outerBody;
        if (callCount != 0) {
            checkOnlyOutputsCall(query);
        }
        return query;
    }

    /** Returns whether {@code select} may {@linkplain #expandSequenceCalls expand} the calls in its outputs itself. */
    boolean mayExpandCalls(QueryNode.Select select) {
        return callCount != 0 && select == insertedBody;
    }

    private static void checkOnlyOutputsCall(BoundQuery query) {
        if (hasCall(AggregateCall.getSortKeys(query.order()))
                || Relations.containsNode(query.relation(), node -> hasCall(Relations.listOwnExpressions(node)))) {
            throw createMisplacedError();
        }
    }

    /** Returns {@code value}, which the statement has bound and writes, with a column of {@code deferred} for each call of {@code nextval}. */
    Expression expandSequenceCalls(Expression value, BindContext context, DeferredColumns deferred) {
        if (callCount == 0) {
            return value;
        }
        List<Row> relations = listSequences(value);
        callCount -= relations.size();
        relations.forEach(relation -> context.requirePrivilege((int) relation.getLong(0), Privilege.USAGE));
        return expandStoredCalls(value, context.getCatalog(), deferred);
    }

    /** As {@link #expandSequenceCalls}, for a default. */
    static Expression expandStoredCalls(Expression value, Catalog catalog, DeferredColumns deferred) {
        return Expressions.rewrite(
                value,
                node -> SequenceFunctions.findSequence(node) instanceof Row relation
                        ? deferred.addSequenceValue(Sequences.getSequence(catalog, relation))
                        : node);
    }

    /** Accepts the calls of {@code nextval} in the default {@code value}, and returns their number. */
    int acceptStoredCalls(Expression value, Catalog catalog) {
        List<SequenceDefinition> sequences = listSequences(value).stream()
                .map(relation -> Sequences.getSequence(catalog, relation))
                .toList();
        callCount -= sequences.size();
        checkNoCallRemains();
        return sequences.size();
    }

    /** Returns the result of {@code binding}, which must expand each of its calls. A write in WITH is bound within another statement. */
    <T> T bindWrite(Supplier<T> binding) {
        boolean wasEnabled = isEnabled;
        int outerCount = callCount;
        isEnabled = true;
        callCount = 0;
        T bound = binding.get();
        checkNoCallRemains();
        isEnabled = wasEnabled;
        callCount = outerCount;
        return bound;
    }

    private void checkNoCallRemains() {
        isEnabled = false;
        if (callCount != 0) {
            throw createMisplacedError();
        }
    }

    private static List<Row> listSequences(Expression value) {
        List<Row> relations = new ArrayList<>();
        Expressions.visitNodes(value, node -> {
            if (SequenceFunctions.findSequence(node) instanceof Row relation) {
                relations.add(relation);
            }
        });
        return relations;
    }

    private static boolean hasCall(List<Expression> expressions) {
        return expressions.stream()
                .anyMatch(expression -> Expressions.containsNode(expression, SessionFunctions::isCall));
    }

    private static SqlException createMisplacedError() {
        return SqlException.createUnsupported("a function with an effect on sessions or sequences in this position")
                .getError()
                .withHint(
                        "Call it in the select list of the outermost SELECT. With the name of its sequence as a literal, nextval can also compute a default or a written value.")
                .toException();
    }
}
