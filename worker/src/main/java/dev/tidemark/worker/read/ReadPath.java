package dev.tidemark.worker.read;

import dev.tidemark.worker.table.DeltaTarget;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A way to find the selected rows of one partition.
 *
 * @param source the table itself, one of its indexes, or one of its accumulations
 * @param ranges disjoint and ascending
 * @param isPointLookUp whether each range starts with a whole primary key and holds no other
 * @param coversCondition whether all rows in {@code ranges} satisfy the key condition of the read
 * @param order the requested order, if the scan can stop early
 */
record ReadPath(
        DeltaTarget source,
        List<KeyRange> ranges,
        boolean isPointLookUp,
        boolean coversCondition,
        @Nullable OrderMatch order) {
    /** Returns this path through the same table, index or accumulation of another partition. */
    ReadPath replaceSource(DeltaTarget newSource) {
        return new ReadPath(newSource, ranges, isPointLookUp, coversCondition, order);
    }
}
