package dev.tidemark.transport.loop;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.transport.Sockets;
import io.netty.channel.IoHandlerFactory;
import io.netty.channel.nio.NioIoHandler;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

@Timeout(60)
class CarrierLoopTest {
    private static final long ONE_HOUR_NANOS = TimeUnit.HOURS.toNanos(1);

    private CarrierLoopGroup group;
    private CarrierLoop loop;

    static Stream<IoHandlerFactory> listIoHandlers() {
        return Stream.of(Sockets.createIoHandlerFactory(), NioIoHandler.newFactory());
    }

    @AfterEach
    void stopLoop() {
        if (group != null) {
            group.shutdownGracefully(0, 1, TimeUnit.SECONDS).syncUninterruptibly();
        }
    }

    @ParameterizedTest
    @MethodSource("listIoHandlers")
    void losesNoWakeUpBetweenThreads(IoHandlerFactory ioHandlers) throws Exception {
        startLoop(ioHandlers);
        int messageCount = 5000;
        Mailbox<Integer> requests = new Mailbox<>();
        Mailbox<Integer> responses = new Mailbox<>();
        CompletableFuture<CarrierLoop> echo = startThread(() -> {
            IntStream.range(0, messageCount).forEach(_ -> responses.add(takeItem(requests)));
            return CarrierLoop.findCurrent();
        });
        SplittableRandom random = new SplittableRandom(1);
        for (int index = 0; index < messageCount; index++) {
            spinFor(random.nextLong(50_000));
            requests.add(index);
            assertThat(takeItem(responses)).isEqualTo(index);
        }
        assertThat((Object) echo.get()).isSameAs(loop);
    }

    @ParameterizedTest
    @MethodSource("listIoHandlers")
    void servesTheLoopAndOtherThreadsDuringComputations(IoHandlerFactory ioHandlers) throws Exception {
        startLoop(ioHandlers);
        AtomicBoolean stopped = new AtomicBoolean();
        for (int index = 0; index < 3; index++) {
            startThread(() -> {
                while (!stopped.get()) {
                    Thread.onSpinWait();
                }
                return null;
            });
        }
        try {
            assertThat(startThread(() -> new Mailbox<Integer>().poll(1_000_000)).get())
                    .isNull();
            assertThat(loop.submit(() -> 7).get()).isEqualTo(7);
        } finally {
            stopped.set(true);
        }
    }

    @Test
    void busyLoopWithManyThreadsRunsOneTurnPerInterval() throws Exception {
        startLoop(Sockets.createIoHandlerFactory());
        CompletableFuture<Boolean> stopped = new CompletableFuture<>();
        IntStream.range(0, PacingPolicy.MIN_SESSION_COUNT).forEach(_ -> startThread(stopped::get));
        int turnCount = 20;
        CompletableFuture<Boolean> isPaced = startThread(() -> {
            long busyEndNanos = System.nanoTime() + 2 * PacingPolicy.PERIOD_NANOS;
            while (System.nanoTime() - busyEndNanos < 0) {
                spinFor(PacingPolicy.POLL_INTERVAL_NANOS / 2);
                CarrierLoop.parkNanos(1);
            }
            long startNanos = System.nanoTime();
            IntStream.range(0, turnCount).forEach(_ -> CarrierLoop.parkNanos(50_000));
            return System.nanoTime() - startNanos >= turnCount * PacingPolicy.POLL_INTERVAL_NANOS / 2;
        });
        assertThat(isPaced.get()).isTrue();
        stopped.complete(true);
    }

    @Test
    void threadThatLeavesTheLoopReturnsAfterShortSlices() throws Exception {
        startLoop(Sockets.createIoHandlerFactory());
        List<Boolean> runsInPool = startThread(() -> {
                    CarrierLoop.leaveLoop();
                    List<Boolean> slices = new ArrayList<>();
                    do {
                        // Only the description of a virtual thread names its carrier.
                        slices.add(Thread.currentThread().toString().contains("@long-slice"));
                        Thread.yield();
                    } while (slices.getLast());
                    return slices;
                })
                .get();
        assertThat(runsInPool).startsWith(true, true).endsWith(false);
    }

    @Test
    void servesTheLoopBeforeALongQueueOfShortSlicesHasDrained() throws Exception {
        startLoop(Sockets.createIoHandlerFactory());
        int sliceCount = 100_000;
        AtomicInteger startedCount = new AtomicInteger();
        AtomicBoolean stopped = new AtomicBoolean();
        for (int index = 0; index < sliceCount; index++) {
            loop.getRunQueue().execute(() -> {
                startedCount.incrementAndGet();
                spinFor(stopped.get() ? 0 : 200_000);
            });
        }
        try {
            // The first task may run at a position that the loop took before the queue was full.
            loop.submit(() -> {}).get();
            Thread.sleep(10);
            assertThat(loop.submit(startedCount::get).get()).isLessThan(sliceCount);
            assertThat(startThread(startedCount::get).get())
                    .as("slices before a new thread")
                    .isLessThan(sliceCount);
        } finally {
            stopped.set(true);
        }
    }

    @Test
    void resumesAParkedThreadWhenItsLoopStops() throws Exception {
        startLoop(Sockets.createIoHandlerFactory());
        CompletableFuture<Thread> started = new CompletableFuture<>();
        CompletableFuture<Integer> result = startThread(() -> {
            started.complete(Thread.currentThread());
            return new Mailbox<Integer>().poll(ONE_HOUR_NANOS);
        });
        while (started.get().getState() != Thread.State.WAITING) {
            Thread.sleep(1);
        }
        stopLoop();
        assertThat(result.get()).isNull();
    }

    @Test
    void movesAThreadToThePoolAfterItLostTheCarrierAndBackAfterShortSlices() throws Exception {
        startLoop(Sockets.createIoHandlerFactory());
        AtomicInteger pooledCount = new AtomicInteger();
        SliceScheduler scheduler = new SliceScheduler(loop.getRunQueue(), slice -> {
            pooledCount.incrementAndGet();
            slice.run();
        });
        occupyCarrier(scheduler);
        Thread thread;
        do {
            thread = runSlice(scheduler);
        } while (thread == Thread.currentThread());
        assertThat(pooledCount).hasValueGreaterThanOrEqualTo(SliceScheduler.POOLED_SLICE_COUNT);
    }

    @Test
    void runsSlicesOnTheLoopWhileThePoolIsFull() throws Exception {
        startLoop(Sockets.createIoHandlerFactory());
        AtomicBoolean wasRejected = new AtomicBoolean();
        SliceScheduler scheduler = new SliceScheduler(loop.getRunQueue(), _ -> {
            wasRejected.set(true);
            throw new RejectedExecutionException();
        });
        occupyCarrier(scheduler);
        assertThat(runSlice(scheduler).getName()).isEqualTo("test-loop");
        assertThat(wasRejected).isTrue();
    }

    /** Runs a slice until its carrier is replaced, and waits until that carrier has ended. */
    private void occupyCarrier(SliceScheduler scheduler) throws Exception {
        CompletableFuture<Thread> carrier = new CompletableFuture<>();
        scheduler.execute(() -> {
            carrier.complete(Thread.currentThread());
            do {
                spinFor(2 * SliceScheduler.LONG_SLICE_NANOS);
            } while (loop.getRunQueue().isOnCarrier());
        });
        carrier.get().join();
    }

    /** Returns the thread that ran an empty slice. */
    private static Thread runSlice(SliceScheduler scheduler) throws Exception {
        return CompletableFuture.supplyAsync(Thread::currentThread, scheduler).get();
    }

    private void startLoop(IoHandlerFactory ioHandlers) {
        group = new CarrierLoopGroup("test-loop", 1, ioHandlers);
        loop = (CarrierLoop) group.next();
    }

    private <T> CompletableFuture<T> startThread(Callable<T> task) {
        CompletableFuture<T> result = new CompletableFuture<>();
        loop.startThread("test-thread", () -> {
            try {
                result.complete(task.call());
            } catch (Exception failure) {
                result.completeExceptionally(failure);
            }
        });
        return result;
    }

    private static int takeItem(Mailbox<Integer> mailbox) {
        Integer item = null;
        while (item == null) {
            item = mailbox.poll(ONE_HOUR_NANOS);
        }
        return item;
    }

    private static void spinFor(long nanos) {
        long endNanos = System.nanoTime() + nanos;
        while (System.nanoTime() - endNanos < 0) {
            Thread.onSpinWait();
        }
    }
}
