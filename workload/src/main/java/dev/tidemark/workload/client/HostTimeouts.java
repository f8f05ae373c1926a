package dev.tidemark.workload.client;

import com.google.common.base.Throwables;
import java.net.SocketTimeoutException;
import java.sql.SQLException;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.IntStream;

/**
 * The hosts on which a session has recently timed out. When a zone loses power, this saves the other sessions a connect timeout
 * for each of its hosts. Thread-safe.
 */
final class HostTimeouts {
    private final Map<Integer, Long> timeoutNanosByHost = new ConcurrentHashMap<>();
    private final int hostCount;
    private final Duration retention;

    HostTimeouts(int hostCount, Duration retention) {
        this.hostCount = hostCount;
        this.retention = retention;
    }

    /** Ignores an {@code error} that is no timeout: a host that refuses or resets connections costs no time. */
    void recordError(int hostIndex, SQLException error) {
        if (Throwables.getRootCause(error) instanceof SocketTimeoutException) {
            timeoutNanosByHost.put(hostIndex % hostCount, System.nanoTime());
        }
    }

    /** A host that answers was only slow. Avoiding it would overload the others. */
    void recordResponse(int hostIndex) {
        if (!timeoutNanosByHost.isEmpty()) {
            timeoutNanosByHost.remove(hostIndex % hostCount);
        }
    }

    /** Returns {@code hostIndex}, unless its host has a recent timeout and others have none: then one of those, at random. */
    int avoidSilentHosts(int hostIndex) {
        if (!isSilent(hostIndex % hostCount)) {
            return hostIndex;
        }
        int[] others =
                IntStream.range(0, hostCount).filter(index -> !isSilent(index)).toArray();
        return others.length == 0
                ? hostIndex
                : others[ThreadLocalRandom.current().nextInt(others.length)];
    }

    private boolean isSilent(int hostIndex) {
        Long timeoutNanos = timeoutNanosByHost.get(hostIndex);
        return timeoutNanos != null && System.nanoTime() - timeoutNanos < retention.toNanos();
    }
}
