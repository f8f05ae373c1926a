package dev.tidemark.commit.format;

import dev.tidemark.core.Bytes;
import dev.tidemark.core.codec.Tag;
import java.util.List;

/** One record in the section of a partition. */
public sealed interface PartitionRecord {
    /**
     * The changes that the transaction at {@code timestamp} made to one table. Each key appears once and {@code oldRow} is
     * exactly the stored row, except in an accumulation table, where each {@code newRow} is an additive row to add.
     */
    @Tag(0x27658E46)
    record Changes(int tableId, long timestamp, List<RowChange> changes) implements PartitionRecord {}

    /**
     * Updates that stay invisible until their stage commits. They are unsorted, and later chunks may cancel earlier ones.
     * The sum over a committed stage has at most one retraction and one insertion per key, except in an accumulation table.
     * No {@link Changes} of a stage's table have the stage's commit timestamp.
     *
     * @param updates the result of {@link LogFormat#writeUpdate} for each update
     */
    @Tag(0x1EB3F42B)
    record Chunk(long stageId, int tableId, Bytes updates) implements PartitionRecord {
        /** Returns the id under which replicas keep the chunks of the second transaction of a stage. */
        public static long getSecondPartId(long stageId) {
            return -stageId;
        }
    }

    /** A {@link Chunk} whose updates each replica derives from its own rows. The timestamp of {@code rows} is not below {@code since}. */
    @Tag(1)
    record ReferencedChunk(long stageId, int tableId, RowReference rows) implements PartitionRecord {}
}
