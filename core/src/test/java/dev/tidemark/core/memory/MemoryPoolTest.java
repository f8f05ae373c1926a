package dev.tidemark.core.memory;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tidemark.core.Cancellation;
import dev.tidemark.core.SqlError;
import dev.tidemark.core.SqlException;
import dev.tidemark.core.SqlState;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class MemoryPoolTest {
    private static final long MEBIBYTE = 1 << 20;
    private static final long CAPACITY_BYTES = 64 * MEBIBYTE;
    private static final long LARGE_LIMIT_BYTES = 56 * MEBIBYTE;
    private static final long LONG_WAIT_MILLIS = 120_000;
    private static final Duration TIMEOUT = Duration.ofSeconds(30);

    private final MemoryPool pool = new MemoryPool(CAPACITY_BYTES);

    private MemoryContext openContext(long maxWaitMillis) {
        return pool.openContext(Cancellation::new, maxWaitMillis);
    }

    private static void assertFails(SqlState expected, Runnable action) {
        assertThatThrownBy(action::run)
                .isInstanceOfSatisfying(
                        SqlException.class, e -> assertThat(e.getState()).isEqualTo(expected));
    }

    @Test
    void largeWorkCannotTakeTheShareOfSmallWork() {
        openContext(0).reserveBytes(LARGE_LIMIT_BYTES);
        assertFails(SqlState.INSUFFICIENT_RESOURCES, () -> openContext(0).acquireBytes(MEBIBYTE));
        openContext(0).addBytes(CAPACITY_BYTES);
        for (int index = 0; index < 32; index++) {
            openContext(0).acquireBytes(MemoryPool.SMALL_BYTES);
        }
        assertFails(SqlState.INSUFFICIENT_RESOURCES, () -> openContext(0).acquireBytes(MemoryPool.SMALL_BYTES));
        MemoryContext point = openContext(0);
        point.acquireBytes(MemoryPool.GUARANTEED_BYTES);
        assertThat(point.getUsedBytes()).isEqualTo(MemoryPool.GUARANTEED_BYTES);
    }

    @Test
    void workThatCanNeverFitFailsWithoutWaiting() {
        assertFails(SqlState.OUT_OF_MEMORY, () -> openContext(LONG_WAIT_MILLIS).acquireBytes(LARGE_LIMIT_BYTES + 1));
        assertThat(pool.getUsedBytes()).isZero();
    }

    /** The idle sessions stop the growth slightly below the limit. */
    @ParameterizedTest
    @CsvSource({"0, 0", "1, 0", "16, 0", "0, 20", "1, 20", "16, 20"})
    void loneWorkThatOutgrowsThePoolIsOutOfMemory(int inputMebibytes, int idleSessionCount) {
        IntStream.range(0, idleSessionCount).forEach(_ -> openContext(0).addBytes(MemoryPool.GUARANTEED_BYTES));
        MemoryContext input = openContext(0);
        input.addBytes(inputMebibytes * MEBIBYTE);
        MemoryContext work = pool.openContext(Cancellation::new, 1_000, () -> {}, input);

        assertFails(
                SqlState.OUT_OF_MEMORY,
                () -> LongStream.range(0, CAPACITY_BYTES >> 16).forEach(_ -> work.reserveBytes(1 << 16)));
        assertThat(pool.getUsedBytes()).isGreaterThan(LARGE_LIMIT_BYTES);
    }

    @Test
    void workThatFitsWithoutManyOtherSessionsMayRetry() {
        IntStream.range(0, 200).forEach(_ -> openContext(0).addBytes(MemoryPool.GUARANTEED_BYTES));

        assertFails(SqlState.INSUFFICIENT_RESOURCES, () -> openContext(1_000).acquireBytes(52 * MEBIBYTE));
    }

    @Test
    void idleWorkLeavesCapacityForRunningWork() {
        MemoryContext first = openContext(0);
        first.addBytes(40 * MEBIBYTE);
        first.checkRetention();
        MemoryContext second = openContext(0);
        second.reserveBytes(8 * MEBIBYTE);
        second.checkRetention();
        second.reserveBytes(MEBIBYTE);
        assertFails(SqlState.INSUFFICIENT_RESOURCES, second::checkRetention);
        first.close();
        second.checkRetention();
    }

    @Test
    void stalledWorkDoesNotTakeTheShareOfOpenTransactions() {
        MemoryContext stalled = openContext(0);
        stalled.addBytes(20 * MEBIBYTE);
        stalled.runStalled(blocksWaiter -> {
            assertThat(blocksWaiter.getAsBoolean()).isFalse();
            MemoryContext first = openContext(0);
            first.addBytes(9 * MEBIBYTE);
            first.checkRetention();
            MemoryContext second = openContext(0);
            second.addBytes(9 * MEBIBYTE);
            assertFails(SqlState.INSUFFICIENT_RESOURCES, second::checkRetention);
        });
    }

    @Test
    void waiterThatCannotFitBesideIdleWorkDoesNotBlockTheQueue() {
        MemoryContext idle = openContext(0);
        idle.addBytes(40 * MEBIBYTE);
        idle.checkRetention();
        CompletableFuture<?> huge = CompletableFuture.runAsync(
                () -> openContext(LONG_WAIT_MILLIS).acquireBytes(30 * MEBIBYTE), Thread::startVirtualThread);
        while (pool.getWaiterCount() == 0) {
            Thread.yield();
        }

        try (MemoryContext younger = openContext(LONG_WAIT_MILLIS)) {
            younger.acquireBytes(MEBIBYTE);
        }
        assertThat(huge).isNotDone();
        idle.close();
        huge.join();
    }

    /** The pool is at the limit of large work, and the first waiter needs all of that. */
    @Test
    void moderateWorkPassesALargeWaiterWithoutDelayingIt() {
        MemoryContext running = openContext(0);
        running.addBytes(LARGE_LIMIT_BYTES);
        CompletableFuture<?> large = startWaiter(openContext(LONG_WAIT_MILLIS), LARGE_LIMIT_BYTES);
        List<MemoryContext> moderate = IntStream.range(0, 5)
                .mapToObj(_ -> openContext(LONG_WAIT_MILLIS))
                .toList();
        moderate.forEach(context -> context.setBypassAllowed(true));
        for (MemoryContext context : moderate.subList(0, 4)) {
            assertThat(startWaiter(context, MEBIBYTE)).succeedsWithin(TIMEOUT);
        }
        CompletableFuture<?> fifth = startWaiter(moderate.getLast(), MEBIBYTE);
        assertThat(fifth).isNotDone();
        moderate.getFirst().close();
        assertThat(fifth).succeedsWithin(TIMEOUT);
        running.close();
        assertThat(large).succeedsWithin(TIMEOUT);
    }

    /** The first waiter fits only once the second one has run and released the input of its session. */
    @Test
    void waiterDoesNotBlockTheSessionWhoseInputItNeeds() {
        MemoryContext input = openContext(0);
        input.addBytes(40 * MEBIBYTE);
        CompletableFuture<?> first = startWaiter(openContext(LONG_WAIT_MILLIS), 30 * MEBIBYTE);
        try (input;
                MemoryContext second = pool.openContext(Cancellation::new, LONG_WAIT_MILLIS, () -> {}, input)) {
            second.acquireBytes(10 * MEBIBYTE);
        }
        assertThat(first).succeedsWithin(TIMEOUT);
    }

    /** The request of 18 MiB fits beside the input of three sessions, but not of four. */
    @Test
    void deadlockOnSessionInputRefusesOnlyTheYoungestWaiter() {
        List<CompletableFuture<?>> sessions = startSessions(4, 12 * MEBIBYTE, 18 * MEBIBYTE);
        assertThat(sessions.getLast())
                .failsWithin(TIMEOUT)
                .withThrowableOfType(ExecutionException.class)
                .withCauseInstanceOf(SqlException.class);
        sessions.subList(0, 3).forEach(session -> assertThat(session).succeedsWithin(TIMEOUT));
        assertThat(pool.getRefusalCount()).isEqualTo(1);
        assertThat(pool.getUsedBytes()).isZero();
    }

    /** The older waiter is paused in its listener, so that the next input of the refused session arrives before its grant. */
    @Test
    void nextInputOfARefusedSessionWaitsForTheOlderStatement() {
        CompletableFuture<Boolean> inputWaiting = new CompletableFuture<>();
        MemoryContext youngerInput = pool.openContext(
                Cancellation::new, LONG_WAIT_MILLIS, () -> inputWaiting.complete(true), MemoryContext.UNTRACKED);
        youngerInput.acquireBytes(20 * MEBIBYTE);
        MemoryContext olderInput = openContext(0);
        olderInput.addBytes(20 * MEBIBYTE);
        CompletableFuture<Boolean> resumed = new CompletableFuture<>();
        MemoryContext older = pool.openContext(Cancellation::new, LONG_WAIT_MILLIS, resumed::join, olderInput);
        CompletableFuture<?> olderGrant = startWaiter(older, 30 * MEBIBYTE);
        MemoryContext younger = pool.openContext(Cancellation::new, LONG_WAIT_MILLIS, () -> {}, youngerInput);
        assertThat(startWaiter(younger, 30 * MEBIBYTE))
                .failsWithin(TIMEOUT)
                .withThrowableOfType(ExecutionException.class);
        youngerInput.addBytes(-20 * MEBIBYTE);
        CompletableFuture<?> nextInput;
        try (MemoryContext arriving = openContext(0)) {
            // Beside this message the next input fits, but the older statement does not.
            arriving.addBytes(10 * MEBIBYTE);
            try (MemoryContext.Suspension _ = arriving.suspendForClient(false)) {
                nextInput = startWaiter(youngerInput, 20 * MEBIBYTE);
                assertThat(inputWaiting).succeedsWithin(TIMEOUT);
            }
        }
        resumed.complete(true);
        assertThat(olderGrant).succeedsWithin(TIMEOUT);
        older.close();
        assertThat(nextInput).succeedsWithin(TIMEOUT);
    }

    @Test
    void sessionsThatWaitForOtherWorkAreNotRefused() {
        MemoryContext queued = openContext(0);
        queued.addBytes(12 * MEBIBYTE);
        List<CompletableFuture<?>> sessions;
        try (queued;
                MemoryContext.Suspension _ = queued.suspendInQueue()) {
            sessions = startSessions(3, 12 * MEBIBYTE, 18 * MEBIBYTE);
        }
        sessions.forEach(session -> assertThat(session).succeedsWithin(TIMEOUT));
    }

    /** Gives each session {@code inputBytes}, and then starts their requests in order. A session releases both after its wait. */
    private List<CompletableFuture<?>> startSessions(int sessionCount, long inputBytes, long requestBytes) {
        List<MemoryContext> inputs =
                IntStream.range(0, sessionCount).mapToObj(_ -> openContext(0)).toList();
        inputs.forEach(input -> input.addBytes(inputBytes));
        List<CompletableFuture<?>> sessions = new ArrayList<>();
        for (MemoryContext input : inputs) {
            CompletableFuture<Boolean> waiting = new CompletableFuture<>();
            MemoryContext work =
                    pool.openContext(Cancellation::new, LONG_WAIT_MILLIS, () -> waiting.complete(true), input);
            Runnable request = () -> {
                try (input;
                        work) {
                    work.acquireBytes(requestBytes);
                } finally {
                    waiting.complete(false);
                }
            };
            sessions.add(CompletableFuture.runAsync(request, Thread::startVirtualThread));
            assertThat(waiting).succeedsWithin(TIMEOUT);
        }
        return sessions;
    }

    @Test
    void idleSessionsRetainOptionalMemoryOnlyWithinTheirShare() {
        MemoryContext idle = openContext(0);
        idle.addBytes(17 * MEBIBYTE);
        try (MemoryContext.Suspension _ = idle.suspendForClient(false)) {
            assertThat(openContext(0).mayRetain(MEBIBYTE)).isFalse();
            assertThat(openContext(0).mayRetain(MemoryPool.SMALL_BYTES)).isTrue();
        }
        assertThat(openContext(0).mayRetain(MEBIBYTE)).isTrue();
    }

    @Test
    void idleCursorsLeaveOptionalMemoryToOpenTransactions() {
        MemoryContext cursors = openContext(0);
        cursors.addBytes(40 * MEBIBYTE);
        MemoryContext transaction = openContext(0);
        try (MemoryContext.Suspension _ = cursors.suspendForClient(true)) {
            assertThat(transaction.mayRetain(MEBIBYTE)).isTrue();
        }
        cursors.runStalled(blocksWaiter -> {
            assertThat(blocksWaiter.getAsBoolean()).isFalse();
            assertThat(transaction.mayRetain(MEBIBYTE)).isTrue();
            assertThat(transaction.mayRetain(17 * MEBIBYTE)).isFalse();
        });
        assertThat(transaction.mayRetain(MEBIBYTE)).isFalse();
    }

    private CompletableFuture<?> startWaiter(MemoryContext context, long byteCount) {
        int waiterCount = pool.getWaiterCount();
        CompletableFuture<?> grant =
                CompletableFuture.runAsync(() -> context.acquireBytes(byteCount), Thread::startVirtualThread);
        while (pool.getWaiterCount() == waiterCount && !grant.isDone()) {
            Thread.yield();
        }
        return grant;
    }

    /** Runs {@code step} until {@code grant} is done, or for {@link #TIMEOUT} at most. */
    private static void repeatUntilDone(CompletableFuture<?> grant, Runnable step) {
        long startNanos = System.nanoTime();
        while (!grant.isDone() && System.nanoTime() - startNanos < TIMEOUT.toNanos()) {
            step.run();
        }
    }

    @Test
    void waiterThatCannotFitTimesOutWhileOthersPassIt() {
        MemoryContext idle = openContext(0);
        idle.addBytes(40 * MEBIBYTE);
        idle.checkRetention();
        CompletableFuture<?> grant = startWaiter(openContext(600), 30 * MEBIBYTE);
        repeatUntilDone(grant, () -> {
            try (MemoryContext younger = openContext(LONG_WAIT_MILLIS)) {
                younger.acquireBytes(MEBIBYTE);
            }
        });
        assertThat(grant).isCompletedExceptionally();
    }

    @Test
    void stalledWorkWithinItsShareEndsForAWaiterThatCannotFit() {
        MemoryContext stalled = openContext(0);
        stalled.addBytes(10 * MEBIBYTE);
        stalled.runStalled(blocksWaiter -> {
            assertThat(blocksWaiter.getAsBoolean()).isFalse();
            CompletableFuture<?> grant = startWaiter(openContext(LONG_WAIT_MILLIS), 50 * MEBIBYTE);
            repeatUntilDone(grant, () -> {
                if (blocksWaiter.getAsBoolean()) {
                    stalled.close();
                }
            });
            assertThat(grant).isCompleted();
        });
    }

    @Test
    void headroomYieldsToTheGrowthOfItsWork() {
        MemoryContext work = openContext(0);
        try (MemoryContext headroom = work.acquireHeadroom(CAPACITY_BYTES)) {
            assertThat(headroom.getUsedBytes()).isGreaterThan(CAPACITY_BYTES / 2);
            work.acquireBytes(LARGE_LIMIT_BYTES);
            assertThat(headroom.getUsedBytes()).isZero();
        }
        assertThat(pool.getUsedBytes()).isEqualTo(LARGE_LIMIT_BYTES);
    }

    @Test
    void closingANestedRootReleasesWhatOutlivedItsChildren() {
        MemoryContext session = openContext(0);
        MemoryContext transaction = session.createNestedRoot();
        transaction.createChild().getRoot().addBytes(MEBIBYTE);
        transaction.close();
        assertThat(session.getUsedBytes()).isZero();
    }

    @Test
    void cancellationEndsAWait() {
        openContext(0).addBytes(LARGE_LIMIT_BYTES);
        Cancellation cancellation = new Cancellation();
        cancellation.cancel(SqlError.of(SqlState.QUERY_CANCELED, "cancelled"));
        assertFails(
                SqlState.QUERY_CANCELED,
                () -> pool.openContext(() -> cancellation, LONG_WAIT_MILLIS).acquireBytes(MEBIBYTE));
        assertThat(pool.getWaiterCount()).isZero();
    }

    @Test
    void closingReleasesChildrenAndIgnoresTheirLaterChanges() {
        MemoryContext root = openContext(0);
        MemoryContext child = root.createChild();
        child.createChild().addBytes(MEBIBYTE);
        assertThat(pool.getUsedBytes()).isEqualTo(MEBIBYTE);
        root.close();
        child.addBytes(3 * MEBIBYTE);
        child.close();
        assertThat(pool.getUsedBytes()).isZero();
    }

    /** Together they need several times the pool, and each waits while it holds memory. */
    @Test
    void growingContextsDoNotDeadlockAndStayWithinTheLimit() {
        try (ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor()) {
            List<CompletableFuture<Boolean>> runs = IntStream.range(0, 100)
                    .mapToObj(seed -> CompletableFuture.supplyAsync(() -> tryGrowing(new Random(seed)), threads))
                    .toList();
            assertThat(runs.stream().map(CompletableFuture::join)).contains(true);
        }
        assertThat(pool.getUsedBytes()).isZero();
    }

    private boolean tryGrowing(Random random) {
        try (MemoryContext context = openContext(LONG_WAIT_MILLIS)) {
            for (int stepCount = random.nextInt(20); stepCount >= 0; stepCount--) {
                context.acquireBytes(300_000 + random.nextInt(200_000));
                assertThat(pool.getUsedBytes()).isLessThanOrEqualTo(CAPACITY_BYTES);
                Thread.yield();
            }
            return true;
        } catch (SqlException e) {
            assertThat(e.getState()).isEqualTo(SqlState.INSUFFICIENT_RESOURCES);
            return false;
        }
    }
}
