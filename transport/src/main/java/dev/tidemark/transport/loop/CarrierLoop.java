package dev.tidemark.transport.loop;

import dev.tidemark.core.FailStop;
import dev.tidemark.transport.loop.TimeoutQueue.Timeout;
import io.netty.channel.IoEventLoopGroup;
import io.netty.channel.IoHandlerFactory;
import io.netty.channel.ManualIoEventLoop;
import io.netty.util.concurrent.FastThreadLocalThread;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;

/**
 * An event loop that takes turns with other virtual threads on one carrier. The loop is itself a virtual thread, so that it
 * can continue on another carrier while a slice occupies the first. Any thread may call the methods declared here.
 */
public final class CarrierLoop extends ManualIoEventLoop {
    private static final ThreadLocal<@Nullable CarrierLoop> CURRENT = new ThreadLocal<>();
    private static final ThreadLocal<@Nullable SliceScheduler> SCHEDULER = new ThreadLocal<>();
    private static final long WAIT_WITHOUT_TIMEOUT = 0;
    private static final int TURNS_PER_BATCH = 32;

    /** The difference of any two deadlines must fit in a {@code long}. */
    private static final long MAX_DELAY_NANOS = Long.MAX_VALUE / 4;

    private final RunQueue runQueue;
    private final TimeoutQueue timeouts = new TimeoutQueue();
    private final SpinPolicy spinPolicy = new SpinPolicy();
    private final PacingPolicy pacingPolicy = new PacingPolicy(System.nanoTime());
    private final AtomicInteger threadCount = new AtomicInteger();
    private final Executor longSlicePool;

    CarrierLoop(IoEventLoopGroup group, IoHandlerFactory ioHandlers, String name, Executor longSlicePool) {
        super(group, null, ioHandlers);
        this.longSlicePool = longSlicePool;
        runQueue = new RunQueue(name, this::wakeup);
        Thread thread = VirtualThreads.createThread(
                runQueue::executeLoopSlice,
                name,
                bindToLoop(() -> FastThreadLocalThread.runWithFastThreadLocal(this::runUntilStopped)));
        setOwningThread(thread);
        thread.start();
    }

    /** Returns the loop that runs the calling thread, or null. */
    public static @Nullable CarrierLoop findCurrent() {
        return CURRENT.get();
    }

    /** Announces a long computation. A thread from {@link #startThread} runs its next slices in the pool, and any other is not affected. */
    public static void leaveLoop() {
        if (SCHEDULER.get() instanceof SliceScheduler scheduler && scheduler.moveToPool()) {
            Thread.yield();
        }
    }

    /** Tells the loop of the calling thread, if it has one, that the thread is about to wait for a commit. */
    public static void announceCommit() {
        if (findCurrent() instanceof CarrierLoop loop) {
            loop.spinPolicy.recordCommit();
        }
    }

    /** As {@link LockSupport#parkNanos}, but on a loop the timeout wakes no timer thread. */
    public static void parkNanos(long timeoutNanos) {
        CarrierLoop loop = findCurrent();
        Thread thread = Thread.currentThread();
        Timeout timeout = loop == null ? null : loop.scheduleTimeout(() -> LockSupport.unpark(thread), timeoutNanos);
        if (timeout == null) {
            LockSupport.parkNanos(timeoutNanos);
        } else {
            LockSupport.park();
            timeout.cancel();
        }
    }

    /** As {@link CompletableFuture#completeOnTimeout}, but on a loop the timeout wakes no timer thread. */
    public static <T> void completeOnTimeout(CompletableFuture<T> future, T value, long timeoutNanos) {
        CarrierLoop loop = findCurrent();
        Timeout timeout = loop == null ? null : loop.scheduleTimeout(() -> future.complete(value), timeoutNanos);
        if (timeout == null) {
            future.completeOnTimeout(value, timeoutNanos, TimeUnit.NANOSECONDS);
        } else {
            future.whenComplete((_, _) -> timeout.cancel());
        }
    }

    /** Runs {@code task} on the loop, after the threads that are runnable now. Once the loop has stopped, the caller runs it. */
    public void runAfterTurn(Runnable task) {
        try {
            execute(task);
        } catch (RejectedExecutionException stopped) {
            task.run();
        }
    }

    /** Starts a virtual thread on this loop. */
    public void startThread(String name, Runnable task) {
        SliceScheduler scheduler = new SliceScheduler(runQueue, longSlicePool);
        VirtualThreads.createThread(scheduler, name, bindToLoop(() -> {
                    SCHEDULER.set(scheduler);
                    threadCount.incrementAndGet();
                    try {
                        task.run();
                    } finally {
                        threadCount.decrementAndGet();
                    }
                }))
                .start();
    }

    RunQueue getRunQueue() {
        return runQueue;
    }

    @Override
    protected boolean canBlock() {
        return runQueue.isEmpty() && !timeouts.hasAddedTimeouts();
    }

    private Runnable bindToLoop(Runnable task) {
        return () -> {
            CURRENT.set(this);
            task.run();
        };
    }

    private @Nullable Timeout scheduleTimeout(Runnable action, long delayNanos) {
        Timeout timeout = timeouts.addTimeout(action, System.nanoTime() + Math.min(delayNanos, MAX_DELAY_NANOS));
        wakeup();
        return timeout;
    }

    private void runUntilStopped() {
        try {
            while (!isTerminated()) {
                runTurnBatch();
            }
        } catch (RuntimeException | Error failure) {
            FailStop.halt("an event loop failed", failure);
        } finally {
            timeouts.close();
            runQueue.close();
        }
    }

    /** Keeps the caller's frame, which stays interpreted for a long time, off the part of the stack that each yield copies. */
    private void runTurnBatch() {
        for (int count = 0; count < TURNS_PER_BATCH && !isTerminated(); count++) {
            runTurn();
        }
    }

    /** The threads that one poll made runnable all run before their writes are flushed, so they share system calls. */
    private void runTurn() {
        pauseIfBusy();
        long startNanos = System.nanoTime();
        if (!(spinPolicy.allowsSpin(threadCount.get()) && spinUntilEvent(startNanos))) {
            run(timeouts.computeWaitNanos(System.nanoTime()));
        }
        long polledNanos = System.nanoTime();
        spinPolicy.recordWait(polledNanos - startNanos);
        timeouts.runExpired(polledNanos);
        if (!runQueue.isEmpty()) {
            Thread.yield();
        }
        runNonBlockingTasks(WAIT_WITHOUT_TIMEOUT);
        pacingPolicy.recordSessionTime(System.nanoTime() - polledNanos);
    }

    private void pauseIfBusy() {
        if (runQueue.isEmpty()) {
            long pauseNanos = pacingPolicy.schedulePoll(System.nanoTime(), threadCount.get());
            if (pauseNanos > 0) {
                // The carrier sleeps, because a virtual thread that sleeps needs a timer thread to wake it.
                runQueue.execute(() -> LockSupport.parkNanos(pauseNanos));
                Thread.yield();
            }
        }
    }

    /** Returns whether the loop has handled an event, or has a thread to run. */
    private boolean spinUntilEvent(long startNanos) {
        for (long pollNanos = startNanos; pollNanos - startNanos < SpinPolicy.MAX_SPIN_NANOS; ) {
            if (runNow() > 0 || !runQueue.isEmpty()) {
                return true;
            }
            long previousNanos = pollNanos;
            pollNanos = System.nanoTime();
            if (pollNanos - previousNanos > SpinPolicy.PREEMPTION_NANOS) {
                spinPolicy.recordPreemption();
                return false;
            }
        }
        return false;
    }
}
