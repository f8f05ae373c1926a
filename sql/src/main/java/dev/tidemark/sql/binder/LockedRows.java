package dev.tidemark.sql.binder;

import dev.tidemark.core.SqlException;
import dev.tidemark.core.SqlState;
import dev.tidemark.sql.catalog.TableKind;
import dev.tidemark.sql.expression.Expression.Column;
import dev.tidemark.sql.logical.ColumnSets;
import dev.tidemark.sql.logical.PlanImporter;
import dev.tidemark.sql.logical.Relation;
import dev.tidemark.sql.logical.Relations;
import dev.tidemark.sql.logical.Repeatability;
import dev.tidemark.sql.plan.Plan;
import dev.tidemark.sql.syntax.QueryNode;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The rows of one table that a query with a locking clause returns.
 *
 * @param relation the query's rows, which have the columns of {@code scan}. It is null if they cannot be traced to the table's
 *     rows, as in a correlated subquery or after an aggregate, so that the clause covers the whole table.
 */
public record LockedRows(Relation.Scan scan, @Nullable Relation relation) {
    /**
     * Notes in {@code context} what the locking clauses of {@code node} cover, and returns the query to run.
     *
     * @param from the FROM clause, if the body of {@code node} is a SELECT
     */
    static BoundQuery bindLocking(
            BindContext context, QueryNode node, BoundQuery query, FromBinder.@Nullable Source from) {
        FromBinder.Source source = from != null ? from : new FromBinder.Source(query.relation(), List.of());
        List<String> relationNames = Objects.requireNonNull(node.lockedNames());
        for (String name : relationNames) {
            if (from != null && source.fields().stream().noneMatch(field -> name.equals(field.relationName()))) {
                throw new SqlException(
                        SqlState.UNDEFINED_TABLE,
                        "relation \"" + name + "\" in FOR UPDATE clause not found in FROM clause");
            }
        }
        BitSet excludedIds = ColumnSets.collectIds(source.fields().stream()
                .filter(field -> !relationNames.isEmpty()
                        && field.relationName() != null
                        && !relationNames.contains(field.relationName()))
                .map(Scope.Field::column)
                .toList());
        Relation relation = breakTiesByKey(query.relation());
        BitSet outputIds = Relations.isCorrelated(relation) ? new BitSet() : Relations.getOutputIds(relation);
        context.noteLockedRows(
                node,
                listScans(source.relation()).stream()
                        .filter(scan -> !ColumnSets.collectIds(scan.columns()).intersects(excludedIds))
                        .flatMap(scan -> replaceViewFragment(context, scan))
                        .map(scan -> new LockedRows(scan, hasColumns(scan, outputIds) ? relation : null))
                        .toList());
        return new BoundQuery(relation, query.names(), query.outputs(), query.order(), query.origins());
    }

    /** The stored rows of a materialized view cannot be traced to those of its inputs, so new scans of the input tables stand for them. */
    private static Stream<Relation.Scan> replaceViewFragment(BindContext context, Relation.Scan scan) {
        if (scan.table().kind() != TableKind.VIEW_FRAGMENT) {
            return Stream.of(scan);
        }
        Plan rows = context.getCatalog().getFragment(scan.table().id()).rows();
        Relation inputs = new PlanImporter(context.getPlanning(), context.getCatalog())
                .importPlan(rows)
                .relation();
        return listScans(inputs).stream().flatMap(input -> replaceViewFragment(context, input));
    }

    /** The locked rows are found by a plan of their own, whose LIMIT must keep the same rows as that of the statement. */
    private static Relation breakTiesByKey(Relation relation) {
        Relation mapped = Relations.mapInputs(relation, LockedRows::breakTiesByKey);
        if (!(mapped instanceof Relation.TopK topK)) {
            return mapped;
        }
        BitSet inputIds = Relations.getOutputIds(topK.input());
        List<Column> keys = listScans(topK.input()).stream()
                .filter(scan -> hasColumns(scan, inputIds))
                .flatMap(scan -> scan.getColumns(scan.table().primaryKey()).stream())
                .toList();
        return new Relation.TopK(
                topK.input(),
                topK.groupColumns(),
                Repeatability.breakTies(topK.order(), keys),
                topK.limit(),
                topK.offset());
    }

    /** Returns the scans of {@code relation}, except those that it only tests for a match. */
    private static List<Relation.Scan> listScans(Relation relation) {
        if (relation instanceof Relation.Scan scan) {
            return List.of(scan);
        }
        if (relation instanceof Relation.Join join
                && (join.kind() == Plan.JoinKind.SEMI || join.kind() == Plan.JoinKind.ANTI)) {
            return listScans(join.left());
        }
        List<Relation.Scan> scans = new ArrayList<>();
        Relations.getInputs(relation).forEach(input -> scans.addAll(listScans(input)));
        return scans;
    }

    private static boolean hasColumns(Relation.Scan scan, BitSet ids) {
        return scan.columns().stream().allMatch(column -> ids.get(column.index()));
    }
}
