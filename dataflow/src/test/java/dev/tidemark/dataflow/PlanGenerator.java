package dev.tidemark.dataflow;

import static dev.tidemark.dataflow.TestPlans.createColumn;
import static dev.tidemark.dataflow.TestPlans.createConstant;

import dev.tidemark.core.Row;
import dev.tidemark.core.SqlError;
import dev.tidemark.core.SqlState;
import dev.tidemark.core.SqlType;
import dev.tidemark.core.memory.MemoryContext;
import dev.tidemark.sql.catalog.TableDefinition;
import dev.tidemark.sql.expression.ComparisonOperator;
import dev.tidemark.sql.expression.Expression;
import dev.tidemark.sql.expression.Expressions;
import dev.tidemark.sql.optimizer.Optimizer;
import dev.tidemark.sql.plan.AccessPath;
import dev.tidemark.sql.plan.AggregateCall;
import dev.tidemark.sql.plan.Plan;
import dev.tidemark.sql.plan.SortKey;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.function.BiPredicate;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Generates random plans and writes over {@link TestPlans#CATALOG}. Values are few, so that rows collide. */
public final class PlanGenerator {
    static final List<Integer> TABLE_IDS = List.of(TestPlans.INDEXED, TestPlans.UNINDEXED, TestPlans.COMPOSITE);
    private static final int VALUE_COUNT = 6;

    private final Random random;
    private final boolean withErrors;
    private final boolean isForViews;
    private final List<Plan> viewPlans = new ArrayList<>();

    /** Unless {@code isForViews}, expressions may fail, and a top-k over a scan may have ties, which a view breaks in its own way. */
    public PlanGenerator(long seed, boolean isForViews) {
        this.isForViews = isForViews;
        random = new Random(seed);
        withErrors = random.nextBoolean() && !isForViews;
    }

    /** Returns limits that are either the defaults or so small that joins change their strategy and operators spill. */
    public DataflowLimits generateLimits() {
        return random.nextBoolean()
                ? DataflowLimits.DEFAULT
                : new DataflowLimits(
                        MemoryContext.UNTRACKED,
                        FakeDatabase.EXECUTORS,
                        1L << 30,
                        random.nextInt(4),
                        random.nextInt(12),
                        random.nextInt(3),
                        random.nextInt(20),
                        1 + random.nextInt(random.nextBoolean() ? 100 : 1000));
    }

    /** Commits up to {@code maxWriteCount} writes, skipping those whose old or new row {@code isProtected}. */
    public void writeRows(FakeDatabase database, int maxWriteCount, BiPredicate<Integer, Row> isProtected) {
        database.beginTransaction();
        for (int remaining = random.nextInt(maxWriteCount + 1); remaining > 0; remaining--) {
            int tableId = choose(TABLE_IDS);
            TableDefinition table = TestPlans.CATALOG.getTable(tableId);
            boolean composite = tableId == TestPlans.COMPOSITE;
            Row row = Row.of(
                    (long) random.nextInt(composite ? 4 : 12),
                    composite ? Long.valueOf(random.nextInt(4)) : generateValue(),
                    generateValue(),
                    generateValue());
            boolean deletes = random.nextInt(3) == 0;
            boolean skipped = isProtected.test(tableId, row)
                    || database.listRows(tableId, database.getTimestamp()).stream()
                            .anyMatch(old -> table.encodePrimaryKey(old).equals(table.encodePrimaryKey(row))
                                    && isProtected.test(tableId, old));
            if (!skipped && deletes) {
                database.deleteRow(tableId, row);
            } else if (!skipped) {
                database.upsertRow(tableId, row);
            }
        }
    }

    /** Makes {@code plan} one of the leaves of later plans. */
    void addView(Plan plan) {
        viewPlans.add(plan);
    }

    /** Returns a plan whose first rows an index can select: of a scan, of a join, or of each group that a join looks up. */
    public Plan generateTopRowsPlan() {
        Plan.JoinKind kind = choose(List.of(Plan.JoinKind.values()));
        if (random.nextBoolean()) {
            Plan input = random.nextBoolean() ? generateScan() : generateJoin(kind, generateScan(), generateScan());
            return generateTopK(input, input.types().size());
        }
        Expression filter = random.nextBoolean() ? null : generatePredicate(4);
        Plan firstRows = new Plan.TopK(
                new Plan.Scan(TestPlans.INDEXED, new AccessPath.Full(), filter, TestPlans.TYPES),
                List.of(2),
                List.of(new SortKey(3, random.nextBoolean(), random.nextBoolean())),
                createConstant(1L + random.nextInt(2)),
                createConstant((long) random.nextInt(2)));
        return TestPlans.createJoin(kind, generateScan(), random.nextInt(4), firstRows, 2);
    }

    /** Returns an inner or left join of two whole tables on the primary key of the second. */
    Plan generateKeyJoin() {
        return TestPlans.createJoin(
                choose(List.of(Plan.JoinKind.INNER, Plan.JoinKind.LEFT)),
                TestPlans.createScan(choose(TABLE_IDS)),
                random.nextInt(4),
                TestPlans.createScan(choose(List.of(TestPlans.INDEXED, TestPlans.UNINDEXED))),
                0);
    }

    /** Returns a join of two tables or an aggregate of such a join, which a view stores in a table that a maintainer writes. */
    public Plan generateMaintainedPlan() {
        Plan join = random.nextBoolean()
                ? generateKeyJoin()
                : generateJoin(choose(List.of(Plan.JoinKind.values())), generateScan(), generateScan());
        return random.nextInt(4) == 0
                ? join
                : generateAggregate(join, join.types().size());
    }

    public Plan generatePlan(int depth) {
        if (depth == 0 && !viewPlans.isEmpty() && random.nextBoolean()) {
            Plan view = choose(viewPlans);
            Expression key = createColumn(random.nextInt(view.types().size()));
            ComparisonOperator operator = choose(List.of(ComparisonOperator.EQUAL, ComparisonOperator.LESS));
            return random.nextBoolean()
                    ? view
                    : new Plan.Filter(view, new Expression.Comparison(operator, key, createConstant(generateValue())));
        }
        if (depth == 0) {
            return random.nextInt(12) == 0 ? generateValues() : generateScan();
        }
        Plan input = generatePlan(random.nextInt(4) == 0 ? 0 : depth - 1);
        int width = input.types().size();
        return switch (random.nextInt(10)) {
            case 0 -> new Plan.Filter(input, generatePredicate(width));
            case 1, 2 -> generateProjection(input, 1 + random.nextInt(4));
            case 3, 4 -> generateAggregate(input, width);
            case 5 -> generateTopK(input, width);
            case 6 -> new Plan.Union(List.of(input, generateProjection(generatePlan(depth - 1), width)));
            default ->
                generateJoin(choose(List.of(Plan.JoinKind.values())), input, generatePlan(random.nextInt(depth)));
        };
    }

    /** Returns an aggregate over joins by primary key, or the top rows of a projected scan. */
    Plan generateParallelPlan() {
        Plan plan = generateScan();
        if (random.nextInt(3) == 0) {
            return generateTopK(generateProjection(plan, 3), 3);
        }
        for (int joinCount = 1 + random.nextInt(2); joinCount > 0; joinCount--) {
            Plan.JoinKind kind =
                    choose(List.of(Plan.JoinKind.INNER, Plan.JoinKind.LEFT, Plan.JoinKind.SEMI, Plan.JoinKind.ANTI));
            plan = TestPlans.createJoin(kind, plan, random.nextInt(plan.types().size()), generateScan(), 0);
        }
        plan = random.nextInt(3) == 0 ? generateProjection(plan, plan.types().size()) : plan;
        return random.nextInt(4) == 0
                ? plan
                : generateAggregate(plan, plan.types().size());
    }

    /** Returns a join of which one input is mostly used in comparisons with the other, like the cutoff of a sweep. */
    Plan generateThresholdPlan() {
        return generateThresholdPlan(false);
    }

    /** With {@code usesBranches}, the operands of the comparisons and the outputs may choose between values of both inputs. */
    Plan generateThresholdPlan(boolean usesBranches) {
        Plan thresholds = generateScan();
        if (random.nextInt(3) == 0) {
            Plan groups = generateAggregate(thresholds, 4);
            thresholds = generateProjection(groups, 4);
        }
        boolean isLeft = random.nextBoolean();
        int matchedOffset = isLeft ? 4 : 0;
        Supplier<Expression> matchedValues =
                () -> Expressions.remapColumns(generateExpression(4), column -> column + matchedOffset);
        Supplier<Expression> changedValues =
                () -> Expressions.remapColumns(generateExpression(4), column -> column + 4 - matchedOffset);
        Supplier<Expression> operands =
                usesBranches ? () -> generateBranches(matchedValues, changedValues, 2) : matchedValues;
        Supplier<Expression> comparisons = () -> new Expression.Comparison(
                choose(List.of(ComparisonOperator.values())), operands.get(), changedValues.get());
        List<Expression> terms = generateList(1 + random.nextInt(3), comparisons);
        Plan.JoinKind kind = random.nextBoolean() ? Plan.JoinKind.INNER : choose(List.of(Plan.JoinKind.values()));
        int matchedKey = random.nextInt(3);
        Plan plan = new Plan.Join(
                kind,
                isLeft ? thresholds : generateScan(),
                isLeft ? generateScan() : thresholds,
                generateList(
                        random.nextInt(2),
                        () -> new Plan.JoinKey(isLeft ? 0 : matchedKey, isLeft ? matchedKey : 0, false)),
                random.nextBoolean() ? new Expression.And(terms) : new Expression.Or(terms));
        if (plan.types().size() == 4) {
            return plan;
        }
        plan = random.nextInt(3) == 0 ? new Plan.Filter(plan, comparisons.get()) : plan;
        return new Plan.Project(
                plan, List.of(operands.get(), random.nextInt(4) == 0 ? generateExpression(8) : operands.get()));
    }

    private Expression generateBranches(
            Supplier<Expression> matchedValues, Supplier<Expression> changedValues, int depth) {
        if (depth == 0 || random.nextInt(4) == 0) {
            return random.nextInt(3) == 0 ? changedValues.get() : matchedValues.get();
        }
        Supplier<Expression> values = () -> generateBranches(matchedValues, changedValues, random.nextInt(depth));
        Supplier<Expression> conditions = () -> new Expression.Comparison(
                choose(List.of(ComparisonOperator.values())), matchedValues.get(), values.get());
        int branchCount = 1 + random.nextInt(2);
        return switch (random.nextInt(3)) {
            case 0 ->
                new Expression.Case(
                        generateList(branchCount, conditions), generateList(branchCount, values), values.get());
            case 1 -> new Expression.Coalesce(generateList(1 + branchCount, values), SqlType.INT8);
            default ->
                new Expression.Call(
                        choose(List.of("$least(record)", "$greatest(record)")),
                        List.of(new Expression.Tuple(generateList(2, values), SqlType.RECORD)),
                        SqlType.INT8);
        };
    }

    /** Returns a join of few rows with an indexed join, which has a threshold, or with an aggregate by key. */
    Plan generateComputedInputPlan() {
        Plan indexed = TestPlans.createScan(TestPlans.INDEXED);
        Plan right = random.nextInt(4) == 0
                ? new Plan.Aggregate(
                        indexed, List.of(createColumn(1)), List.of(TestPlans.createCall("count", createColumn(2))))
                : new Plan.Project(
                        new Plan.Join(
                                Plan.JoinKind.INNER,
                                indexed,
                                indexed,
                                List.of(new Plan.JoinKey(1, 0, false)),
                                new Expression.Comparison(ComparisonOperator.LESS, createColumn(2), createColumn(7))),
                        List.of(createColumn(0), createColumn(2)));
        Plan left = TestPlans.createEqualityScan(TestPlans.UNINDEXED, 0, List.of(0L, 1L, 2L));
        return TestPlans.createJoin(
                choose(List.of(Plan.JoinKind.INNER, Plan.JoinKind.LEFT, Plan.JoinKind.SEMI, Plan.JoinKind.ANTI)),
                left,
                1,
                right,
                0);
    }

    private Plan generateValues() {
        return new Plan.Values(
                generateList(random.nextInt(4), () -> generateList(4, () -> createConstant(generateValue()))),
                TestPlans.TYPES);
    }

    private Plan generateScan() {
        int tableId = choose(TABLE_IDS);
        int column = random.nextInt(3);
        Expression predicate = random.nextBoolean() ? Expressions.TRUE : generatePredicate(4);
        return switch (random.nextInt(6)) {
            case 2 ->
                Optimizer.replan(
                        new Plan.Filter(
                                TestPlans.createScan(tableId),
                                new Expression.And(List.of(
                                        predicate, generateKeyPredicate(0, () -> createConstant(generateValue()))))),
                        TestPlans.CATALOG);
            case 0 ->
                TestPlans.createEqualityScan(
                        tableId, column, generateList(1 + random.nextInt(3), this::generateValue), predicate);
            case 1 -> {
                boolean inclusive = random.nextBoolean();
                boolean isLower = random.nextBoolean();
                AccessPath.Bound bound = new AccessPath.Bound(createConstant(generateValue()), inclusive);
                Expression comparison = new Expression.Comparison(
                        inclusive ? ComparisonOperator.LESS_OR_EQUAL : ComparisonOperator.LESS,
                        isLower ? bound.value() : createColumn(column),
                        isLower ? createColumn(column) : bound.value());
                yield new Plan.Scan(
                        tableId,
                        new AccessPath.Range(
                                List.of(column), List.of(), isLower ? bound : null, isLower ? null : bound),
                        new Expression.And(List.of(predicate, comparison)),
                        TestPlans.TYPES);
            }
            default -> new Plan.Scan(tableId, new AccessPath.Full(), predicate, TestPlans.TYPES);
        };
    }

    /** Returns a predicate that an index may serve, over the table whose columns start at {@code offset}. */
    private Expression generateKeyPredicate(int offset, Supplier<Expression> values) {
        List<Integer> key = choose(List.of(List.of(0, 1), List.of(1, 0), List.of(2, 3), List.of(2, 0)));
        Expression first = createColumn(offset + key.getFirst());
        Expression second = createColumn(offset + key.getLast());
        Expression value = values.get();
        List<ComparisonOperator> operators = choose(List.of(
                List.of(ComparisonOperator.LESS, ComparisonOperator.LESS_OR_EQUAL),
                List.of(ComparisonOperator.GREATER, ComparisonOperator.GREATER_OR_EQUAL)));
        Expression bound = new Expression.Comparison(operators.getLast(), first, value);
        Expression strictBound = new Expression.Comparison(operators.getFirst(), first, value);
        Expression secondBound = new Expression.Comparison(choose(operators), second, values.get());
        Expression equality = new Expression.Comparison(
                choose(List.of(ComparisonOperator.EQUAL, ComparisonOperator.NOT_DISTINCT)), first, value);
        Expression otherIndex = createColumn(offset + (key.getFirst() + 1) % 3);
        return choose(List.of(
                new Expression.IsNull(first),
                new Expression.Or(List.of(
                        new Expression.Comparison(ComparisonOperator.EQUAL, first, value),
                        new Expression.Comparison(
                                choose(List.of(ComparisonOperator.EQUAL, ComparisonOperator.LESS)),
                                otherIndex,
                                values.get()))),
                new Expression.AnyComparison(
                        ComparisonOperator.EQUAL,
                        first,
                        new Expression.Tuple(List.of(value, values.get()), SqlType.INT8.toArrayType())),
                new Expression.And(List.of(equality, secondBound)),
                new Expression.And(List.of(bound, new Expression.Or(List.of(strictBound, secondBound)))),
                new Expression.Or(List.of(strictBound, new Expression.And(List.of(equality, secondBound)))),
                new Expression.Or(
                        List.of(equality, new Expression.Comparison(ComparisonOperator.EQUAL, first, values.get()))),
                new Expression.And(List.of(
                        strictBound, new Expression.Comparison(ComparisonOperator.LESS, first, values.get())))));
    }

    private Plan generateProjection(Plan input, int width) {
        return new Plan.Project(
                input,
                generateList(width, () -> generateExpression(input.types().size())));
    }

    private Plan generateJoin(Plan.JoinKind kind, Plan left, Plan right) {
        int leftWidth = left.types().size();
        int rightWidth = right.types().size();
        List<Plan.JoinKey> keys = generateList(
                choose(List.of(0, 1, 1, 1, 1, 2, 2)),
                () -> new Plan.JoinKey(random.nextInt(leftWidth), random.nextInt(rightWidth), random.nextInt(5) == 0));
        Expression residual = random.nextInt(3) == 0 ? generatePredicate(leftWidth + rightWidth) : null;
        if (right instanceof Plan.Scan && random.nextInt(3) == 0) {
            Expression correlated = generateKeyPredicate(leftWidth, () -> generateExpression(leftWidth));
            residual = residual == null ? correlated : new Expression.And(List.of(residual, correlated));
        }
        return new Plan.Join(kind, left, right, keys, residual);
    }

    private Plan generateAggregate(Plan input, int width) {
        List<Expression> keys = generateList(random.nextInt(3), () -> generateExpression(width));
        List<AggregateCall> calls = generateList(random.nextInt(3) + (keys.isEmpty() ? 1 : 0), () -> {
            String function = choose(List.of("count", "sum", "min", "max"));
            boolean countsRows = function.equals("count") && random.nextBoolean();
            return new AggregateCall(
                    function,
                    countsRows ? List.of() : List.of(generateExpression(width)),
                    !countsRows && random.nextInt(4) == 0,
                    random.nextInt(4) == 0 ? generatePredicate(width) : null,
                    SqlType.INT8);
        });
        return new Plan.Aggregate(input, keys, calls);
    }

    /** Ties are broken by primary key directly over a scan; elsewhere the order is total, so that ties do not matter. */
    private Plan generateTopK(Plan input, int width) {
        List<Integer> groupColumns = generateList(random.nextInt(2), () -> random.nextInt(width));
        List<SortKey> order = generateList(
                1 + random.nextInt(2),
                () -> new SortKey(random.nextInt(width), random.nextBoolean(), random.nextBoolean()));
        return new Plan.TopK(
                input,
                groupColumns,
                input instanceof Plan.Scan && !isForViews
                        ? order
                        : SortKey.appendColumns(
                                order, IntStream.range(0, width).boxed().toList()),
                createConstant(generateValue()),
                random.nextBoolean() ? null : createConstant((long) random.nextInt(2)));
    }

    private Expression generateExpression(int width) {
        Expression column = createColumn(random.nextInt(width));
        return switch (random.nextInt(8)) {
            case 0 -> new Expression.Coalesce(List.of(column, createConstant(generateValue())), SqlType.INT8);
            case 1 -> withErrors ? generateFallibleExpression(width, column) : column;
            default -> column;
        };
    }

    private Expression generateFallibleExpression(int width, Expression otherwise) {
        Expression fails = new Expression.And(generateList(
                2,
                () -> new Expression.Comparison(
                        ComparisonOperator.EQUAL, createColumn(random.nextInt(width)), createConstant((long)
                                random.nextInt(VALUE_COUNT)))));
        SqlError error = SqlError.of(SqlState.DIVISION_BY_ZERO, "error " + random.nextInt(100));
        return new Expression.Case(List.of(fails), List.of(new Expression.Raise(error, null, SqlType.INT8)), otherwise);
    }

    private Expression generatePredicate(int width) {
        return new Expression.Comparison(
                choose(List.of(
                        ComparisonOperator.NOT_EQUAL, ComparisonOperator.LESS_OR_EQUAL, ComparisonOperator.GREATER)),
                generateExpression(width),
                random.nextBoolean() ? generateExpression(width) : createConstant((long) random.nextInt(VALUE_COUNT)));
    }

    private Long generateValue() {
        return random.nextInt(8) == 0 ? null : Long.valueOf(random.nextInt(VALUE_COUNT));
    }

    private <T> T choose(List<T> options) {
        return options.get(random.nextInt(options.size()));
    }

    private static <T> List<T> generateList(int size, Supplier<T> generator) {
        return Stream.generate(generator).limit(size).toList();
    }
}
