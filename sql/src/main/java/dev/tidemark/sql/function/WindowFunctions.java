package dev.tidemark.sql.function;

import com.google.common.base.Splitter;
import dev.tidemark.core.Interval;
import dev.tidemark.core.Row;
import dev.tidemark.core.SqlException;
import dev.tidemark.core.SqlState;
import dev.tidemark.core.SqlType;
import dev.tidemark.core.Values;
import dev.tidemark.sql.expression.Expression;
import dev.tidemark.sql.syntax.WindowFrame;
import dev.tidemark.sql.value.Floats;
import dev.tidemark.sql.value.Intervals;
import java.math.BigDecimal;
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

    private static final int OUTPUT_FIELD = 0;
    private static final int SORT_KEY_FIELD = 1;

    private static final int FRAME_OPERAND_COUNT = 3;

    private final List<Row> elements;
    private final WindowPartition partition;

    private WindowFunctions(Row array) {
        elements = Arrays.stream(array.getValues()).map(Row.class::cast).toList();
        partition = new WindowPartition(listFields(SORT_KEY_FIELD));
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
        List<IntFunction<@Nullable Object>> results = IntStream.range(1, arguments.getWidth())
                .mapToObj(
                        index -> window.evaluateFunction(String.valueOf(arguments.get(index)), SORT_KEY_FIELD + index))
                .toList();
        return IntStream.range(0, partition.getWidth())
                .mapToObj(index -> window.getField(index, OUTPUT_FIELD)
                        .concat(Row.of(results.stream()
                                .map(values -> values.apply(index))
                                .toArray())))
                .iterator();
    }

    /** Returns the value for each row of the function whose arguments are in {@code field}. */
    private IntFunction<@Nullable Object> evaluateFunction(String name, int field) {
        int rowCount = elements.size();
        IntUnaryOperator firstPeer = index -> partition.getGroupStart(partition.getGroupNumber(index));
        return switch (name) {
            case "row_number" -> index -> index + 1L;
            case "rank" -> index -> firstPeer.applyAsInt(index) + 1L;
            case "dense_rank" -> index -> partition.getGroupNumber(index) + 1L;
            case "percent_rank" -> index -> firstPeer.applyAsInt(index) / Math.max(rowCount - 1.0, 1);
            case "cume_dist" ->
                index -> partition.getGroupStart(partition.getGroupNumber(index) + 1L) / (double) rowCount;
            case "ntile" -> index -> findTile(index, (Long) getField(0, field).get(0));
            case "lag" -> index -> findNeighborValue(index, -1, field);
            case "lead" -> index -> findNeighborValue(index, 1, field);
            default -> evaluateOverFrames(Splitter.on(' ').splitToList(name), listFields(field));
        };
    }

    /** {@code words} are those of {@link #formatName}. */
    private IntFunction<@Nullable Object> evaluateOverFrames(List<String> words, List<Row> arguments) {
        WindowFrame frame = words.size() == 1
                ? WindowFrame.DEFAULT
                : new WindowFrame(
                        WindowFrame.Unit.valueOf(words.get(1)),
                        WindowFrame.Edge.valueOf(words.get(2)),
                        WindowFrame.Edge.valueOf(words.get(3)));
        List<Row> operands = frame.start().hasOffset() || frame.end().hasOffset()
                ? arguments.stream()
                        .map(row -> row.slice(row.getWidth() - FRAME_OPERAND_COUNT, row.getWidth()))
                        .toList()
                : List.of();
        WindowPartition.Frames frames =
                partition.computeFrames(frame, words.getLast().equals("DESC"), operands);
        int[] starts = frames.starts();
        int[] ends = frames.ends();
        @Nullable Object[] values = arguments.stream().map(row -> row.get(0)).toArray();
        Function<BinaryOperator<Object>, IntFunction<@Nullable Object>> aggregation = combiner -> {
            RangeAggregator aggregator = new RangeAggregator(values, combiner);
            return index -> aggregator.combineRange(starts[index], ends[index]);
        };
        return switch (words.getFirst()) {
            case "first_value" -> index -> starts[index] < ends[index] ? values[starts[index]] : null;
            case "last_value" -> index -> starts[index] < ends[index] ? values[ends[index] - 1] : null;
            case "nth_value" ->
                index -> arguments.get(index).get(1) instanceof Long number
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
        long size = elements.size() / checkPositive(tileCount, SqlState.INVALID_ARGUMENT_FOR_NTILE, "ntile");
        long largeTileCount = elements.size() % tileCount;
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
        return neighbor >= 0 && neighbor < elements.size()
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

    private List<Row> listFields(int field) {
        return IntStream.range(0, elements.size())
                .mapToObj(index -> getField(index, field))
                .toList();
    }

    private Row getField(int index, int field) {
        return (Row) Objects.requireNonNull(elements.get(index).get(field));
    }
}
