package dev.tidemark.sql.function;

import dev.tidemark.core.Row;
import dev.tidemark.core.Values;
import dev.tidemark.sql.syntax.WindowFrame;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.List;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/** The peer groups of one sorted partition, and the frames of its rows. <em>Peers</em> are rows with equal sort keys. */
final class WindowPartition {
    private final int rowCount;
    private final IntFunction<Row> sortKeys;

    /** The 0-based number of each row's peer group. It is computed on first use, because many functions ignore peers. */
    private int @Nullable [] groupNumbers;

    /** The index of the first row of each peer group, followed by the number of rows. */
    private final IntArrayList groupStarts = new IntArrayList();

    /** The rows of the frame of row {@code i} are those from {@code starts[i]} up to, but without, {@code ends[i]}. */
    record Frames(int[] starts, int[] ends) {}

    WindowPartition(int rowCount, IntFunction<Row> sortKeys) {
        this.rowCount = rowCount;
        this.sortKeys = sortKeys;
    }

    int getGroupNumber(int index) {
        if (groupNumbers == null) {
            groupNumbers = new int[rowCount];
            Row previous = null;
            for (int position = 0; position < rowCount; position++) {
                Row keys = sortKeys.apply(position);
                if (Values.compare(previous, keys) != 0) {
                    groupStarts.add(position);
                }
                groupNumbers[position] = groupStarts.size() - 1;
                previous = keys;
            }
            groupStarts.add(rowCount);
        }
        return groupNumbers[index];
    }

    /** Returns the index of the first row of the peer group {@code groupNumber}, which derives from {@link #getGroupNumber} and may lie outside the partition. */
    int getGroupStart(long groupNumber) {
        return groupStarts.getInt(Math.clamp(groupNumber, 0, groupStarts.size() - 1));
    }

    /**
     * Returns the frame of each row.
     *
     * @param operands for a frame with offsets, three arrays with a value for each row: its sort key, and the offsets of the start and the end. For RANGE, the
     *     last two are the sort key with those offsets applied.
     */
    Frames computeFrames(WindowFrame frame, boolean descending, List<@Nullable Object[]> operands) {

        Frames frames = new Frames(new int[rowCount], new int[rowCount]);
        for (int index = 0; index < rowCount; index++) {
            frames.starts[index] = findEdge(frame.unit(), frame.start(), 0, index, descending, operands);
            frames.ends[index] =
                    Math.max(frames.starts[index], findEdge(frame.unit(), frame.end(), 1, index, descending, operands));
        }
        return frames;
    }

    /** {@code side} is 0 for the start, and 1 for the index after the end. */
    private int findEdge(
            WindowFrame.Unit unit,
            WindowFrame.Edge edge,
            int side,
            int index,
            boolean descending,
            List<@Nullable Object[]> operands) {

        if (edge == WindowFrame.Edge.UNBOUNDED_PRECEDING || edge == WindowFrame.Edge.UNBOUNDED_FOLLOWING) {
            return side * rowCount;
        }
        Object operand = edge.hasOffset() ? operands.get(1 + side)[index] : null;
        if (unit == WindowFrame.Unit.RANGE && operand != null) {
            return findValue(operand, side, index, descending, operands);
        }
        long offset = operand == null
                ? 0
                : Math.min((Long) operand, rowCount) * (edge == WindowFrame.Edge.PRECEDING ? -1 : 1);
        return unit == WindowFrame.Unit.ROWS
                ? Math.clamp(index + offset + side, 0, rowCount)
                : getGroupStart(getGroupNumber(index) + offset + side);
    }

    /** Returns the index of the first row that sorts after {@code value}, or for the start also with it. */
    private static int findValue(
            Object value, int side, int currentIndex, boolean descending, List<@Nullable Object[]> operands) {
        int low = 0;
        for (int high = operands.getFirst().length; low < high; ) {
            int middle = (low + high) >>> 1;
            Object key = operands.getFirst()[middle];
            // The key of the current row is not NULL, so it tells on which side the NULLs are.
            int order = key == null
                    ? middle - currentIndex
                    : Integer.signum(Values.compare(key, value)) * (descending ? -1 : 1);
            if (order < side) {
                low = middle + 1;
            } else {
                high = middle;
            }
        }
        return low;
    }
}
