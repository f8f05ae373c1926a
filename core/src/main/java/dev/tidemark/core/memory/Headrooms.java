package dev.tidemark.core.memory;

import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;

/** The recent results of {@link MemoryContext#acquireHeadroom} under one root context. */
final class Headrooms {
    private final Queue<MemoryContext> headrooms = new ConcurrentLinkedQueue<>();

    void addHeadroom(MemoryContext headroom) {
        headrooms.removeIf(context -> context.getUsedBytes() == 0);
        headrooms.add(headroom);
    }

    /** Releases up to {@code excessBytes} of headroom. */
    void reduceHeadroom(long excessBytes) {
        long remainingBytes = excessBytes;
        for (MemoryContext headroom : headrooms) {
            long byteCount = Math.min(remainingBytes, headroom.getUsedBytes());
            headroom.addBytes(-byteCount);
            remainingBytes -= byteCount;
        }
    }
}
