package dev.tidemark.gateway.stage;

import dev.tidemark.core.Bytes;
import dev.tidemark.core.Row;
import dev.tidemark.core.Update;
import dev.tidemark.dataflow.sort.SpillQueue;
import java.util.Objects;
import java.util.function.ObjIntConsumer;
import org.jspecify.annotations.Nullable;

/** The keys of a {@link Stage} that await a validation and do not fit in memory. It has a temporary file only while it has keys. Not thread-safe. */
final class SpilledKeys implements AutoCloseable {
    private @Nullable SpillQueue queue;
    private long keyCount;

    void addKey(int tableId, Bytes key) {
        queue = queue == null ? new SpillQueue() : queue;
        queue.add(new Update(Row.of((long) tableId, key), 1));
        keyCount++;
    }

    long getKeyCount() {
        return keyCount;
    }

    /** Removes some keys, of which there must be any, and passes each with the id of its table to {@code consumer}. */
    void pollKeys(ObjIntConsumer<Bytes> consumer) {
        for (Update update :
                Objects.requireNonNull(Objects.requireNonNull(queue).pollBatch())) {
            consumer.accept((Bytes) Objects.requireNonNull(update.row().get(1)), (int)
                    update.row().getLong(0));
            keyCount--;
        }
        if (keyCount == 0) {
            close();
        }
    }

    /** Discards all keys. Further ones may be added. */
    @Override
    public void close() {
        if (queue != null) {
            queue.close();
        }
        queue = null;
        keyCount = 0;
    }
}
