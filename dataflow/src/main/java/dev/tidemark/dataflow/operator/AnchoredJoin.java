package dev.tidemark.dataflow.operator;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import com.google.common.collect.ImmutableSet;
import com.google.common.collect.Iterables;
import com.google.common.primitives.Ints;
import dev.tidemark.core.Bytes;
import dev.tidemark.core.Row;
import dev.tidemark.core.SqlType;
import dev.tidemark.core.Update;
import dev.tidemark.core.Values;
import dev.tidemark.core.WorkBudget;
import dev.tidemark.dataflow.source.KeyCondition;
import dev.tidemark.dataflow.source.PackedRows;
import dev.tidemark.dataflow.source.ReadSpec;
import dev.tidemark.sql.catalog.Catalog;
import dev.tidemark.sql.catalog.ViewFragment;
import dev.tidemark.sql.expression.Expression;
import dev.tidemark.sql.expression.Expressions;
import dev.tidemark.sql.expression.StatementContext;
import dev.tidemark.sql.physical.PlanAnalysis;
import dev.tidemark.sql.plan.Accumulation;
import dev.tidemark.sql.plan.LinearPlan;
import dev.tidemark.sql.plan.Plan;
import dev.tidemark.sql.plan.Plans;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The rows of one group of an aggregate over an inner join, in two parts. The <em>anchors</em> are the rows of the input that
 * has the group's key, such as the trucks of a hub. Given those, the aggregate is an {@link Accumulation} of the other input,
 * the <em>facts</em>, over the anchors' join keys. That is one read, whose result is small and changes by addition, so
 * a commit request carries it, and the sequencer folds it, whatever the number of facts. Any thread may use it.
 *
 * @param anchors yields the join keys and then the group columns of each anchor
 * @param accumulation reads the columns of the facts' table, followed by the group columns
 * @param groupTypes the types of the group columns
 * @param groupPositions their positions among the keys of the additive rows
 * @param memoKey identifies this join in {@link #UNPACKED}, or is null if the reads of the facts depend on the statement's context
 */
record AnchoredJoin(
        Node anchors,
        int joinKeyCount,
        TableAccess facts,
        Accumulation accumulation,
        List<SqlType> groupTypes,
        List<Integer> groupPositions,
        @Nullable Object memoKey) {
    /** The heap of one anchor and of its key in a read. */
    static final int ANCHOR_BYTES = 256;

    /** Memoizes {@link #unpackAnchors}, which is otherwise the only part of a statement that is linear in the anchors. */
    private static final Cache<PackedAnchors, Anchors> UNPACKED = Caffeine.newBuilder()
            .executor(Runnable::run)
            .maximumWeight(Runtime.getRuntime().maxMemory() / 256)
            .<PackedAnchors, Anchors>weigher(
                    (packed, unpacked) -> Ints.saturatedCast(4L * packed.value().getLength()
                            + (long) ANCHOR_BYTES * (1 + unpacked.rows().size())
                            + unpacked.reads().stream()
                                    .mapToLong(read -> read.spec().estimateHeapBytes())
                                    .sum()))
            .build();

    private record PackedAnchors(Object memoKey, Bytes value) {}

    /** The additive rows of {@code spec}, which are those of the group with {@code groupValues}, count {@code multiplier} times. */
    record FactRead(ReadSpec spec, Row groupValues, long multiplier) {}

    /** Distinct anchors, and reads whose sum is the additive rows that they join. */
    record Anchors(List<Update> rows, List<FactRead> reads) {
        static final Anchors NONE = new Anchors(List.of(), List.of());
    }

    /** The anchors that contribute in the same way. */
    private record Partition(Row groupValues, long multiplier) {}

    /** Returns the parts of {@code scan} when it is loaded by {@code keyColumns}, or null if it has another shape. */
    static @Nullable AnchoredJoin find(
            NodeCompiler compiler, Catalog catalog, Plan.ViewScan scan, List<Integer> keyColumns) {
        ViewFragment fragment = catalog.getFragment(scan.fragmentId());
        LinearPlan rows = LinearPlan.collapse(scan.rows());
        if (!(rows.source() instanceof Plan.Join join) || !isAggregateOfEquiJoin(fragment, rows, join)) {
            return null;
        }
        List<Integer> joinedKeys = mapColumns(rows, keyColumns);
        boolean anchorsAreLeft = joinedKeys.isEmpty()
                || joinedKeys.getFirst() < join.left().types().size();
        Side anchorSide = Side.of(join, anchorsAreLeft);
        Side factSide = Side.of(join, !anchorsAreLeft);
        PlanAnalysis analysis = new PlanAnalysis(catalog);
        List<Integer> anchorKeys = anchorSide.selectColumns(joinedKeys);
        boolean areAnchorsIndexed = keyColumns.isEmpty()
                ? analysis.isIndexedEvaluation(anchorSide.plan())
                : anchorKeys.size() == keyColumns.size()
                        && analysis.findKeyColumns(anchorSide.plan(), anchorKeys, true)
                                .equals(anchorKeys);

        // With only fixed columns of the anchors in the output, all anchors of a group contribute in the same way.
        BitSet usedColumns = new BitSet();
        Iterables.concat(rows.conjuncts(), rows.outputs())
                .forEach(expression -> usedColumns.or(Expressions.collectColumns(expression)));
        List<Integer> groupColumns =
                anchorSide.selectColumns(usedColumns.stream().boxed().toList());
        List<Integer> joinedGroupColumns = mapColumns(
                rows, IntStream.range(0, fragment.getGroupWidth()).boxed().toList());
        List<Integer> fixedColumns = anchorSide.selectColumns(joinedGroupColumns);

        LinearPlan factRows = LinearPlan.collapse(factSide.plan());
        List<Integer> factKeys = mapColumns(factRows, factSide.keyColumns());
        if (!areAnchorsIndexed
                || !fixedColumns.containsAll(groupColumns)
                || !isPlain(anchorSide.plan())
                || !isPlain(factSide.plan())
                || !(factRows.source() instanceof Plan.Scan)
                || factKeys.contains(-1)
                || !hasExactKeys(anchorSide)
                || analysis.findKeyColumns(factRows.getFilteredSource(), factKeys, true)
                                .size()
                        != factKeys.size()) {
            return null;
        }

        List<Expression> anchorColumns =
                LinearPlan.createColumns(anchorSide.plan().types());
        Plan anchors = new Plan.Project(
                anchorSide.plan(),
                Stream.concat(anchorSide.keyColumns().stream(), groupColumns.stream())
                        .map(anchorColumns::get)
                        .toList());
        int factWidth = factRows.source().types().size();
        List<Expression> joinedColumns = new ArrayList<>(LinearPlan.createColumns(join.types()));
        for (int column = 0; column < factRows.outputs().size(); column++) {
            joinedColumns.set(factSide.offset() + column, factRows.outputs().get(column));
        }
        List<SqlType> groupTypes =
                groupColumns.stream().map(anchorSide.plan().types()::get).toList();
        for (int index = 0; index < groupColumns.size(); index++) {
            joinedColumns.set(
                    anchorSide.offset() + groupColumns.get(index),
                    new Expression.Column(factWidth + index, groupTypes.get(index)));
        }
        LinearPlan joined = new LinearPlan(factRows.source(), factRows.conjuncts(), joinedColumns);
        List<Expression> outputs = joined.substituteAll(rows.outputs());
        Accumulation accumulation = new Accumulation(
                joined.addFilter(Expressions.combineConjuncts(rows.conjuncts())).getFilter(),
                List.copyOf(outputs.subList(0, fragment.keyWidth())),
                List.copyOf(outputs.subList(fragment.keyWidth(), outputs.size())));
        boolean needsContext = Iterables.any(
                Iterables.concat(
                        accumulation.listExpressions(), Plans.listOwnExpressions(factRows.getFilteredSource())),
                Expressions::needsContext);
        return new AnchoredJoin(
                compileAnchors(
                        compiler,
                        anchors,
                        anchorKeys.stream()
                                .map(column -> factKeys.size() + groupColumns.indexOf(column))
                                .toList()),
                factKeys.size(),
                compiler.createAccess((Plan.Scan) factRows.getFilteredSource(), factKeys),
                accumulation,
                groupTypes,
                groupColumns.stream()
                        .map(column -> joinedGroupColumns.indexOf(anchorSide.offset() + column))
                        .toList(),
                needsContext ? null : new Object());
    }

    /** Returns whether {@code rows}, over {@code join}, also have conditions and keys that cannot fail. */
    private static boolean isAggregateOfEquiJoin(ViewFragment fragment, LinearPlan rows, Plan.Join join) {
        return fragment.layout() != null
                && join.kind() == Plan.JoinKind.INNER
                && join.residual() == null
                && !join.keys().isEmpty()
                && join.keys().stream().noneMatch(Plan.JoinKey::nullsMatch)
                && !Iterables.any(
                        Iterables.concat(rows.conjuncts(), rows.outputs().subList(0, fragment.keyWidth())),
                        LinearPlan::canFail);
    }

    private static Node compileAnchors(NodeCompiler compiler, Plan anchors, List<Integer> keyColumns) {
        LinearPlan rows = LinearPlan.collapse(anchors);
        List<Integer> columns = mapColumns(rows, PlanAnalysis.listColumns(anchors));
        return rows.getFilteredSource() instanceof Plan.Scan scan && !columns.contains(-1)
                ? new PackedScanNode(
                        compiler.createAccess(scan, mapColumns(rows, keyColumns)), new ReadSpec.Columns(columns))
                : compiler.compile(anchors, keyColumns);
    }

    /** Returns {@link #deriveReads} of the rows in {@code packed}. Equal values mostly yield the same objects, which compare quickly. */
    Anchors unpackAnchors(Bytes packed, StatementContext context) {
        PackedAnchors key = memoKey == null ? null : new PackedAnchors(memoKey, packed);
        Anchors unpacked = key == null ? null : UNPACKED.getIfPresent(key);
        if (unpacked == null) {
            unpacked = deriveReads(PackedRows.unpackRows(packed), context);
            if (key != null) {
                UNPACKED.put(key, unpacked);
            }
        }
        WorkBudget.chargeActive(
                (long) PackedRows.STEPS_PER_ROW * unpacked.rows().size());
        return unpacked;
    }

    /** Returns whether each of {@code reads} is one whole group of the stored copy. */
    boolean areWholeGroups(List<FactRead> reads) {
        return reads.stream().allMatch(read -> read.multiplier() == 1)
                && (reads.size() <= 1 || groupTypes.stream().allMatch(AnchoredJoin::isExact));
    }

    /** Returns the distinct {@code anchorRows} with their reads. */
    Anchors deriveReads(List<Update> anchorRows, StatementContext context) {
        Map<Partition, List<Row>> keysByPartition = new LinkedHashMap<>(2);
        Update previous = null;
        List<Row> partitionKeys = new ArrayList<>(0);
        for (Update anchor : anchorRows) {
            if (hasNullKey(anchor.row())) {
                continue;
            }
            if (previous == null || !isSamePartition(previous, anchor)) {
                Partition partition = new Partition(
                        anchor.row().slice(joinKeyCount, anchor.row().getWidth()), anchor.diff());
                partitionKeys = keysByPartition.computeIfAbsent(partition, _ -> new ArrayList<>());
                previous = anchor;
            }
            partitionKeys.add(anchor.row());
        }
        List<FactRead> reads = new ArrayList<>(keysByPartition.size());
        keysByPartition.forEach((partition, keys) -> {
            Accumulation bound = bindGroup(partition.groupValues(), context);
            KeyCondition.Equal lookup = facts.createLookup(keys, context);
            // An ImmutableSet keeps its hash code.
            ReadSpec spec = new ReadSpec(
                    facts.getTable().id(),
                    new KeyCondition.Equal(lookup.columns(), ImmutableSet.copyOf(lookup.keys())),
                    bound.filter(),
                    new ReadSpec.Accumulate(bound, null));
            reads.add(new FactRead(spec, partition.groupValues(), partition.multiplier()));
        });
        return new Anchors(anchorRows, reads);
    }

    private boolean hasNullKey(Row anchor) {
        for (int column = 0; column < joinKeyCount; column++) {
            if (anchor.get(column) == null) {
                return true;
            }
        }
        return false;
    }

    private boolean isSamePartition(Update left, Update right) {
        int width = left.row().getWidth();
        return left.diff() == right.diff()
                && Arrays.equals(
                        left.row().getValues(), joinKeyCount, width, right.row().getValues(), joinKeyCount, width);
    }

    private Accumulation bindGroup(Row groupValues, StatementContext context) {
        List<Expression> columns =
                new ArrayList<>(LinearPlan.createColumns(facts.getTable().getColumnTypes()));
        for (int index = 0; index < groupValues.getWidth(); index++) {
            columns.add(new Expression.Constant(groupValues.get(index), groupTypes.get(index)));
        }
        return ScanNode.bindAccumulation(
                accumulation.mapExpressions(expression -> Expressions.substituteColumns(expression, columns)), context);
    }

    /** Equal join keys must be equal rows, or the anchors 1.0 and 1.00 would share a key and count its facts once. */
    private static boolean hasExactKeys(Side side) {
        return side.keyColumns().stream().map(side.plan().types()::get).allMatch(AnchoredJoin::isExact);
    }

    private static boolean isExact(SqlType type) {
        return !type.isArray() && !Values.canDiffer(type);
    }

    /** Returns whether {@code plan} only joins, filters and projects tables, and cannot fail. */
    private static boolean isPlain(Plan plan) {
        return !Plans.canFail(plan)
                && !Plans.containsNode(
                        plan,
                        node -> !(node instanceof Plan.Scan
                                || node instanceof Plan.Filter
                                || node instanceof Plan.Project
                                || node instanceof Plan.Join));
    }

    /** Returns the source column of each of the output {@code columns} of {@code plan}, or -1 for an expression. */
    private static List<Integer> mapColumns(LinearPlan plan, List<Integer> columns) {
        return columns.stream()
                .map(plan.outputs()::get)
                .map(Expressions::findColumn)
                .toList();
    }

    /** One input of a join, whose columns start at {@code offset} in the joined row. */
    private record Side(Plan plan, int offset, List<Integer> keyColumns) {
        static Side of(Plan.Join join, boolean isLeft) {
            return new Side(
                    isLeft ? join.left() : join.right(),
                    isLeft ? 0 : join.left().types().size(),
                    PlanAnalysis.listKeyColumns(join, isLeft));
        }

        /** Returns the positions in this input of those of {@code joinedColumns} that it supplies. */
        List<Integer> selectColumns(List<Integer> joinedColumns) {
            int width = plan.types().size();
            return joinedColumns.stream()
                    .map(column -> column - offset)
                    .filter(column -> column >= 0 && column < width)
                    .toList();
        }
    }
}
