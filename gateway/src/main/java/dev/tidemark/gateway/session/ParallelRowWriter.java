package dev.tidemark.gateway.session;

import dev.tidemark.core.Cancellation;
import dev.tidemark.core.Row;
import dev.tidemark.gateway.wire.MessageWriter;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;

/** Encodes the rows of a large result in chunks on other threads, and writes the chunks in order. For the session's thread only. */
final class ParallelRowWriter {
    private static final int MAX_PENDING_CHUNK_COUNT = 4;
    private static final int MAX_CHUNK_ROW_COUNT = 4096;

    /** The size at which chunks aim, by the width of the rows in the last one. */
    private static final int CHUNK_BYTES = 128 << 10;

    private final MessageWriter writer;
    private final Function<MessageWriter, Consumer<Row>> encoderFactory;
    private final Cancellation cancellation;
    private final Deque<PendingChunk> pendingChunks = new ArrayDeque<>();
    private List<Row> rows = new ArrayList<>();
    private int chunkRowCount = 1;

    private record PendingChunk(int rowCount, CompletableFuture<byte[]> messages) {}

    /** {@code encoderFactory} returns a function that writes the message of a row. Any thread may call it. */
    ParallelRowWriter(
            MessageWriter writer, Function<MessageWriter, Consumer<Row>> encoderFactory, Cancellation cancellation) {
        this.writer = writer;
        this.encoderFactory = encoderFactory;
        this.cancellation = cancellation;
    }

    /** Blocks while the client is far behind. */
    void writeRow(Row row) {
        rows.add(row);
        if (rows.size() >= chunkRowCount) {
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
        rows = new ArrayList<>(chunkRowCount);
        pendingChunks.add(new PendingChunk(
                chunk.size(),
                CompletableFuture.supplyAsync(
                        () -> writer.encodeMessages(target -> chunk.forEach(encoderFactory.apply(target))))));
        if (pendingChunks.size() > MAX_PENDING_CHUNK_COUNT) {
            writeOldestChunk();
        }
    }

    private void writeOldestChunk() {
        PendingChunk chunk = pendingChunks.remove();
        byte[] messages = cancellation.await(chunk.messages());
        chunkRowCount = Math.clamp((long) CHUNK_BYTES * chunk.rowCount() / messages.length, 1, MAX_CHUNK_ROW_COUNT);
        writer.getOutput().writeBytes(messages);
        writer.getOutput().flushIfFull(cancellation);
    }
}
