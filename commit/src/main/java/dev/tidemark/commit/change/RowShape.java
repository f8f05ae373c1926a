package dev.tidemark.commit.change;

import dev.tidemark.sql.catalog.TableDefinition;
import dev.tidemark.sql.catalog.TableKind;
import dev.tidemark.sql.expression.Entropy;
import dev.tidemark.sql.expression.Expression;
import dev.tidemark.sql.expression.Expressions;
import dev.tidemark.sql.plan.Plan;
import dev.tidemark.sql.plan.Plans;
import dev.tidemark.sql.plan.StatementPlan;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/** The shape of a write that the sequencer can fold one row at a time, with a {@link RowPlan}. It follows from the plan alone. */
public sealed interface RowShape {
    /** Returns the operators that turn a scanned row into an output row. */
    List<RowLocalWrite.Step> steps();

    /** An UPDATE or DELETE that only filters and projects one scan. */
    record Replacing(List<RowLocalWrite.Step> steps) implements RowShape {}

    /**
     * The same with <em>guards</em>: semi-joins and anti-joins with other tables, which {@code steps} omit.
     *
     * @param guardColumns the columns of the scanned row on which the guards depend
     */
    record Guarded(List<RowLocalWrite.Step> steps, Set<Integer> guardColumns, Set<Integer> guardTableIds)
            implements RowShape {}

    /**
     * An INSERT ... SELECT of one scan into a table with hidden row ids, without RETURNING, unique constraints or random values.
     *
     * @param numberedSteps those that follow {@code steps}, on a row to which the ordinal for its row id is appended
     */
    record Copying(List<RowLocalWrite.Step> steps, List<RowLocalWrite.Step> numberedSteps) implements RowShape {}

    /** Returns the shape of {@code write}, whose target is {@code table}, or null if it has none. */
    static @Nullable RowShape find(StatementPlan.Write write, TableDefinition table, WriteStrategy strategy) {
        if (strategy instanceof WriteStrategy.InPlace inPlace) {
            return new Replacing(inPlace.steps());
        }
        if (!write.order().isEmpty() || !(write.source() instanceof Plan.Project outputs)) {
            return null;
        }
        List<RowLocalWrite.Step> steps = new ArrayList<>();
        Plan input = RowLocalWrite.collectUpperSteps(outputs, steps);
        RowShape shape = outputs.expressions().get(StatementPlan.Write.OLD_ROW) instanceof Expression.Tuple
                ? findGuarded(input, steps, table)
                : write.returningTypes().isEmpty() ? findCopying(input, steps, table) : null;
        return shape == null || Plans.callsSleep(outputs) || Plans.containsNode(outputs, RowShape::drawsRandomValues)
                ? null
                : shape;
    }

    private static @Nullable RowShape findGuarded(Plan plan, List<RowLocalWrite.Step> steps, TableDefinition table) {
        Set<Integer> columns = new TreeSet<>();
        Set<Integer> tableIds = new TreeSet<>();
        Plan input = plan;
        while (input instanceof Plan.Join join
                && (join.kind() == Plan.JoinKind.SEMI || join.kind() == Plan.JoinKind.ANTI)
                && !Plans.containsNode(join.right(), RowShape::readsMoreThanTables)) {
            join.keys().forEach(key -> columns.add(key.leftColumn()));
            if (join.residual() != null) {
                Expressions.collectColumns(join.residual()).stream()
                        .filter(column -> column < join.left().types().size())
                        .forEach(columns::add);
            }
            Plans.visitNodes(join.right(), node -> {
                if (node instanceof Plan.Scan scan) {
                    tableIds.add(scan.tableId());
                }
            });
            input = join.left();
        }
        if (!(input instanceof Plan.Scan scan)
                || scan.tableId() != table.id()
                || tableIds.isEmpty()
                || tableIds.contains(table.id())) {
            return null;
        }
        RowLocalWrite.collectSteps(scan, steps);
        return new Guarded(List.copyOf(steps), columns, tableIds);
    }

    private static @Nullable RowShape findCopying(
            Plan plan, List<RowLocalWrite.Step> numberedSteps, TableDefinition table) {
        List<RowLocalWrite.Step> steps = new ArrayList<>();
        return plan instanceof Plan.Ordinal ordinal
                        && ordinal.sequenceId() == null
                        && table.kind() == TableKind.BASE
                        && !WriteExpansion.hasChosenKeys(table)
                        && table.columns().get(table.primaryKey().getFirst()).sequenceId() == null
                        && table.uniqueConstraints().isEmpty()
                        && RowLocalWrite.collectSteps(ordinal.input(), steps) != null
                ? new Copying(List.copyOf(steps), List.copyOf(numberedSteps))
                : null;
    }

    private static boolean readsMoreThanTables(Plan node) {
        return node instanceof Plan.ViewScan
                || node instanceof Plan.SystemScan
                || node instanceof Plan.Input
                || node instanceof Plan.Ordinal;
    }

    /** A random value depends on the ordinal or on the identity of its row. */
    private static boolean drawsRandomValues(Plan node) {
        return Plans.listOwnExpressions(node).stream()
                .anyMatch(expression -> Expressions.containsNode(expression, child -> Entropy.match(child) != null));
    }
}
