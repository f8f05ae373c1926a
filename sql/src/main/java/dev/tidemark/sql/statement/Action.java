package dev.tidemark.sql.statement;

import dev.tidemark.sql.catalog.Catalog;
import dev.tidemark.sql.catalog.ResultColumn;
import dev.tidemark.sql.copy.CopyOptions;
import dev.tidemark.sql.ddl.DdlPlan;
import dev.tidemark.sql.expression.Expression;
import dev.tidemark.sql.plan.Plan;
import dev.tidemark.sql.plan.StatementPlan;
import dev.tidemark.sql.syntax.SessionCommand;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** What a session does to execute a statement. Expressions outside a plan read no columns. */
public sealed interface Action {
    /**
     * A query.
     *
     * @param asOf the bigint timestamp of {@code AS OF}
     * @param settingChanges the {@code set_config} calls, which the session applies when it runs the query
     * @param sessionOutputs present if the result calls {@code SessionFunctions}: its columns, over a row of {@code plan}
     */
    record Query(
            StatementPlan.Query plan,
            @Nullable Expression asOf,
            List<SettingChange> settingChanges,
            @Nullable List<Expression> sessionOutputs)
            implements Action {}

    /** INSERT, UPDATE, DELETE or TRUNCATE of one table. The rows of {@code pastSource} are the plan's {@code Input}. */
    record Write(StatementPlan.Write plan, @Nullable PastSource pastSource) implements Action {
        public Write(StatementPlan.Write plan) {
            this(plan, null);
        }
    }

    /** The query of {@code INSERT ... AS OF}, with the {@link PlannedStatement#namedColumns} of that query alone. */
    record PastSource(StatementPlan.Query plan, Expression asOf, Map<Integer, Set<Integer>> namedColumns) {}

    /** TRUNCATE: one DELETE per table, all in one transaction. */
    record Truncate(List<StatementPlan.Write> plans) implements Action {}

    /**
     * COPY FROM STDIN. The plan's {@code Input} has the types of {@code columns}, modifiers included. Those of enums have their labels here.
     */
    record CopyIn(StatementPlan.Write plan, String tableName, List<ResultColumn> columns, CopyOptions options)
            implements Action {}

    /** COPY TO STDOUT. */
    record CopyOut(StatementPlan.Query plan, List<ResultColumn> columns, CopyOptions options) implements Action {}

    /** EXPLAIN of a {@link Query} or {@link Write}. The result is {@code lines}, followed by the statistics of a run if {@code analyze}. */
    record Explain(Action action, List<String> lines, boolean analyze, boolean timing) implements Action {}

    /**
     * SUBSCRIBE. The result columns are {@code timestamp bigint}, {@code progress boolean} and {@code diff bigint}, followed by those of {@code plan}.
     *
     * @param catalog the catalog that {@code plan} is bound to
     * @param snapshot whether the rows at the starting timestamp are sent before the changes
     * @param progress whether rows that only report progress are sent
     * @param asOf the bigint starting timestamp
     * @param upTo the bigint timestamp after which the subscription ends
     * @param usedColumns the positions of the named columns by relation id, without those that only a star of the result stands for
     */
    record Subscribe(
            Plan plan,
            Catalog catalog,
            boolean snapshot,
            boolean progress,
            @Nullable Expression asOf,
            @Nullable Expression upTo,
            boolean dependsOnColumnLists,
            Map<Integer, Set<Integer>> usedColumns,
            @Nullable String slotName)
            implements Action {}

    record Ddl(DdlPlan plan) implements Action {}

    /** Opens a cursor over the rows of {@code plan}. It is {@code held} if it stays open after its transaction commits. */
    record Declare(String name, boolean held, StatementPlan.Query plan, List<ResultColumn> columns) implements Action {}

    record Session(SessionCommand command) implements Action {}

    /** The text, text and boolean arguments of one {@code set_config} call. */
    record SettingChange(int columnIndex, Expression name, Expression value, Expression local) {}
}
