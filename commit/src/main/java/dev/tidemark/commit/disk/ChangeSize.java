package dev.tidemark.commit.disk;

import dev.tidemark.commit.format.ChunkData;
import dev.tidemark.commit.format.ChunkReference;
import dev.tidemark.core.ByteReader;
import java.util.List;

/** The size of the rows that a transaction inserts and retracts. An update does both. */
public record ChangeSize(long insertedBytes, long retractedBytes, long retractedRowCount) {
    public static final ChangeSize ZERO = new ChangeSize(0, 0, 0);
    /** An update that lengthens its rows by no more, as a counter or a status does, is not growth. */
    private static final int MAX_UPDATE_GROWTH_BYTES = 32;

    public ChangeSize addChunks(List<ChunkData> chunks) {
        long inserted = insertedBytes;
        long retracted = retractedBytes;
        long rowCount = retractedRowCount;
        for (ChunkData chunk : chunks) {
            ByteReader reader = new ByteReader(chunk.updates().getArray());
            while (reader.hasRemaining()) {
                boolean isRetraction = reader.readSigned() < 0;
                int length = reader.readCount();
                reader.skip(length);
                if (isRetraction) {
                    retracted += length;
                    rowCount++;
                } else {
                    inserted += length;
                }
            }
        }
        return new ChangeSize(inserted, retracted, rowCount);
    }

    public ChangeSize addReference(ChunkReference reference) {
        return new ChangeSize(
                insertedBytes,
                retractedBytes + reference.rows().byteCount(),
                retractedRowCount + reference.rows().rowCount());
    }

    public long getByteCount() {
        return insertedBytes + retractedBytes;
    }

    /** A large deletion also inserts rows, to cancel the retractions that concurrent writes have invalidated. */
    public boolean isDeletion() {
        return 2 * insertedBytes <= retractedBytes;
    }

    public boolean isGrowth() {
        return insertedBytes > retractedBytes + MAX_UPDATE_GROWTH_BYTES * retractedRowCount;
    }
}
