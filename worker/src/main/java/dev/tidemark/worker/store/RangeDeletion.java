package dev.tidemark.worker.store;

import dev.tidemark.commit.format.KeyBounds;
import dev.tidemark.commit.format.RowRange;
import dev.tidemark.core.Bytes;
import dev.tidemark.core.KeyCodec;
import dev.tidemark.core.Row;

/**
 * Deletes at {@code timestamp} each row that is in {@code range} at {@code timestamp - 1}. It is part of the manifest.
 *
 * @param missingValues for each column that {@code range} tests, its value in the rows that were written before it was added
 * @param primaryKeys bounds of the keys of the deleted rows
 * @param rowCount the number of deleted rows in this partition. No result depends on it.
 */
public record RangeDeletion(
        long timestamp, RowRange range, Row missingValues, KeyBounds primaryKeys, long rowCount, Test test) {
    /** How one keyspace recognizes the entries of the deleted rows. */
    public enum Test {
        /** Its keys start with the columns of the range. */
        KEY,
        /** Its values are the rows. */
        VALUE,
        /** It is an index in another order, and looks up the row of each entry until a background pass has added their tombstones. */
        LOOK_UP
    }

    public RangeDeletion withTest(Test newTest) {
        return new RangeDeletion(timestamp, range, missingValues, primaryKeys, rowCount, newTest);
    }

    /** Returns whether {@code layer} may hold versions that this deletes and that no merge has removed. */
    boolean affectsLayer(Layer layer) {
        return layer.getMinTimestamp() < timestamp && layer.getPurgeTimestamp() < timestamp;
    }

    /** Returns whether this deletes every version that the {@code earlier} one does. */
    boolean subsumes(RangeDeletion earlier) {
        return test != Test.LOOK_UP && test == earlier.test && range.encloses(earlier.range);
    }

    /** Returns a deletion with the effect of this one and of {@code earlier}, which it subsumes. */
    RangeDeletion absorb(RangeDeletion earlier) {
        return new RangeDeletion(
                timestamp, range, missingValues, KeyBounds.unite(primaryKeys, earlier.primaryKeys), rowCount, test);
    }

    /** Returns whether the first and the last key of {@code run} enclose any that this may delete. It is an estimate for long keys. */
    boolean overlapsRun(Run run) {
        Bytes lower = test == Test.KEY ? range.lower() : primaryKeys.minKey();
        Bytes upper = test == Test.KEY ? range.upper() : primaryKeys.maxKey();
        return run.getSummary().firstKey().compareTo(upper) <= 0
                && KeyCodec.getPrefixEnd(run.getSummary().lastKey()).compareTo(lower) >= 0;
    }
}
