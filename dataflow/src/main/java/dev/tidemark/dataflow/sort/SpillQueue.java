package dev.tidemark.dataflow.sort;

import com.google.common.collect.Iterators;
import dev.tidemark.core.ByteWriter;
import dev.tidemark.core.Bytes;
import dev.tidemark.core.Update;
import dev.tidemark.dataflow.source.Cursors;
import dev.tidemark.dataflow.source.UpdateCursor;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Queue;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Updates in a temporary file, which are read back in the order of addition. One thread at a time uses it. */
public final class SpillQueue implements AutoCloseable {
    private static final int BLOCK_BYTES = 1 << 16;

    private final SpillFile file = new SpillFile();
    private final Queue<Supplier<byte[]>> blocks = new ArrayDeque<>();
    private ByteWriter lastBlock = new ByteWriter(0);

    public void add(Update update) {
        EncodedEntry.write(lastBlock, Bytes.EMPTY.getArray(), 0, update.row().getEncoded(), update.diff());
        if (lastBlock.getLength() >= BLOCK_BYTES) {
            blocks.add(file.writeBlock(takeLastBlock()));
        }
    }

    /** Removes and returns the oldest updates, or returns null if there are none. */
    public @Nullable List<Update> pollBatch() {
        return decodeBlock(blocks.isEmpty() ? takeLastBlock() : blocks.remove().get());
    }

    /** Returns the updates without removing them. The queue must not change while the cursor is open. */
    public UpdateCursor openCursor() {
        Iterator<Supplier<byte[]>> remaining = Iterators.concat(
                blocks.iterator(), Iterators.<Supplier<byte[]>>singletonIterator(lastBlock::toByteArray));
        return Cursors.create(
                () -> remaining.hasNext() ? decodeBlock(remaining.next().get()) : null, () -> {});
    }

    private static @Nullable List<Update> decodeBlock(byte[] block) {
        List<Update> batch = new ArrayList<>();
        EncodedEntry entry = new EncodedEntry();
        for (int offset = 0; offset < block.length; ) {
            offset = entry.moveTo(block, offset);
            batch.add(new Update(entry.copyRow(), entry.getDiff()));
        }
        return batch.isEmpty() ? null : batch;
    }

    private byte[] takeLastBlock() {
        byte[] block = lastBlock.toByteArray();
        lastBlock = new ByteWriter(0);
        return block;
    }

    @Override
    public void close() {
        file.close();
    }
}
