package dev.tidemark.sql.function;

import dev.tidemark.core.Row;
import dev.tidemark.core.SqlType;
import dev.tidemark.core.Values;
import dev.tidemark.sql.expression.Expression;
import dev.tidemark.sql.value.Floats;
import java.math.BigDecimal;
import java.util.Arrays;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import java.util.Objects;
import java.util.function.BinaryOperator;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The set-returning function that evaluates window functions over one partition. The frame of a row runs from the first row
 * to its last peer, the last row with equal sort keys.
 *
 * <p>Its arguments are an array of the partition's rows in order, and the name of each function. An element of the array is a
 * record of records: the columns to output, the sort keys, and the arguments of each function.
 */
public final class WindowFunctions {
    public static final String FUNCTION = "$window";

    private static final int OUTPUT_FIELD = 0;
    private static final int SORT_KEY_FIELD = 1;

    private final List<Row> elements;

    /** For each row, the index of its first peer, the index of its last peer, and the 1-based number of its peer group. */
    private final int[] firstPeers;

    private final int[] lastPeers;
    private final int[] groupNumbers;

    private WindowFunctions(Row partition) {
        elements = Arrays.stream(partition.getValues()).map(Row.class::cast).toList();
        int rowCount = elements.size();
        firstPeers = new int[rowCount];
        lastPeers = new int[rowCount];
        groupNumbers = new int[rowCount];
        for (int first = 0, end = 0, groupNumber = 1; first < rowCount; first = end, groupNumber++) {
            while (end < rowCount
                    && Values.compare(getField(first, SORT_KEY_FIELD), getField(end, SORT_KEY_FIELD)) == 0) {
                end++;
            }
            Arrays.fill(firstPeers, first, end, first);
            Arrays.fill(lastPeers, first, end, end - 1);
            Arrays.fill(groupNumbers, first, end, groupNumber);
        }
    }

    /** Returns the element of the array for one row. {@code arguments} has those of each function. */
    public static Expression createElement(
            List<? extends Expression> outputs, List<Expression> sortKeys, List<List<Expression>> arguments) {
        return createRecord(Stream.concat(Stream.of(outputs, sortKeys), arguments.stream())
                .map(WindowFunctions::createRecord)
                .toList());
    }

    private static Expression createRecord(List<? extends Expression> fields) {
        return new Expression.Tuple(List.copyOf(fields), SqlType.RECORD);
    }

    static Iterator<Row> expandPartition(Row arguments) {
        if (!(arguments.get(0) instanceof Row partition)) {
            return Collections.emptyIterator();
        }
        WindowFunctions window = new WindowFunctions(partition);
        List<@Nullable Object[]> results = IntStream.range(1, arguments.getWidth())
                .mapToObj(
                        index -> window.evaluateFunction(String.valueOf(arguments.get(index)), SORT_KEY_FIELD + index))
                .toList();
        return IntStream.range(0, partition.getWidth())
                .mapToObj(index -> window.getField(index, OUTPUT_FIELD)
                        .concat(Row.of(
                                results.stream().map(values -> values[index]).toArray())))
                .iterator();
    }

    /** Returns the value for each row of the function whose arguments are in {@code field}. */
    private @Nullable Object[] evaluateFunction(String name, int field) {
        @Nullable Object[] values = new Object[elements.size()];
        switch (name) {
            case "row_number" -> Arrays.setAll(values, index -> index + 1L);
            case "rank" -> Arrays.setAll(values, index -> firstPeers[index] + 1L);
            case "dense_rank" -> Arrays.setAll(values, index -> (long) groupNumbers[index]);
            case "first_value" -> Arrays.fill(values, getField(0, field).get(0));
            case "last_value" ->
                Arrays.setAll(values, index -> getField(lastPeers[index], field).get(0));
            case "lag" -> Arrays.setAll(values, index -> findNeighborValue(index, -1, field));
            case "lead" -> Arrays.setAll(values, index -> findNeighborValue(index, 1, field));
            case "count" -> accumulateValues(values, field, 0L, (count, _) -> (Long) count + 1);
            case "sum" -> accumulateValues(values, field, null, WindowFunctions::addNumbers);
            case "min" -> accumulateValues(values, field, null, BinaryOperator.minBy(Values::compare));
            case "max" -> accumulateValues(values, field, null, BinaryOperator.maxBy(Values::compare));
            default -> throw new IllegalArgumentException("unknown window function " + name);
        }
        return values;
    }

    /** The arguments in {@code field} are the value, the offset and the default. */
    private @Nullable Object findNeighborValue(int index, int direction, int field) {
        Row arguments = getField(index, field);
        if (!(arguments.get(1) instanceof Long offset)) {
            return null;
        }
        long neighbor = index + direction * offset;
        return neighbor >= 0 && neighbor < elements.size()
                ? getField((int) neighbor, field).get(0)
                : arguments.get(2);
    }

    private void accumulateValues(
            @Nullable Object[] results, int field, @Nullable Object initial, BinaryOperator<Object> combiner) {
        Object state = initial;
        for (int index = 0; index < results.length; index++) {
            Object value = getField(index, field).get(0);
            if (value != null) {
                state = state == null ? value : combiner.apply(state, value);
            }
            if (index == lastPeers[index]) {
                Arrays.fill(results, firstPeers[index], index + 1, state);
            }
        }
    }

    /** A sum is a {@code Long} only for 32-bit values, of which a partition has too few to overflow. */
    private static Object addNumbers(Object left, Object right) {
        return switch (left) {
            case Long value -> value + (Long) right;
            case Double value ->
                Floats.checkResult(value + (Double) right, value.isInfinite() || ((Double) right).isInfinite(), true);
            default -> ((BigDecimal) left).add((BigDecimal) right);
        };
    }

    private Row getField(int index, int field) {
        return (Row) Objects.requireNonNull(elements.get(index).get(field));
    }
}
