package dev.tidemark.commit.change;

import dev.tidemark.commit.format.ChunkData;
import dev.tidemark.commit.format.ChunkReference;
import dev.tidemark.commit.format.KeyBounds;
import dev.tidemark.core.Row;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The part of a change set that a worker computed from one page, ready to be staged.
 *
 * @param reference retractions that are not in {@code chunks}
 * @param keyBounds by table id, the bounds of the keys in {@code chunks} and {@code reference}
 * @param newKeyBounds the same for the keys that must be checked for uniqueness
 * @param rowCount the addition to the statement's row count
 */
public record EncodedChanges(
        List<ChunkData> chunks,
        @Nullable ChunkReference reference,
        Map<Integer, KeyBounds> keyBounds,
        Map<Integer, KeyBounds> newKeyBounds,
        long rowCount,
        List<Row> returningRows) {}
