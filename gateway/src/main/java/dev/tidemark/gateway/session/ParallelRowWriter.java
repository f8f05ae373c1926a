package dev.tidemark.gateway.session;

import dev.tidemark.core.Cancellation;
import dev.tidemark.core.Row;
import dev.tidemark.gateway.wire.MessageWriter;
import dev.tidemark.sql.value.OutputExpansion;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.function.Function;

/** Encodes the rows of a large result in chunks on other threads, and writes the chunks in order. For the session's thread only. */
final class ParallelRowWriter {
    private static final int MAX_PENDING_CHUNK_COUNT = 4;
    /** The expanded size of the rows at which a chunk ends. A row of this size is encoded on the thread of the session. */
    private static final int CHUNK_BYTES = 384 << 10;

    private final Executor executor;
    private final MessageWriter writer;
    private final Consumer<Row> largeRowEncoder;
    private final Function<MessageWriter, Consumer<Row>> encoderFactory;
    private final OutputExpansion expansion;
    private final Cancellation cancellation;
    private final Deque<CompletableFuture<byte[]>> pendingChunks = new ArrayDeque<>();
    private List<Row> rows = new ArrayList<>();
    private long rowBytes;

    /** {@code encoderFactory} returns a function that writes the message of a row. Any thread may call it. */
    ParallelRowWriter(
            MessageWriter writer,
            Consumer<Row> largeRowEncoder,
            Function<MessageWriter, Consumer<Row>> encoderFactory,
            OutputExpansion expansion,
            Executor executor,
            Cancellation cancellation) {
        this.executor = executor;
        this.writer = writer;
        this.largeRowEncoder = largeRowEncoder;
        this.encoderFactory = encoderFactory;
        this.expansion = expansion;
        this.cancellation = cancellation;
    }

    /** Blocks while the client is far behind. */
    void writeRow(Row row) {
        long sizeBytes = row.estimateHeapBytes() + expansion.estimateTotalBytes(row);
        if (sizeBytes >= CHUNK_BYTES) {
            finish();
            largeRowEncoder.accept(row);
            writer.getOutput().flushIfFull(cancellation);
            return;
        }
        rows.add(row);
        rowBytes += sizeBytes;
        if (rowBytes >= CHUNK_BYTES) {
            submitChunk();
        }
    }

    /** Writes the rows that are still pending. */
    void finish() {
        if (!rows.isEmpty()) {
            submitChunk();
        }
        while (!pendingChunks.isEmpty()) {
            writeOldestChunk();
        }
    }

    private void submitChunk() {
        List<Row> chunk = rows;
        rows = new ArrayList<>(chunk.size());
        rowBytes = 0;
        pendingChunks.add(CompletableFuture.supplyAsync(
                () -> writer.encodeMessages(target -> chunk.forEach(encoderFactory.apply(target))), executor));
        if (pendingChunks.size() > MAX_PENDING_CHUNK_COUNT) {
            writeOldestChunk();
        }
    }

    private void writeOldestChunk() {
        byte[] messages = cancellation.await(pendingChunks.remove());
        writer.getOutput().writeBytes(messages);
        writer.getOutput().flushIfFull(cancellation);
    }
}
