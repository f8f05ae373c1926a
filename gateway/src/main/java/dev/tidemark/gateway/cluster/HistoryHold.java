package dev.tidemark.gateway.cluster;

import java.util.Set;

/** Keeps a timestamp readable. The gateway reports its oldest hold to the cluster. Any thread may call any method. */
public final class HistoryHold implements AutoCloseable {
    private final Set<HistoryHold> registry;
    private volatile long timestamp;

    /** Adds the hold to {@code registry}, a concurrent set, until it is closed. */
    public HistoryHold(Set<HistoryHold> registry, long timestamp) {
        this.registry = registry;
        this.timestamp = timestamp;
        registry.add(this);
    }

    public long getTimestamp() {
        return timestamp;
    }

    public void moveTo(long newTimestamp) {
        timestamp = newTimestamp;
    }

    @Override
    public void close() {
        registry.remove(this);
    }
}
