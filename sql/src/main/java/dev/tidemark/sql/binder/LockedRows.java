package dev.tidemark.sql.binder;

import dev.tidemark.core.SqlException;
import dev.tidemark.core.SqlType;
import dev.tidemark.sql.expression.Expression;
import dev.tidemark.sql.logical.Relation;
import dev.tidemark.sql.logical.Relations;
import dev.tidemark.sql.plan.Plan;
import dev.tidemark.sql.syntax.LockingClause;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The rows that the locking clauses of one query cover.
 *
 * @param targets the scans whose rows are locked
 * @param relation the query's rows, without those that it has skipped. It is a {@link Relation.TopK} if {@code isLimited}.
 * @param isLimited whether the query has a LIMIT or an OFFSET
 * @param parameterIndex the first of the statement's {@link #PARAMETER_COUNT} hidden parameters for these clauses
 */
public record LockedRows(List<Target> targets, Relation relation, boolean isLimited, int parameterIndex) {
    /** The lock ids of the skipped rows, and the number of candidate rows to read. */
    public static final int PARAMETER_COUNT = 2;

    /** How the rows of {@code scan} are locked. */
    public record Target(Relation.Scan scan, LockingClause.Mode mode, LockingClause.WaitPolicy waitPolicy) {
        public List<Expression.Column> getKeyColumns() {
            return scan.getColumns(scan.table().primaryKey());
        }
    }

    /** Returns the hidden parameter that holds the number of candidate rows to read. */
    public Expression getCandidateCount() {
        return new Expression.Parameter(parameterIndex + 1, SqlType.INT8);
    }

    /** Returns the operator of {@code statement} that has the rows of these clauses, which are in a correlated subquery. */
    public Relation findDecorrelatedRows(Relation statement) {
        Relation rows = findRowsWithKeys(statement);
        if (rows == null) {
            throw SqlException.createUnsupported(
                    "a locking clause in a correlated subquery whose rows are aggregated, tested by NOT EXISTS or may be several values");
        }
        return rows;
    }

    /** Returns whether {@code rows} has the primary key of every target. */
    public boolean hasKeys(Relation rows) {
        BitSet outputIds = Relations.getOutputIds(rows);
        return targets.stream()
                .flatMap(target -> target.getKeyColumns().stream())
                .allMatch(column -> outputIds.get(column.index()));
    }

    private @Nullable Relation findRowsWithKeys(Relation rows) {
        return switch (rows) {
            // Below these, the rows of a subquery may not be restricted to those of the outer query yet.
            case Relation.Aggregate _, Relation.Union _ -> null;
            case Relation.Join join when join.kind() == Plan.JoinKind.ANTI -> findRowsWithKeys(join.left());
            case Relation.Join join
            when join.kind() == Plan.JoinKind.SEMI && hasKeys(join.right()) ->
                new Relation.Join(Plan.JoinKind.INNER, join.left(), join.right(), join.conditions());
            case Relation.Join _, Relation.Filter _, Relation.TopK _ when hasKeys(rows) -> rows;
            default ->
                Relations.getInputs(rows).stream()
                        .map(this::findRowsWithKeys)
                        .filter(Objects::nonNull)
                        .findFirst()
                        .orElse(null);
        };
    }
}
