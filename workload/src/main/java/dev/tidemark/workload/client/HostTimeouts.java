package dev.tidemark.workload.client;

import com.google.common.base.Throwables;
import java.net.SocketTimeoutException;
import java.sql.SQLException;
import java.time.Duration;
import java.util.Arrays;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.function.LongSupplier;
import java.util.stream.IntStream;

/**
 * The hosts on which a session has recently timed out, or that have stopped responding while others respond. When a zone loses
 * power, this saves the other sessions a connect timeout for each of its hosts. It also paces their return. Thread-safe.
 */
final class HostTimeouts {
    static final Duration MAX_RESPONSE_LAG = Duration.ofMillis(500);

    /** A node that has just started is slow, so its sessions return one by one. */
    static final Duration RETURN_INTERVAL = Duration.ofMillis(500);

    private final Map<Integer, Long> timeoutNanosByHost = new ConcurrentHashMap<>();
    private final AtomicLongArray responseNanosByHost;
    private final AtomicLongArray nextReturnNanosByHost;
    private final LongSupplier clock;
    private final int hostCount;
    private final Duration retention;

    HostTimeouts(int hostCount, Duration retention) {
        this(hostCount, retention, System::nanoTime);
    }

    HostTimeouts(int hostCount, Duration retention, LongSupplier clock) {
        long[] startNanos = new long[hostCount];
        Arrays.fill(startNanos, clock.getAsLong());
        responseNanosByHost = new AtomicLongArray(startNanos);
        nextReturnNanosByHost = new AtomicLongArray(startNanos);
        this.clock = clock;
        this.hostCount = hostCount;
        this.retention = retention;
    }

    /** Ignores an {@code error} that is no timeout: a host that refuses or resets connections costs no time. */
    void recordError(int hostIndex, SQLException error) {
        if (Throwables.getRootCause(error) instanceof SocketTimeoutException) {
            timeoutNanosByHost.put(hostIndex % hostCount, clock.getAsLong());
        }
    }

    /** A host that answers was only slow. Avoiding it would overload the others. */
    void recordResponse(int hostIndex) {
        responseNanosByHost.setOpaque(hostIndex % hostCount, clock.getAsLong());
        if (!timeoutNanosByHost.isEmpty()) {
            timeoutNanosByHost.remove(hostIndex % hostCount);
        }
    }

    /** Returns whether a session may try to return to {@code hostIndex}, which is so once in each {@link #RETURN_INTERVAL}. */
    boolean tryClaimReturn(int hostIndex) {
        long nowNanos = clock.getAsLong();
        long dueNanos = nextReturnNanosByHost.get(hostIndex % hostCount);
        return nowNanos - dueNanos >= 0
                && nextReturnNanosByHost.compareAndSet(
                        hostIndex % hostCount, dueNanos, nowNanos + RETURN_INTERVAL.toNanos());
    }

    /** Returns {@code hostIndex}, unless its host is silent and others are not: then one of those, at random. */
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

    /** The hosts of a zone fail together, but the first sessions to time out know of only one. */
    private boolean isSilent(int hostIndex) {
        return hasRecentTimeout(hostIndex)
                || (timeoutNanosByHost.keySet().stream().anyMatch(this::hasRecentTimeout) && isLagging(hostIndex));
    }

    private boolean hasRecentTimeout(int hostIndex) {
        Long timeoutNanos = timeoutNanosByHost.get(hostIndex);
        return timeoutNanos != null && clock.getAsLong() - timeoutNanos < retention.toNanos();
    }

    private boolean isLagging(int hostIndex) {
        long responseNanos = responseNanosByHost.get(hostIndex);
        return IntStream.range(0, hostCount)
                .anyMatch(index -> responseNanosByHost.get(index) - responseNanos > MAX_RESPONSE_LAG.toNanos());
    }
}
