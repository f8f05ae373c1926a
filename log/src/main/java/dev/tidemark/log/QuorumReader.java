package dev.tidemark.log;

import dev.tidemark.transport.Endpoint;
import dev.tidemark.transport.NodeAddress;
import dev.tidemark.transport.Transport;
import dev.tidemark.transport.loop.CarrierLoop;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Reads the leader's state in one round trip, by asking followers for their terms at the same time. It asks only as many as a
 * majority needs, those that last answered first, and the others if these are late. The leader confirms its term itself if the
 * followers do not.
 *
 * <p>Time only decides who is asked, never whether a result is current. Any thread may call this, and it does not block.
 */
public final class QuorumReader {
    private static final long REPORT_TIMEOUT_MILLIS = 250;
    /** For this long after a failed confirmation, reads do not wait for followers that may be unreachable from here. */
    private static final long FALLBACK_NANOS = TimeUnit.SECONDS.toNanos(5);
    /** A follower is late once it has taken twice as long as the leader, and at least this much longer. */
    private static final long MIN_HEDGE_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(1);
    /** This often, one read asks all followers, so that the nearest ones are preferred again after a hedge. */
    private static final long RANKING_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(250);

    private final Transport transport;
    private final LeaderAccess leader;
    private final Clock clock;
    /** Replaced without synchronization, because any followers give a correct result. */
    private volatile @Nullable Ranking ranking;

    private volatile long fallbackEndNanos;

    /** The methods of {@link LeaderClient} that a reader needs. */
    public interface LeaderAccess {
        @Nullable
        NodeAddress findLeader();

        <Q, R> CompletableFuture<R> call(Endpoint<Q, R> endpoint, Q request, long timeoutMillis);
    }

    /** Monotonic time, which a simulation replaces. */
    public interface Clock {
        Clock SYSTEM = new Clock() {
            @Override
            public long getNanos() {
                return System.nanoTime();
            }

            @Override
            public <T> void completeOnTimeout(CompletableFuture<T> future, T value, long timeoutNanos) {
                CarrierLoop.completeOnTimeout(future, value, timeoutNanos);
            }
        };

        long getNanos();

        <T> void completeOnTimeout(CompletableFuture<T> future, T value, long timeoutNanos);
    }

    /** {@code followers} were the first to confirm {@code leadership}. */
    private record Ranking(Leadership leadership, List<NodeAddress> followers, long expiryNanos) {}

    public QuorumReader(Transport transport, LeaderAccess leader, Clock clock) {
        this.transport = transport;
        this.leader = leader;
        this.clock = clock;
        fallbackEndNanos = clock.getNanos();
    }

    /** Returns the result of {@code read} on a state that includes everything committed before this call. */
    public <Q, R> CompletableFuture<R> readState(LeaderRead<Q, R> read, Q request, long timeoutMillis) {
        long startNanos = clock.getNanos();
        if (leader.findLeader() == null || startNanos - fallbackEndNanos < 0) {
            return leader.call(read.confirmed(), request, timeoutMillis);
        }
        CompletableFuture<LeaderRead.Unconfirmed<R>> call = leader.call(read.unconfirmed(), request, timeoutMillis);
        Map<NodeAddress, CompletableFuture<TermReport>> reports = requestFirstReports(startNanos);
        return call.thenCompose(response -> confirmTerm(response.leadership(), reports, startNanos)
                .thenCompose(isConfirmed -> {
                    if (isConfirmed) {
                        return CompletableFuture.completedFuture(response.value());
                    }
                    fallbackEndNanos = clock.getNanos() + FALLBACK_NANOS;
                    return leader.call(read.confirmed(), request, timeoutMillis);
                }));
    }

    private Map<NodeAddress, CompletableFuture<TermReport>> requestFirstReports(long nowNanos) {
        Ranking current = ranking;
        if (current == null) {
            return Map.of();
        }
        if (nowNanos - current.expiryNanos() < 0) {
            return TermReport.requestReports(transport, current.followers(), REPORT_TIMEOUT_MILLIS);
        }
        ranking = new Ranking(current.leadership(), current.followers(), nowNanos + RANKING_INTERVAL_NANOS);
        return requestAllReports(current.leadership(), Map.of());
    }

    private CompletableFuture<Boolean> confirmTerm(
            Leadership leadership, Map<NodeAddress, CompletableFuture<TermReport>> reports, long startNanos) {
        CompletableFuture<Boolean> firstOutcome = leadership.awaitConfirmation(reports);
        if (!firstOutcome.isDone()) {
            clock.completeOnTimeout(
                    firstOutcome, false, Math.max(MIN_HEDGE_DELAY_NANOS, clock.getNanos() - startNanos));
        }
        return firstOutcome.thenCompose(isConfirmed ->
                isConfirmed ? firstOutcome : leadership.awaitConfirmation(requestAllReports(leadership, reports)));
    }

    /** Returns {@code reports} and those of the other followers, and ranks the followers by their answers. */
    private Map<NodeAddress, CompletableFuture<TermReport>> requestAllReports(
            Leadership leadership, Map<NodeAddress, CompletableFuture<TermReport>> reports) {
        List<NodeAddress> unasked = new ArrayList<>(leadership.listFollowers());
        unasked.removeIf(reports::containsKey);
        Map<NodeAddress, CompletableFuture<TermReport>> allReports =
                TermReport.requestReports(transport, unasked, REPORT_TIMEOUT_MILLIS);
        allReports.putAll(reports);

        List<NodeAddress> confirmers = new CopyOnWriteArrayList<>();
        int quorum = leadership.getFollowerQuorum();
        for (NodeAddress follower : leadership.listFollowers()) {
            Objects.requireNonNull(allReports.get(follower)).thenAccept(report -> {
                if (leadership.isConfirmedBy(report) && confirmers.add(follower) && confirmers.size() >= quorum) {
                    ranking = new Ranking(
                            leadership,
                            List.copyOf(confirmers).subList(0, quorum),
                            clock.getNanos() + RANKING_INTERVAL_NANOS);
                }
            });
        }
        return allReports;
    }
}
