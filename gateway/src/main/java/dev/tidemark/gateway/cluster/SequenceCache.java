package dev.tidemark.gateway.cluster;

import dev.tidemark.core.Cancellation;
import dev.tidemark.transport.Empty;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;

/**
 * Hands out the values of sequences with {@code CACHE n}, from one block of each per gateway. Any thread may call it.
 *
 * <p>It takes no lock. The waiters of a monitor pass it one at a time, each after a full round of its event loop, so on a busy
 * gateway the queue behind one exhausted block would never end.
 */
public final class SequenceCache {
    private final BlockSource source;
    private final Platform platform;
    private final Map<Integer, Block> blocks = new ConcurrentHashMap<>();

    /** See {@link SequenceClient#allocateBlock}. */
    interface BlockSource {
        long allocateBlock(int sequenceId, int count, Cancellation cancellation);
    }

    SequenceCache(BlockSource source, Platform platform) {
        this.source = source;
        this.platform = platform;
    }

    /** If the block is exhausted, the next one has {@code blockSize} values. */
    public long allocateValue(int sequenceId, int blockSize, Cancellation cancellation) {
        while (true) {
            Block block = blocks.get(sequenceId);
            block = block != null ? block : blocks.computeIfAbsent(sequenceId, _ -> new Block(0, 0));
            long value = block.nextValue().getAndIncrement();
            if (value < block.endValue()) {
                return value;
            }
            CompletableFuture<Empty> replacement = new CompletableFuture<>();
            CompletableFuture<Empty> running = block.replacement().compareAndExchange(null, replacement);
            if (running == null) {
                replaceBlock(sequenceId, blockSize, replacement, cancellation);
            } else {
                platform.awaitCompletion(running, cancellation);
            }
        }
    }

    /** If it fails, one of the waiters of {@code replacement} takes over. */
    private void replaceBlock(
            int sequenceId, int blockSize, CompletableFuture<Empty> replacement, Cancellation cancellation) {
        Block next = new Block(0, 0);
        try {
            next = new Block(source.allocateBlock(sequenceId, blockSize, cancellation), blockSize);
        } finally {
            blocks.put(sequenceId, next);
            replacement.complete(Empty.INSTANCE);
        }
    }

    /** {@code replacement} is set by the first caller that finds no value, and completes when another block has replaced this one. */
    private record Block(
            AtomicLong nextValue, long endValue, AtomicReference<@Nullable CompletableFuture<Empty>> replacement) {
        Block(long firstValue, int size) {
            this(new AtomicLong(firstValue), firstValue + size, new AtomicReference<>());
        }
    }
}
