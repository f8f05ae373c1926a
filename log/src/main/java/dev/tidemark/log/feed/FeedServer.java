package dev.tidemark.log.feed;

import dev.tidemark.core.SqlException;
import dev.tidemark.core.SqlState;
import dev.tidemark.log.LogEntry;
import dev.tidemark.log.LogFeed;
import dev.tidemark.log.store.LogSnapshot;
import dev.tidemark.log.store.SegmentLog;
import dev.tidemark.log.store.StoredEntry;
import dev.tidemark.transport.NodeAddress;
import dev.tidemark.transport.ResponseBudget;
import dev.tidemark.transport.Transport;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Serves the long polls of cursors on one replica. Small cached reads are answered on the calling thread, which saves a
 * thread hand-off between a commit and its delivery. Large reads and disk reads go to a pool.
 */
public final class FeedServer implements AutoCloseable {
    private static final long POLL_TIMEOUT_NANOS = TimeUnit.MILLISECONDS.toNanos(200);
    private static final long RECENT_POLL_NANOS = TimeUnit.MILLISECONDS.toNanos(120);

    private static final int MAX_POLL_COUNT = 4096;
    /** The leader sends further cursors of its own host to the followers, which deliver one hop later. */
    private static final int MAX_LEADER_CURSOR_COUNT = 6;

    private static final int READER_THREAD_COUNT = 4;
    private static final long MAX_UNSENT_BYTES = 64 << 20;
    private static final Duration UNSENT_TIMEOUT = Duration.ofSeconds(1);

    private final SegmentLog log;
    private final long maxCacheBytes;
    private final NodeAddress localAddress;
    private final Supplier<@Nullable NodeAddress> leader;
    private final ResponseBudget<FeedResponse> responseBudget =
            new ResponseBudget<>(MAX_UNSENT_BYTES, UNSENT_TIMEOUT, FeedResponse::getEntryBytes);
    private final Semaphore pollPermits = new Semaphore(MAX_POLL_COUNT);
    private final ExecutorService readers = Executors.newFixedThreadPool(
            READER_THREAD_COUNT,
            Thread.ofPlatform().name("log-feed-", 0).daemon().factory());
    private final List<Poll> parkedPolls = new ArrayList<>();
    private final OverrideHistory overrides = new OverrideHistory();

    private volatile AcceptedEntries acceptedEntries;
    private volatile long lastPollNanos = System.nanoTime() - RECENT_POLL_NANOS;

    private record Poll(FeedRequest request, long startNanos, CompletableFuture<FeedResponse> response) {}

    public FeedServer(Transport transport, SegmentLog log, long maxCacheBytes, Supplier<@Nullable NodeAddress> leader) {
        this.maxCacheBytes = maxCacheBytes;
        this.log = log;
        this.localAddress = transport.getLocalAddress();
        this.leader = leader;
        acceptedEntries = new AcceptedEntries(log, maxCacheBytes, 0, 0);
        transport.register(FeedRequest.ENDPOINT, this::handleRequest, responseBudget);
        transport.register(FeedRequest.PING, CompletableFuture::completedFuture);
    }

    /** Adds the next accepted entry. Only the state machine thread may call this. */
    public void addEntry(StoredEntry entry, long lastTimestamp, long overrideTerm) {
        overrides.recordTerm(lastTimestamp, overrideTerm);
        acceptedEntries.addEntry(entry, lastTimestamp);
    }

    /** Notes that the entry ending at {@code nextTimestamp} is the first after an override. It must not have been added yet. */
    public void markOverride(LogFeed.Batch.Diverged divergence, long nextTimestamp) {
        overrides.recordDivergence(divergence, nextTimestamp);
    }

    /** Notes that a snapshot was captured after the last added entry. Only the state machine thread may call this. */
    public void markSnapshot() {
        acceptedEntries.addSample();
    }

    /** Continues after {@code snapshot}. Only the state machine thread may call this. */
    public void restoreSnapshot(LogSnapshot snapshot, long overrideTerm) {
        overrides.recordTerm(snapshot.lastTimestamp(), overrideTerm);
        acceptedEntries =
                new AcceptedEntries(log, maxCacheBytes, snapshot.lastEntry().index(), snapshot.lastTimestamp());
        releasePolls();
    }

    /** Answers the parked polls for which entries have been added. */
    public void releasePolls() {
        long lastTimestamp = acceptedEntries.getLastTimestamp();
        List<Poll> polls =
                removePolls(poll -> poll.request().afterTimestamp() < lastTimestamp || findRefusal(poll) != null);
        boolean isLeader = localAddress.equals(leader.get());
        for (int index = 0; index < polls.size(); index++) {
            servePoll(polls.get(index), false, isLeader && index >= MAX_LEADER_CURSOR_COUNT);
        }
    }

    /** Answers the polls that have timed out. The owner calls this periodically. */
    public void expirePolls() {
        long nowNanos = System.nanoTime();
        for (Poll poll : removePolls(parked -> nowNanos - parked.startNanos() > POLL_TIMEOUT_NANOS)) {
            poll.response().complete(new FeedResponse(List.of(), 0, false, leader.get(), false));
        }
    }

    public boolean hasRecentPolls() {
        return System.nanoTime() - lastPollNanos < RECENT_POLL_NANOS;
    }

    @Override
    public void close() {
        readers.close();
        removePolls(poll -> true).forEach(poll -> poll.response().completeExceptionally(createRefusal()));
    }

    private CompletableFuture<FeedResponse> handleRequest(FeedRequest request) {
        if (readers.isShutdown() || !pollPermits.tryAcquire()) {
            return CompletableFuture.failedFuture(createRefusal());
        }
        Poll poll = new Poll(request, System.nanoTime(), new CompletableFuture<>());
        lastPollNanos = poll.startNanos();
        poll.response().whenComplete((response, failure) -> pollPermits.release());
        synchronized (parkedPolls) {
            if (request.afterTimestamp() >= acceptedEntries.getLastTimestamp() && findRefusal(poll) == null) {
                parkedPolls.add(poll);
                return poll.response();
            }
        }
        servePoll(poll, false, false);
        return poll.response();
    }

    private void servePoll(Poll poll, boolean mayBlock, boolean isOverloaded) {
        try {
            if (mayBlock) {
                responseBudget.awaitCapacity();
            }
            AcceptedEntries.Read read = acceptedEntries.readEntries(poll.request(), mayBlock);
            // This follows the read, so that it knows the override of each entry that was read.
            if (findRefusal(poll) instanceof LogFeed.Batch refusal) {
                LogFeed.Batch.Diverged divergence =
                        refusal instanceof LogFeed.Batch.Diverged diverged ? diverged : null;
                poll.response()
                        .complete(
                                new FeedResponse(List.of(), 0, divergence == null, leader.get(), false, divergence, 0));
                return;
            }
            switch (read) {
                case AcceptedEntries.Read.Found(List<LogEntry> entries, long nextIndex) ->
                    poll.response()
                            .complete(new FeedResponse(
                                    entries,
                                    nextIndex,
                                    false,
                                    leader.get(),
                                    isOverloaded,
                                    null,
                                    entries.isEmpty()
                                            ? 0
                                            : overrides.getTerm(
                                                    entries.getLast().lastTimestamp())));
                case AcceptedEntries.Read.Truncated() ->
                    poll.response().complete(new FeedResponse(List.of(), 0, true, leader.get(), false));
                case AcceptedEntries.Read.WouldBlock() -> readers.execute(() -> servePoll(poll, true, isOverloaded));
            }
        } catch (RuntimeException | InterruptedException failure) {
            poll.response().completeExceptionally(failure);
        }
    }

    private LogFeed.@Nullable Batch findRefusal(Poll poll) {
        return overrides.findRefusal(
                poll.request().afterTimestamp(), poll.request().overrideTerm());
    }

    private List<Poll> removePolls(Predicate<Poll> filter) {
        List<Poll> removed = new ArrayList<>();
        synchronized (parkedPolls) {
            parkedPolls.removeIf(poll -> filter.test(poll) && removed.add(poll));
        }
        return removed;
    }

    private SqlException createRefusal() {
        return new SqlException(
                SqlState.CANNOT_CONNECT_NOW,
                "log replica " + localAddress + " is stopped or has " + MAX_POLL_COUNT + " open polls");
    }
}
