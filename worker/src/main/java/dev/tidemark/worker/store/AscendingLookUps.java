package dev.tidemark.worker.store;

import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Looks up the rows of consecutive index entries. Where an index ascends with the primary key, as one on a time of creation does, each
 * row follows the previous one, and a cursor reaches it faster than a look-up in every layer. Not thread-safe.
 */
public final class AscendingLookUps {
    /** A cursor seeks in every layer, so it starts only after this many ascending keys. */
    private static final int MIN_ASCENDING_COUNT = 32;

    private static final int MAX_STEP_COUNT = 4;

    private final Snapshot rows;
    private byte[] previousKey = Cursor.NO_BYTES;
    private int ascendingCount;
    private @Nullable Cursor cursor;

    /** Whether {@link #cursor} is at an entry, and no entry lies between {@link #previousKey} and it. */
    private boolean isPositioned;

    public AscendingLookUps(Snapshot rows) {
        this.rows = rows;
    }

    /** Returns the same as {@link Snapshot#get}. The caller must not modify {@code key} afterwards. */
    public byte @Nullable [] get(byte[] key) {
        boolean isAscending = Keys.compare(key, key.length, previousKey, previousKey.length) > 0;
        previousKey = key;
        ascendingCount = isAscending ? ascendingCount + 1 : 0;
        isPositioned =
                isAscending && (isPositioned ? tryStepTo(key) : ascendingCount >= MIN_ASCENDING_COUNT && seekKey(key));
        if (!isPositioned) {
            return rows.get(key);
        }
        return Objects.requireNonNull(cursor).compareKey(key) == 0 ? cursor.copyValue() : null;
    }

    private boolean seekKey(byte[] key) {
        if (cursor == null) {
            cursor = rows.openCursor();
        }
        ascendingCount = 0;
        return cursor.seek(key);
    }

    private boolean tryStepTo(byte[] key) {
        Cursor entry = Objects.requireNonNull(cursor);
        for (int stepCount = 0; entry.compareKey(key) < 0; stepCount++) {
            if (stepCount == MAX_STEP_COUNT || !entry.next()) {
                ascendingCount = 0;
                return false;
            }
        }
        return true;
    }
}
