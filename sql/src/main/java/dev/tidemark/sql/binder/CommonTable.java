package dev.tidemark.sql.binder;

import dev.tidemark.core.SqlException;
import dev.tidemark.core.SqlState;
import dev.tidemark.sql.logical.Projection;
import dev.tidemark.sql.logical.Relation;
import dev.tidemark.sql.logical.Relations;
import dev.tidemark.sql.logical.Repeatability;
import dev.tidemark.sql.syntax.FromNode;
import dev.tidemark.sql.syntax.QueryNode;
import org.jspecify.annotations.Nullable;

/** A WITH query. It is bound once, and each reference gets a copy that is optimized for that use. */
final class CommonTable {
    private final BindContext context;
    private final QueryNode.CommonTable node;
    private final Scope definitionScope;
    private FromBinder.@Nullable Source definition;
    private int referenceCount;
    private boolean isShared;

    CommonTable(BindContext context, QueryNode.CommonTable node, Scope definitionScope) {
        this.context = context;
        this.node = node;
        this.definitionScope = definitionScope;
    }

    String getName() {
        return node.name();
    }

    FromBinder.Source bindDefinition() {
        if (definition == null) {
            BoundQuery query = new QueryBinder(context).bindQuery(node.query(), definitionScope);
            context.getVolatileCalls().cacheCalls(query);
            FromBinder binder = new FromBinder(context, definitionScope);
            FromBinder.Source source = binder.createSource(null, query);
            definition = binder.applyAlias(
                    isShared
                            ? new FromBinder.Source(
                                    Repeatability.makeRepeatable(context.getPlanning(), source.relation()),
                                    source.fields())
                            : source,
                    new FromNode.Alias(node.name(), node.columnNames()));
        }
        return definition;
    }

    FromBinder.Source bindReference() {
        if (node.query().body() instanceof QueryNode.Write write && !write.returnsRows()) {
            throw new SqlException(
                    SqlState.FEATURE_NOT_SUPPORTED,
                    "WITH query \"" + node.name() + "\" does not have a RETURNING clause");
        }
        FromBinder.Source source = bindDefinition();
        if (++referenceCount == 1) {
            return source;
        }

        // If the copies could differ, the statement is bound again.
        Projection copy = context.getPlanning()
                .renumberColumns(new Projection(
                        source.relation(),
                        source.fields().stream().map(Scope.Field::column).toList()));
        return new FromBinder.Source(
                copy.relation(),
                Scope.addOrigins(
                        FromBinder.createFields(
                                node.name(),
                                source.fields().stream().map(Scope.Field::name).toList(),
                                copy.columns()),
                        index -> source.fields().get(index).origin()));
    }

    /** Returns whether the references could see different rows of a LIMIT, or different row numbers. That is known only after all of them are bound. */
    boolean hasDivergentReferences() {
        return referenceCount > 1
                && Relations.containsNode(
                        bindDefinition().relation(),
                        operator -> operator instanceof Relation.TopK || operator instanceof Relation.Ordinal);
    }

    /** Prepares for binding the references again, this time to a repeatable definition if there are several. */
    void restart() {
        isShared = referenceCount > 1;
        referenceCount = 0;
        definition = null;
    }
}
