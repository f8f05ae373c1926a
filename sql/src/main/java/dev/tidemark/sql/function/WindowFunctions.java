package dev.tidemark.sql.function;

import com.google.common.base.Splitter;
import com.google.common.collect.Iterators;
import dev.tidemark.core.Interval;
import dev.tidemark.core.Row;
import dev.tidemark.core.SqlException;
import dev.tidemark.core.SqlState;
import dev.tidemark.core.SqlType;
import dev.tidemark.core.ValueCodec;
import dev.tidemark.core.Values;
import dev.tidemark.sql.expression.Expression;
import dev.tidemark.sql.plan.Plan;
import dev.tidemark.sql.syntax.WindowFrame;
import dev.tidemark.sql.value.Floats;
import dev.tidemark.sql.value.Intervals;
import it.unimi.dsi.fastutil.ints.IntIterators;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import java.util.Objects;
import java.util.function.BinaryOperator;
import java.util.function.Function;
import java.util.function.IntFunction;
import java.util.function.IntUnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The set-returning function that evaluates window functions over one partition.
 *
 * <p>Its arguments are an array of the partition's rows in order, and the name of each function. An element of the array is a
 * record of records: the columns to output, the sort keys, and the arguments of each function.
 */
public final class WindowFunctions {
    public static final String FUNCTION = "$window";

    /** Follows the name of a function whose results cluster version 6 has changed. */
    public static final String REVISED_SUFFIX = "#2";

    private static final int OUTPUT_FIELD = 0;
    private static final int SORT_KEY_FIELD = 1;

    private static final int FRAME_OPERAND_COUNT = 3;

    /** They stay encoded, because a decoded element is a dozen objects, and the garbage collector pays for each. */
    private final @Nullable Object[] elements;

    private final WindowPartition partition;

    private WindowFunctions(Row array) {
        elements = array.getValues();
        partition = new WindowPartition(elements.length, index -> getField(index, SORT_KEY_FIELD));
    }

    /**
     * Returns the name of {@code function} over {@code frame}. If that has an offset, the arguments must end with the operands of
     * {@link WindowPartition#computeFrames}.
     */
    public static String formatName(String function, WindowFrame frame, boolean descending) {
        return frame.equals(WindowFrame.DEFAULT)
                ? function
                : String.join(
                        " ",
                        function,
                        frame.unit().name(),
                        frame.start().name(),
                        frame.end().name(),
                        descending ? "DESC" : "ASC");
    }

    /** Returns whether {@code node} evaluates a function with {@link #REVISED_SUFFIX}. */
    public static boolean callsRevisedFunction(Plan node) {
        return node instanceof Plan.FlatMap window
                && window.function().equals(FUNCTION)
                && window.arguments().stream()
                        .anyMatch(argument -> argument instanceof Expression.Constant constant
                                && constant.value() instanceof String name
                                && name.contains(REVISED_SUFFIX));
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
        List<IntFunction<@Nullable Object>> results = new ArrayList<>();
        for (int index = 1; index < arguments.getWidth(); index++) {
            results.add(window.evaluateFunction(String.valueOf(arguments.get(index)), SORT_KEY_FIELD + index));
        }
        return Iterators.transform(
                IntIterators.fromTo(0, window.elements.length), index -> window.createOutput(index, results));
    }

    private Row createOutput(int index, List<IntFunction<@Nullable Object>> results) {
        @Nullable Object[] passed = getField(index, OUTPUT_FIELD).getValues();
        @Nullable Object[] values = Arrays.copyOf(passed, passed.length + results.size());
        for (int result = 0; result < results.size(); result++) {
            values[passed.length + result] = results.get(result).apply(index);
        }
        return Row.of(values);
    }

    /** Returns the value for each row of the function whose arguments are in {@code field}. */
    private IntFunction<@Nullable Object> evaluateFunction(String name, int field) {
        int rowCount = elements.length;
        IntUnaryOperator firstPeer = index -> partition.getGroupStart(partition.getGroupNumber(index));
        return switch (name) {
            case "row_number" -> index -> index + 1L;
            case "rank" -> index -> firstPeer.applyAsInt(index) + 1L;
            case "dense_rank" -> index -> partition.getGroupNumber(index) + 1L;
            case "percent_rank" -> index -> firstPeer.applyAsInt(index) / Math.max(rowCount - 1.0, 1);
            case "cume_dist" ->
                index -> partition.getGroupStart(partition.getGroupNumber(index) + 1L) / (double) rowCount;
            case "ntile" -> {
                Long tileCount = (Long) getField(0, field).get(0);
                yield index -> findTile(index, tileCount);
            }
            case "ntile#2" -> {
                // As in PostgreSQL, the first tile starts at the first row whose argument is not NULL.
                int start = IntStream.range(0, rowCount)
                        .filter(index -> getField(index, field).get(0) != null)
                        .findFirst()
                        .orElse(0);
                Long tileCount = (Long) getField(start, field).get(0);
                yield index -> index < start ? null : findTile(index - start, tileCount);
            }
            case "lag" -> index -> findNeighborValue(index, -1, field);
            case "lead" -> index -> findNeighborValue(index, 1, field);
            default -> evaluateOverFrames(Splitter.on(' ').splitToList(name), decodeColumns(field));
        };
    }

    /** {@code words} are those of {@link #formatName}, and each of {@code arguments} has a value for each row. */
    private IntFunction<@Nullable Object> evaluateOverFrames(List<String> words, List<@Nullable Object[]> arguments) {
        WindowFrame frame = words.size() == 1
                ? WindowFrame.DEFAULT
                : new WindowFrame(
                        WindowFrame.Unit.valueOf(words.get(1)),
                        WindowFrame.Edge.valueOf(words.get(2)),
                        WindowFrame.Edge.valueOf(words.get(3)));
        List<@Nullable Object[]> operands =
                arguments.subList(Math.max(0, arguments.size() - FRAME_OPERAND_COUNT), arguments.size());
        WindowPartition.Frames frames =
                partition.computeFrames(frame, words.getLast().equals("DESC"), operands);
        int[] starts = frames.starts();
        int[] ends = frames.ends();
        @Nullable Object[] values = arguments.getFirst();
        Function<BinaryOperator<Object>, IntFunction<@Nullable Object>> aggregation = combiner -> {
            RangeAggregator aggregator = new RangeAggregator(values, combiner);
            return index -> aggregator.combineRange(starts[index], ends[index]);
        };
        return switch (words.getFirst()) {
            case "first_value" -> index -> starts[index] < ends[index] ? values[starts[index]] : null;
            case "last_value" -> index -> starts[index] < ends[index] ? values[ends[index] - 1] : null;
            case "nth_value" ->
                index -> arguments.get(1)[index] instanceof Long number
                                && checkPositive(number, SqlState.INVALID_ARGUMENT_FOR_NTH_VALUE, "nth_value")
                                        <= ends[index] - starts[index]
                        ? values[(int) (starts[index] + number - 1)]
                        : null;
            case "count" -> {
                long[] counts = new long[values.length + 1];
                IntStream.range(0, values.length)
                        .forEach(index -> counts[index + 1] = counts[index] + (values[index] == null ? 0 : 1));
                yield index -> counts[ends[index]] - counts[starts[index]];
            }
            case "sum" -> aggregation.apply(WindowFunctions::addNumbers);
            case "sum#2" -> {
                FrameSums sums = new FrameSums(values);
                yield index -> sums.sumRange(starts[index], ends[index]);
            }
            case "min" -> aggregation.apply(BinaryOperator.minBy(Values::compare));
            case "max" -> aggregation.apply(BinaryOperator.maxBy(Values::compare));
            case "array_agg", "string_agg" ->
                index -> Aggregates.collectValues(
                        words.getFirst(),
                        Arrays.stream(values, starts[index], ends[index])
                                .filter(Objects::nonNull)
                                .map(Row.class::cast)
                                .toList());
            default -> throw new IllegalArgumentException("unknown window function " + words);
        };
    }

    /** The first tiles get one row more than the others. */
    private @Nullable Long findTile(int index, @Nullable Long tileCount) {
        if (tileCount == null) {
            return null;
        }
        long size = elements.length / checkPositive(tileCount, SqlState.INVALID_ARGUMENT_FOR_NTILE, "ntile");
        long largeTileCount = elements.length % tileCount;
        return 1 + (index < largeTileCount * (size + 1) ? index / (size + 1) : (index - largeTileCount) / size);
    }

    private static long checkPositive(long argument, SqlState state, String function) {
        if (argument <= 0) {
            throw new SqlException(state, "argument of " + function + " must be greater than zero");
        }
        return argument;
    }

    /** The arguments in {@code field} are the value, the offset and the default. */
    private @Nullable Object findNeighborValue(int index, int direction, int field) {
        Row arguments = getField(index, field);
        if (!(arguments.get(1) instanceof Long offset)) {
            return null;
        }
        long neighbor = index + direction * offset;
        return neighbor >= 0 && neighbor < elements.length
                ? getField((int) neighbor, field).get(0)
                : arguments.get(2);
    }

    /** A sum is a {@code Long} only for 32-bit values, of which a partition has too few to overflow. */
    private static Object addNumbers(Object left, Object right) {
        return switch (left) {
            case Long value -> value + (Long) right;
            case Double value ->
                Floats.checkResult(value + (Double) right, value.isInfinite() || ((Double) right).isInfinite(), true);
            case Interval value -> Intervals.add(value, (Interval) right);
            default -> ((BigDecimal) left).add((BigDecimal) right);
        };
    }

    /** Returns the values of each argument in {@code field}. */
    private List<@Nullable Object[]> decodeColumns(int field) {
        List<@Nullable Object[]> columns = new ArrayList<>();
        for (int index = 0; index < elements.length; index++) {
            @Nullable Object[] values = getField(index, field).getValues();
            for (int column = 0; column < values.length; column++) {
                if (index == 0) {
                    columns.add(new Object[elements.length]);
                }
                columns.get(column)[index] = values[column];
            }
        }
        return columns;
    }

    private Row getField(int index, int field) {
        return (Row) Objects.requireNonNull(
                ValueCodec.decodeColumn(((Row) Objects.requireNonNull(elements[index])).getEncoded(), field));
    }
}
