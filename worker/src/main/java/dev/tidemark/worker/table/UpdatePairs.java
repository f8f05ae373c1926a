package dev.tidemark.worker.table;

import dev.tidemark.core.ByteReader;
import dev.tidemark.core.ByteWriter;
import dev.tidemark.core.Bytes;
import dev.tidemark.core.ValueCodec;
import dev.tidemark.worker.store.Cursor;
import dev.tidemark.worker.store.DeltaLayer;
import dev.tidemark.worker.store.Run;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;

/**
 * Finds the updates of a batch that change an index. An UPDATE stages the old and the new row, whose entries cancel in most indexes,
 * and comparing their columns is several times cheaper than encoding and sorting both entries.
 */
final class UpdatePairs {
    private UpdatePairs() {}

    /** Returns whether many keys have several updates in {@code chunks}, whose sum is {@code rowDeltas}. */
    static boolean areFrequent(List<Bytes> chunks, Run rowDeltas) {
        long updateCount = 0;
        for (Bytes chunk : chunks) {
            for (ByteReader updates = new ByteReader(chunk.getArray()); updates.hasRemaining(); updateCount++) {
                updates.readSigned();
                updates.skip(updates.readCount());
            }
        }
        return 2 * updateCount >= 3 * rowDeltas.getSummary().entryCount();
    }

    /** Returns a chunk with the updates of {@code rowDeltas}, without the pairs that cancel in {@code index}. */
    static Bytes selectUpdates(StoredTable table, Run rowDeltas, SecondaryIndex index) {
        BitSet columns = index.definition().collectInputColumns();
        ByteWriter chunk = new ByteWriter(0);
        Cursor sum = new DeltaLayer(List.of(rowDeltas), table.getKeyspace().getOptions(), 0).openDeltaCursor();
        for (boolean found = sum.seek(new byte[0]); found; found = sum.next()) {
            // A diff list of rows has the encoding of a chunk.
            byte[] diffList = Objects.requireNonNull(sum.copyValue());
            if (!cancelsInColumns(diffList, columns)) {
                chunk.writeRaw(diffList, 0, diffList.length);
            }
        }
        return Bytes.wrap(chunk.toByteArray());
    }

    private static boolean cancelsInColumns(byte[] diffList, BitSet columns) {
        ByteReader list = new ByteReader(diffList);
        long firstDiff = list.readSigned();
        ByteReader first = readRow(list, diffList);
        if (!list.hasRemaining() || list.readSigned() != -firstDiff) {
            return false;
        }
        ByteReader second = readRow(list, diffList);
        if (list.hasRemaining()
                || first.readUnsigned() < columns.length()
                || second.readUnsigned() < columns.length()) {
            return false;
        }
        for (int column = 0; column < columns.length(); column++) {
            int firstStart = first.getPosition();
            int secondStart = second.getPosition();
            ValueCodec.skipValue(first);
            ValueCodec.skipValue(second);
            if (columns.get(column)
                    && !Arrays.equals(
                            diffList, firstStart, first.getPosition(), diffList, secondStart, second.getPosition())) {
                return false;
            }
        }
        return true;
    }

    private static ByteReader readRow(ByteReader list, byte[] array) {
        int length = list.readCount();
        return new ByteReader(array, list.skip(length), length);
    }
}
