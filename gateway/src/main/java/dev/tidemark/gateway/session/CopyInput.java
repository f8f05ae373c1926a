package dev.tidemark.gateway.session;

import com.google.common.base.Verify;
import com.google.common.hash.HashCode;
import com.google.common.hash.Hasher;
import dev.tidemark.core.Row;
import dev.tidemark.core.SqlError;
import dev.tidemark.core.SqlState;
import dev.tidemark.core.Update;
import dev.tidemark.core.memory.MemoryContext;
import dev.tidemark.dataflow.source.UpdateBatch;
import dev.tidemark.gateway.admission.MemoryAccount;
import dev.tidemark.gateway.monitor.SessionActivity;
import dev.tidemark.gateway.statement.ClientInput;
import dev.tidemark.gateway.wire.ConnectionClosedException;
import dev.tidemark.gateway.wire.FrontendMessage;
import dev.tidemark.gateway.wire.FrontendMessage.Signal;
import dev.tidemark.gateway.wire.MessageReader;
import dev.tidemark.sql.copy.CopyReader;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The rows of COPY FROM STDIN. A small COPY is received whole before it runs, so that it holds no capacity while its client
 * is slow and commits like an INSERT. A large one is read as the coordinator consumes it.
 */
final class CopyInput implements ClientInput {
    private static final int MAX_PREFETCH_BYTES = 4 << 20;
    private static final int CHUNK_OVERHEAD_BYTES = 32;

    /** One message can hold millions of rows, so it is parsed in slices. */
    private static final int SLICE_BYTES = 64 << 10;

    /** The parser's buffer grows by doubling, and the row that it holds is then decoded. */
    private static final int HEAP_BYTES_PER_ROW_BYTE = 3;

    private final MessageReader reader;
    private final Runnable interruptCheck;
    private final Queue<byte[]> chunks = new ArrayDeque<>();
    private final @Nullable Hasher hasher;
    private @Nullable HashCode dataHash;
    private boolean skipped;
    /** Why the data has ended early. The client may send nothing more, so no later read waits for it. */
    private @Nullable SqlError inputError;

    /** Absent after {@link #close}. */
    private @Nullable CopyReader format;

    private boolean complete;
    private boolean finished;
    private MemoryContext parserMemory = MemoryContext.UNTRACKED;
    private ByteBuffer unparsed = ByteBuffer.allocate(0);
    private int partialRowBytes;
    private long prefetchedBytes;

    /** {@code mayHaveRequestId} is whether the COPY may need {@link #getDataHash}, which costs time for every byte. */
    CopyInput(MessageReader reader, CopyReader format, SessionActivity activity, boolean mayHaveRequestId) {
        hasher = mayHaveRequestId ? StatementDigests.createHasher() : null;
        this.reader = reader;
        this.format = format;
        this.interruptCheck = () -> activity.getCancellation().throwIfCancelled();
    }

    /** Receives data until its end or the prefetch limit, and returns its size. The caller accounts for it from then on. */
    long prefetchData(MemoryAccount memory) {
        parserMemory = memory.getContext().createChild();
        long reservedBytes = 0;
        try {
            for (byte[] chunk; reservedBytes < MAX_PREFETCH_BYTES && (chunk = receiveChunk()) != null; ) {
                memory.reserveBytes(chunk.length + CHUNK_OVERHEAD_BYTES);
                reservedBytes += chunk.length + CHUNK_OVERHEAD_BYTES;
                chunks.add(chunk);
            }
            prefetchedBytes = reservedBytes;
            return reservedBytes;
        } finally {
            memory.releaseBytes(reservedBytes);
        }
    }

    long getPrefetchedBytes() {
        return prefetchedBytes;
    }

    /** Discards the rest of the data.  */
    void skipRemaining() {
        while (!complete) {
            skipped |= receiveChunk() != null;
        }
    }

    /** Returns the hash of all data, and skips what has not been received. Without a hasher it matches no other COPY. */
    HashCode getDataHash() {
        if (dataHash == null) {
            skipRemaining();
            dataHash = hasher != null
                    ? hasher.hash()
                    : HashCode.fromLong(ThreadLocalRandom.current().nextLong());
        }
        return dataHash;
    }

    @Override
    public boolean isComplete() {
        return complete;
    }

    @Override
    public @Nullable List<Update> next() {
        if (finished) {
            return null;
        }
        Verify.verify(!skipped, "the data of COPY is read after a part of it was skipped");
        UpdateBatch batch = new UpdateBatch(1);
        Consumer<Row> collector = row -> batch.add(new Update(row, 1));
        while (!finished && !batch.isFull()) {
            if (unparsed.hasRemaining()) {
                int rowCount = batch.size();
                parseSlice(collector);
                partialRowBytes = batch.size() > rowCount ? 0 : partialRowBytes;
            } else if ((chunks.isEmpty() ? receiveChunk() : chunks.remove()) instanceof byte[] chunk) {
                unparsed = ByteBuffer.wrap(chunk);
            } else {
                Objects.requireNonNull(format).finishInput(collector);
                finished = true;
                close();
            }
        }
        return batch;
    }

    /** Slices grow with an incomplete row, because the parser reads that row again for each. */
    private void parseSlice(Consumer<Row> collector) {
        int length = Math.min(unparsed.remaining(), Math.max(SLICE_BYTES, partialRowBytes / 4));
        partialRowBytes += length;
        long missingBytes =
                (long) HEAP_BYTES_PER_ROW_BYTE * (partialRowBytes - SLICE_BYTES) - parserMemory.getUsedBytes();
        if (missingBytes > 0) {
            parserMemory.acquireBytes(missingBytes);
        }
        Objects.requireNonNull(format).readChunk(unparsed.array(), unparsed.position(), length, collector);
        unparsed.position(unparsed.position() + length);
    }

    /** Frees the buffers, because the transaction keeps this object with its statement, and counts none of them. */
    @Override
    public void close() {
        format = null;
        unparsed = ByteBuffer.allocate(0);
        parserMemory.close();
        chunks.clear();
    }

    private byte @Nullable [] receiveChunk() {
        while (!complete) {
            if (inputError != null) {
                throw inputError.toException();
            }
            interruptCheck.run();
            switch (reader.readMessage(interruptCheck)) {
                case FrontendMessage.CopyData(byte[] data) -> {
                    if (hasher != null) {
                        hasher.putBytes(data);
                    }
                    return data;
                }
                case Signal.COPY_DONE -> complete = true;
                case Signal.SYNC, Signal.FLUSH -> {
                    // A client sends these after Execute, before it knows that the statement is a COPY.
                }
                case Signal.TERMINATE -> throw new ConnectionClosedException();
                case FrontendMessage.CopyFail(String reason) ->
                    inputError = SqlError.of(SqlState.QUERY_CANCELED, "COPY from stdin failed: " + reason);
                case FrontendMessage.Invalid invalid -> inputError = invalid.error();
                default ->
                    throw new ConnectionClosedException(
                            SqlState.PROTOCOL_VIOLATION, "unexpected message during COPY from stdin");
            }
        }
        return null;
    }
}
