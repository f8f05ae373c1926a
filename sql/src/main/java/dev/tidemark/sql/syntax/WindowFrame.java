package dev.tidemark.sql.syntax;

/** The shape of a window frame, without its offsets. */
public record WindowFrame(Unit unit, Edge start, Edge end) {
    /** From the first row to the last peer of the current one. */
    public static final WindowFrame DEFAULT = new WindowFrame(Unit.RANGE, Edge.UNBOUNDED_PRECEDING, Edge.CURRENT_ROW);

    /** What an offset counts. Stored plans hold the names. */
    public enum Unit {
        ROWS,
        RANGE,
        GROUPS
    }

    /** The positions of a start or an end, in order. Stored plans hold the names. */
    public enum Edge {
        UNBOUNDED_PRECEDING,
        PRECEDING,
        CURRENT_ROW,
        FOLLOWING,
        UNBOUNDED_FOLLOWING;

        public boolean hasOffset() {
            return this == PRECEDING || this == FOLLOWING;
        }
    }

    public boolean isWholePartition() {
        return start == Edge.UNBOUNDED_PRECEDING && end == Edge.UNBOUNDED_FOLLOWING;
    }
}
