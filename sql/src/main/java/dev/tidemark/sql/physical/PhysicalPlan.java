package dev.tidemark.sql.physical;

import dev.tidemark.core.Row;
import dev.tidemark.sql.catalog.TableDefinition;
import dev.tidemark.sql.expression.Expression;
import dev.tidemark.sql.function.KeyConflicts;
import dev.tidemark.sql.optimizer.CorrelatedAccess;
import dev.tidemark.sql.optimizer.LateralAccess;
import dev.tidemark.sql.plan.Plan;
import dev.tidemark.sql.plan.SortKey;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** A tree of operators, with every choice made that does not depend on the data. A scan yields whole rows that satisfy its filter, unless it says otherwise. */
public sealed interface PhysicalPlan {
    /** An operator of which each output row extends exactly one row of {@code input}. */
    sealed interface Step extends PhysicalPlan {
        PhysicalPlan input();
    }

    record Values(Plan.Values plan) implements PhysicalPlan {}

    record Input(Plan.Input plan) implements PhysicalPlan {}

    record SystemScan(Plan.SystemScan plan) implements PhysicalPlan {}

    /** Runs {@code input}, which reads no table, without the state that advancing needs. */
    record Constant(PhysicalPlan input) implements PhysicalPlan {}

    record Scan(TableRead read) implements PhysicalPlan {}

    /** An input of a join, loaded through the computed index with {@code keys}. {@code keyRead} treats those as columns. */
    record ComputedLookup(TableRead read, List<Expression> keys, TableRead keyRead) implements PhysicalPlan {}

    /** Yields only {@code columns}, which the replicas select where they can. Otherwise {@code wholeRows} computes the same. */
    record ColumnScan(TableRead read, List<Integer> columns, PhysicalPlan wholeRows) implements PhysicalPlan {}

    /**
     * Yields {@code outputs}, of which the replicas merge equal rows, so that each crosses the network and the joins once.
     *
     * @param summedColumns outputs that are only summed or counted. Rows that differ only in these merge too, and keep their totals.
     */
    record CountedScan(TableRead read, List<Expression> outputs, List<Integer> summedColumns) implements PhysicalPlan {}

    /** The second input of a join, read by paths that depend on the rows of the first. */
    record CorrelatedScan(TableRead read, CorrelatedAccess access) implements PhysicalPlan {}

    /** Yields a superset of the rows that {@code topK} keeps in each of its groups, by the total {@code order}. */
    record TopRowsScan(TableRead read, List<SortKey> order, Plan.TopK topK) implements PhysicalPlan {}

    /** Yields {@code projection} for a superset of the rows that {@code topK} keeps, where the replicas can rank them. Otherwise {@code allRows} yields all. */
    record RankedScan(
            TableRead read, List<Expression> projection, List<SortKey> order, Plan.TopK topK, PhysicalPlan allRows)
            implements PhysicalPlan {}

    /** Runs {@code steps} over a growing prefix of the rows of {@code scan}, until it yields the rows that {@code topK} keeps. */
    record OrderedSteps(PhysicalPlan steps, OrderedScan scan, Plan.TopK topK) implements PhysicalPlan {}

    /**
     * The scan below the {@link Step}s and aggregates of an {@link OrderedSteps}.
     *
     * @param aggregate present if the scan yields its groups, which the replicas accumulate. It reads the columns of the table.
     */
    record OrderedScan(TableRead read, List<SortKey> order, Plan.@Nullable Aggregate aggregate)
            implements PhysicalPlan {}

    /** Pairs each row of {@code left} with a superset of the whole rows that {@code topK} keeps of its matches, by the total {@code order}. */
    record LateralTopRows(PhysicalPlan left, LateralAccess access, List<SortKey> order, Plan.TopK topK)
            implements PhysicalPlan {}

    /** The output of a view fragment, loaded by {@code keyColumns}: from the additive rows of {@code inputs} if present, and else from its stored rows. */
    record ViewRead(
            Plan.ViewScan scan,
            List<Integer> keyColumns,
            @Nullable PhysicalPlan inputs) implements PhysicalPlan {}

    /**
     * Yields a superset of the rows that {@code topK} keeps of its input, which {@code scan} drives, from a range of that view's
     * stored {@code copy}. Otherwise {@code allRows} yields all.
     *
     * @param key the first column of {@code copy}, in the direction of {@code topK}
     */
    record ViewPage(Plan.TopK topK, Plan.ViewScan scan, TableDefinition.Index copy, SortKey key, PhysicalPlan allRows)
            implements PhysicalPlan {}

    record Filter(PhysicalPlan input, Expression predicate, int width) implements Step {}

    record Project(PhysicalPlan input, List<Expression> expressions, int inputWidth) implements Step {}

    /** {@code consumer} is the plan that reads it, and may need only some of its columns. */
    record FlatMap(PhysicalPlan input, Plan.FlatMap plan, Plan consumer) implements Step {}

    /**
     * An inner, left, semi or anti join, whose {@code input} is the left one.
     *
     * @param leftLookup plans the left input for look-ups by join key, which only a join that advances needs
     * @param correlatedRight the right input, for loading at least the rows that can match some left rows
     * @param opensRightEarly whether the right input is small and independent of the left, so both reads start together
     * @param rightConstant whether the right input never changes, so that left rows need not be kept
     */
    record Join(
            PhysicalPlan input,
            Plan.Join plan,
            Supplier<JoinSide> leftLookup,
            JoinSide right,
            @Nullable PhysicalPlan correlatedRight,
            boolean opensRightEarly,
            boolean rightConstant)
            implements Step {}

    /**
     * One input of a join, planned for loading by some of the join's keys.
     *
     * @param keyPositions the positions among the join's keys of its key columns; empty if it can only load all rows
     * @param indexed whether a look-up costs only what it returns, so that look-ups can replace state
     * @param resumable whether its changes can be computed without loading it
     * @param streaming whether loading all rows yields the first without computing the others
     */
    record JoinSide(
            PhysicalPlan plan, List<Integer> keyPositions, boolean indexed, boolean resumable, boolean streaming) {}

    record Union(List<PhysicalPlan> inputs) implements PhysicalPlan {}

    /** If {@code order} is present, the numbers ascend in it even for rows that arrive later. */
    record Ordinal(
            PhysicalPlan input, Plan.Ordinal plan, @Nullable List<SortKey> order) implements PhysicalPlan {}

    /** Keeps the rows that {@link KeyConflicts#SKIP_FUNCTION} returns for the rows of {@code input} in {@code order}, and for {@code keys}. */
    record SkipConflicts(PhysicalPlan input, List<SortKey> order, Row keys, int width) implements PhysicalPlan {}

    record Sort(PhysicalPlan input, List<SortKey> order) implements PhysicalPlan {}

    /**
     * Keeps the rows of {@code plan}, by the total {@code order}.
     *
     * @param errorRankWidth the number of leading keys of {@code order} that an error row has too, and by which it is ranked
     */
    record TopK(PhysicalPlan input, Plan.TopK plan, List<SortKey> order, int errorRankWidth) implements PhysicalPlan {}

    /** An aggregate that the gateway computes. */
    record Aggregate(PhysicalPlan input, Plan.Aggregate plan, Parallelism parallelism) implements PhysicalPlan {}

    /** The executions in which several threads may evaluate the input of an {@link Aggregate}. */
    enum Parallelism {
        NONE,
        QUERIES,
        QUERIES_AND_WRITES
    }

    /** An aggregate whose partial results the replicas compute. {@code plan} reads the columns of the table. */
    record ScanAggregate(TableRead read, Plan.Aggregate plan) implements PhysicalPlan {}

    /** An aggregate or a top-k, {@code stateful}, which can also advance without state by looking up the groups that have changed. */
    record ResumableGroups(PhysicalPlan stateful, Supplier<GroupLookup> lookup) implements PhysicalPlan {}

    /**
     * What an aggregate or a top-k needs to advance without state.
     *
     * @param keyedInput the same rows as {@code input}, by the keys of the stateful operator. It is absent unless it is linear.
     * @param keyColumns the columns of {@code input} that are the key columns of {@code groups}; empty if it has none
     */
    record GroupLookup(
            PhysicalPlan input, @Nullable PhysicalPlan keyedInput, PhysicalPlan groups, List<Integer> keyColumns) {}
}
