package dev.tidemark.worker.read;

import static dev.tidemark.worker.TestSchema.AMOUNT;
import static dev.tidemark.worker.TestSchema.CATEGORY;
import static dev.tidemark.worker.TestSchema.ID;
import static dev.tidemark.worker.TestSchema.LABEL;

import dev.tidemark.commit.format.RowRange;
import dev.tidemark.core.Bytes;
import dev.tidemark.core.KeyCodec;
import dev.tidemark.core.Row;
import dev.tidemark.core.SqlType;
import dev.tidemark.dataflow.source.KeyCondition;
import dev.tidemark.dataflow.source.ReadSpec;
import dev.tidemark.sql.catalog.TableDefinition;
import dev.tidemark.sql.expression.ComparisonOperator;
import dev.tidemark.sql.expression.Expression;
import dev.tidemark.sql.plan.Accumulation;
import dev.tidemark.sql.plan.SortKey;
import dev.tidemark.worker.TestSchema;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Draws read specs of every kind. */
record RandomReads(Random random, RandomHistory history) {
    private static final List<List<Integer>> CONDITION_COLUMNS = List.of(
            List.of(ID),
            List.of(CATEGORY),
            List.of(AMOUNT),
            List.of(CATEGORY, AMOUNT),
            List.of(CATEGORY, ID),
            List.of(LABEL),
            List.of(LABEL, ID));

    ReadSpec drawSpec() {
        int choice = random.nextInt(10);
        if (choice == 0) {
            return ReadSpec.of(TestSchema.TOTALS_ID, drawCondition(List.of(ID), _ -> 6));
        }
        var accumulations = history.getTable(TestSchema.ITEMS_ID).accumulations();
        if (choice < 3 && !accumulations.isEmpty()) {
            KeyCondition condition = drawCondition(List.of(CATEGORY), this::getValueCount);
            var stored =
                    new ReadSpec.StoredAccumulation(accumulations.getFirst().id(), moveToFirstColumn(condition), null);
            // A read of a whole view has the access path of its definition as the condition on the table.
            KeyCondition tableCondition = choice == 1 && condition instanceof KeyCondition.All
                    ? new KeyCondition.Range(List.of(CATEGORY, AMOUNT), Bytes.EMPTY, KeyCodec.getPrefixEnd(Bytes.EMPTY))
                    : condition;
            return new ReadSpec(
                    TestSchema.ITEMS_ID, tableCondition, null, new ReadSpec.Accumulate(history.accumulation, stored));
        }
        if (choice == 3) {
            return drawCount();
        }
        List<Integer> columns = CONDITION_COLUMNS.get(random.nextInt(CONDITION_COLUMNS.size()));
        Expression filter = random.nextBoolean()
                ? drawFilter(2)
                : new Expression.And(List.of(drawFilter(1), RandomHistory.INDEX_PREDICATE));
        ReadSpec.Reduction reduction = switch (random.nextInt(6)) {
            case 3 ->
                new ReadSpec.TopRows(
                        drawOrder(), random.nextInt(4), false, null, List.of(random.nextBoolean() ? CATEGORY : LABEL));
            case 0 -> new ReadSpec.Accumulate(history.accumulation, null);
            case 1, 2 -> new ReadSpec.TopRows(drawOrder(), random.nextInt(random.nextBoolean() ? 5 : 100), false);
            default -> null;
        };
        return new ReadSpec(
                TestSchema.ITEMS_ID, drawRowCondition(columns), random.nextBoolean() ? filter : null, reduction);
    }

    /** Returns the range of a DELETE, or null if the drawn condition is none. It may be of the last column, which older rows lack. */
    RowRange drawRange() {
        TableDefinition table = history.getTable(TestSchema.ITEMS_ID);
        if (table.columns().getLast().missingValue() instanceof Long value && random.nextInt(12) == 0) {
            return new RowRange(
                    List.of(table.columns().size() - 1), KeyCodec.encode(value), KeyCodec.encode(value + 1));
        }
        List<Integer> columns = CONDITION_COLUMNS.get(random.nextInt(CONDITION_COLUMNS.size()));
        KeyCondition condition = drawCondition(columns, this::getValueCount);
        RowRange range = RowRange.fromCondition(condition);
        if (range != null && random.nextInt(3) == 0) {
            int column = random.nextBoolean() ? CATEGORY : AMOUNT;
            List<Bytes> bounds = random.longs(0, getValueCount(column))
                    .distinct()
                    .limit(2 + 2L * random.nextInt(2))
                    .sorted()
                    .mapToObj(KeyCodec::encode)
                    .toList();
            return range.withFilters(List.of(new RowRange.ColumnFilter(column, bounds)));
        }
        return condition instanceof KeyCondition.All && random.nextInt(4) > 0 ? null : range;
    }

    /** Returns a count that an index can often answer without its rows. */
    private ReadSpec drawCount() {
        List<Integer> columns = CONDITION_COLUMNS.get(random.nextInt(CONDITION_COLUMNS.size()));
        Expression filter =
                random.nextInt(3) == 0 ? null : random.nextBoolean() ? drawFilter(1) : RandomHistory.INDEX_PREDICATE;
        List<Expression> keys = random.nextBoolean() ? List.of() : List.of(TestSchema.createColumn(columns.getFirst()));
        return new ReadSpec(
                TestSchema.ITEMS_ID,
                drawRowCondition(columns),
                filter,
                new ReadSpec.Accumulate(new Accumulation(filter, keys, List.of()), null));
    }

    private Expression drawFilter(int depth) {
        if (depth > 0 && random.nextInt(3) > 0) {
            List<Expression> operands = List.of(drawFilter(depth - 1), drawFilter(depth - 1));
            return random.nextBoolean() ? new Expression.And(operands) : new Expression.Or(operands);
        }
        int column = List.of(ID, CATEGORY, AMOUNT, AMOUNT).get(random.nextInt(4));
        Expression operand = TestSchema.createColumn(column);
        if (random.nextInt(8) == 0) {
            return random.nextBoolean()
                    ? new Expression.IsNull(operand)
                    : new Expression.Not(new Expression.IsNull(operand));
        }
        ComparisonOperator[] operators = ComparisonOperator.values();
        return new Expression.Comparison(
                operators[random.nextInt(operators.length)],
                operand,
                new Expression.Constant((long) random.nextInt(getValueCount(column)), SqlType.INT8));
    }

    private List<SortKey> drawOrder() {
        List<Integer> columns = new ArrayList<>(List.of(ID, CATEGORY, AMOUNT, LABEL));
        Collections.shuffle(columns, random);
        boolean descending = random.nextBoolean();
        return columns.stream()
                .limit(1 + random.nextInt(2))
                .map(column ->
                        new SortKey(column, descending ^ random.nextInt(4) == 0, descending ^ random.nextInt(4) == 0))
                .toList();
    }

    /** With computed indexes, most conditions are on the leading keys of one, instead of on {@code columns}. */
    private KeyCondition drawRowCondition(List<Integer> columns) {
        if (!history.usesComputedKeys() || random.nextInt(5) == 0) {
            return drawCondition(columns, this::getValueCount);
        }
        List<Integer> indexColumns = history.drawIndexColumns();
        int length = 1 + random.nextInt(indexColumns.size());
        return new KeyCondition.Computed(
                RandomHistory.computeKeys(indexColumns),
                drawCondition(indexColumns.subList(0, length), this::getValueCount)
                        .withColumns(IntStream.range(0, length).boxed().toList()));
    }

    private KeyCondition drawCondition(List<Integer> columns, UnaryOperator<Integer> valueCounts) {
        Supplier<Object[]> keys = () -> columns.stream()
                .<Object>map(column -> column == LABEL
                        ? history.drawLabel()
                        : (Object) (long) random.nextInt(random.nextInt(4) == 0 ? 4 : valueCounts.apply(column)))
                .toArray();
        int choice = random.nextInt(5);
        if (choice == 0) {
            return random.nextBoolean()
                    ? KeyCondition.ALL
                    : new KeyCondition.Range(columns, Bytes.EMPTY, KeyCodec.getPrefixEnd(Bytes.EMPTY));
        }
        if (choice < 3) {
            Stream<Object[]> drawn = Stream.generate(keys).limit(1 + random.nextInt(random.nextBoolean() ? 2 : 80));
            return new KeyCondition.Equal(
                    columns, drawn.map(key -> KeyCodec.encodeRow(Row.of(key))).collect(Collectors.toSet()));
        }
        Object[] lower = keys.get();
        Object[] upper = keys.get();
        if (columns.size() > 1 && random.nextBoolean()) {
            upper[0] = lower[0];
        }
        Bytes lowerKey = random.nextInt(3) == 0 ? Bytes.EMPTY : drawBound(lower);
        return new KeyCondition.Range(columns, lowerKey, drawBound(upper));
    }

    private Bytes drawBound(Object[] values) {
        Bytes key = KeyCodec.encodeRow(Row.of(values));
        return random.nextBoolean() ? key : KeyCodec.getPrefixEnd(key);
    }

    private int getValueCount(int column) {
        return switch (column) {
            case ID -> history.keyCount;
            case CATEGORY -> RandomHistory.CATEGORY_COUNT;
            default -> RandomHistory.MAX_AMOUNT;
        };
    }

    private static KeyCondition moveToFirstColumn(KeyCondition condition) {
        return switch (condition) {
            case KeyCondition.All _, KeyCondition.Computed _, KeyCondition.Hashed _ -> KeyCondition.ALL;
            case KeyCondition.Equal equal -> new KeyCondition.Equal(List.of(0), equal.keys());
            case KeyCondition.Range range -> new KeyCondition.Range(List.of(0), range.lower(), range.upper());
        };
    }
}
