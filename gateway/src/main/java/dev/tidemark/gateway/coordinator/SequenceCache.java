package dev.tidemark.gateway.coordinator;

import dev.tidemark.commit.protocol.SequencerRequest;
import dev.tidemark.core.Cancellation;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;

/** Hands out sequence values from blocks that the log has reserved for this gateway. Any thread may call it. */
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
        Block block = blocks.computeIfAbsent(sequenceId, _ -> new Block());
        synchronized (block) {
            if (block.nextValue == block.endValue) {
                boolean isBusy = block.size > 0 && platform.getNanos() - block.startNanos < BUSY_BLOCK_NANOS;
                block.size = Math.clamp(isBusy ? block.size * 2L : block.size / 2, MIN_BLOCK_SIZE, MAX_BLOCK_SIZE);
                block.nextValue = sequencer
                        .sendRequest(new SequencerRequest.AllocateSequence(sequenceId, block.size), cancellation)
                        .value();
                block.endValue = block.nextValue + block.size;
                block.startNanos = platform.getNanos();
            }
            return block.nextValue++;
        }
    }

    private static final class Block {
        private long nextValue;
        private long endValue;
        private int size;
        private long startNanos;
    }
}
