package dev.tidemark.sql.ddl;

import dev.tidemark.core.SqlError;
import dev.tidemark.sql.catalog.Catalog;
import dev.tidemark.sql.expression.StatementContext;
import dev.tidemark.sql.plan.Plan;
import dev.tidemark.sql.plan.StatementPlan;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** One change to the catalog, as a pure function. */
@FunctionalInterface
public interface DdlStep {
    /** Throws {@link SqlException} if the change is invalid for {@code catalog}. */
    Result apply(Catalog catalog, StatementContext context);

    /**
     * The outcome of a step.
     *
     * @param catalog the next version, or null if nothing changes, in which case the remaining steps are skipped
     * @param writes are planned against the new catalog and commit with it. If the command tag is {@code SELECT}, their row count is reported.
     * @param undo the step to commit if the next one fails. An earlier step without one has nothing to commit.
     * @param writeCatalog the catalog before the step, if {@code writes} are planned against that instead
     * @param violationCounts queries of one number each. If there are any, and all return 0 under the catalog before the step, {@code writes}
     *     have no effect for as long as that catalog lasts, because it makes every other write keep those numbers at 0.
     */
    record Result(
            @Nullable Catalog catalog,
            List<StatementPlan.Write> writes,
            List<SqlError> notices,
            @Nullable DdlStep undo,
            @Nullable Catalog writeCatalog,
            List<ViolationCount> violationCounts) {
        public Result(
                @Nullable Catalog catalog,
                List<StatementPlan.Write> writes,
                List<SqlError> notices,
                @Nullable DdlStep undo) {
            this(catalog, writes, notices, undo, null, List.of());
        }

        Result withWriteCatalog(Catalog original) {
            return new Result(catalog, writes, notices, undo, original, violationCounts);
        }

        Result withViolationCounts(List<ViolationCount> queries) {
            return new Result(catalog, writes, notices, undo, writeCatalog, queries);
        }
    }

    /** Unless {@code constraintId} is 0, the result of {@code query} also stays 0 under each later catalog for which the step has an equal count. */
    record ViolationCount(Plan query, int constraintId) {}

    /** The catalog lacks the table that a second step fills, because of concurrent DDL. The statement must start over. */
    final class MissingPendingTableException extends RuntimeException {
        MissingPendingTableException() {
            super("the pending table is missing after a concurrent change of the catalog", null, false, false);
        }
    }
}
