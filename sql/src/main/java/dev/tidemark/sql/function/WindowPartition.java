package dev.tidemark.sql.function;

import dev.tidemark.core.Row;
import dev.tidemark.core.Values;
import dev.tidemark.sql.syntax.WindowFrame;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.List;

/** The peer groups of one sorted partition, and the frames of its rows. <em>Peers</em> are rows with equal sort keys. */
final class WindowPartition {
    /** The 0-based number of each row's peer group. */
    private final int[] groupNumbers;

    /** The index of the first row of each peer group, followed by the number of rows. */
    private final IntArrayList groupStarts = new IntArrayList();

    /** The rows of the frame of row {@code i} are those from {@code starts[i]} up to, but without, {@code ends[i]}. */
    record Frames(int[] starts, int[] ends) {}

    WindowPartition(List<Row> sortKeys) {
        groupNumbers = new int[sortKeys.size()];
        for (int index = 0; index < groupNumbers.length; index++) {
            if (index == 0 || Values.compare(sortKeys.get(index - 1), sortKeys.get(index)) != 0) {
                groupStarts.add(index);
            }
            groupNumbers[index] = groupStarts.size() - 1;
        }
        groupStarts.add(groupNumbers.length);
    }

    int getGroupNumber(int index) {
        return groupNumbers[index];
    }

    /** Returns the index of the first row of the peer group {@code groupNumber}, which may lie outside the partition. */
    int getGroupStart(long groupNumber) {
        return groupStarts.getInt(Math.clamp(groupNumber, 0, groupStarts.size() - 1));
    }

    /**
     * Returns the frame of each row.
     *
     * @param operands for each row of a frame with offsets: its sort key, and the offsets of the start and the end. For RANGE, the
     *     last two are the sort key with those offsets applied.
     */
    Frames computeFrames(WindowFrame frame, boolean descending, List<Row> operands) {
        int rowCount = groupNumbers.length;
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
            WindowFrame.Unit unit, WindowFrame.Edge edge, int side, int index, boolean descending, List<Row> operands) {
        int rowCount = groupNumbers.length;
        if (edge == WindowFrame.Edge.UNBOUNDED_PRECEDING || edge == WindowFrame.Edge.UNBOUNDED_FOLLOWING) {
            return side * rowCount;
        }
        Object operand = edge.hasOffset() ? operands.get(index).get(1 + side) : null;
        if (unit == WindowFrame.Unit.RANGE && operand != null) {
            return findValue(operand, side, index, descending, operands);
        }
        long offset = operand == null
                ? 0
                : Math.min((Long) operand, rowCount) * (edge == WindowFrame.Edge.PRECEDING ? -1 : 1);
        return unit == WindowFrame.Unit.ROWS
                ? Math.clamp(index + offset + side, 0, rowCount)
                : getGroupStart(groupNumbers[index] + offset + side);
    }

    /** Returns the index of the first row that sorts after {@code value}, or for the start also with it. */
    private static int findValue(Object value, int side, int currentIndex, boolean descending, List<Row> operands) {
        int low = 0;
        for (int high = operands.size(); low < high; ) {
            int middle = (low + high) >>> 1;
            Object key = operands.get(middle).get(0);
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
