package dev.tidemark.gateway.coordinator;

import dev.tidemark.commit.protocol.SequencerRequest;
import dev.tidemark.core.Cancellation;
import dev.tidemark.transport.Empty;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;

/**
 * Hands out sequence values from blocks that the log has reserved for this gateway. Any thread may call it.
 *
 * <p>It takes no lock. The waiters of a monitor pass it one at a time, each after a full round of its event loop, so on a busy
 * gateway the queue behind one exhausted block would never end.
 */
final class SequenceCache {
    private static final int MIN_BLOCK_SIZE = 32;
    private static final int MAX_BLOCK_SIZE = 65_536;

    /** A block that is used up within this time is followed by one of twice the size. */
    private static final long BUSY_BLOCK_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

    private final SequencerClient sequencer;
    private final Platform platform;
    private final Map<Integer, Block> blocks = new ConcurrentHashMap<>();

    SequenceCache(SequencerClient sequencer, Platform platform) {
        this.platform = platform;
        this.sequencer = sequencer;
    }

    long allocateValue(int sequenceId, Cancellation cancellation) {
        while (true) {
            Block block = blocks.get(sequenceId);
            block = block != null ? block : blocks.computeIfAbsent(sequenceId, _ -> new Block(0, 0, 0));
            long value = block.nextValue().getAndIncrement();
            if (value < block.endValue()) {
                return value;
            }
            CompletableFuture<Empty> replacement = new CompletableFuture<>();
            CompletableFuture<Empty> running = block.replacement().compareAndExchange(null, replacement);
            if (running == null) {
                replaceBlock(sequenceId, block, replacement, cancellation);
            } else {
                platform.awaitCompletion(running, cancellation);
            }
        }
    }

    /** If it fails, one of the waiters of {@code replacement} takes over. */
    private void replaceBlock(
            int sequenceId, Block block, CompletableFuture<Empty> replacement, Cancellation cancellation) {
        boolean isBusy = block.size() > 0 && platform.getNanos() - block.startNanos() < BUSY_BLOCK_NANOS;
        int size = Math.clamp(isBusy ? block.size() * 2L : block.size() / 2, MIN_BLOCK_SIZE, MAX_BLOCK_SIZE);
        Block next = new Block(0, 0, 0);
        try {
            long firstValue = sequencer
                    .sendRequest(new SequencerRequest.AllocateSequence(sequenceId, size), cancellation)
                    .value();
            next = new Block(firstValue, size, platform.getNanos());
        } finally {
            blocks.put(sequenceId, next);
            replacement.complete(Empty.INSTANCE);
        }
    }

    /** {@code replacement} is set by the first caller that finds no value, and completes when another block has replaced this one. */
    private record Block(
            AtomicLong nextValue,
            long endValue,
            int size,
            long startNanos,
            AtomicReference<@Nullable CompletableFuture<Empty>> replacement) {
        Block(long firstValue, int size, long startNanos) {
            this(new AtomicLong(firstValue), firstValue + size, size, startNanos, new AtomicReference<>());
        }
    }
}
