package dev.tidemark.transport.loop;

import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;

/**
 * Runs slices in FIFO order on one carrier. Virtual threads are not preempted, so {@link #checkProgress} replaces a carrier
 * that one slice occupies while others wait. The old carrier ends after that slice. Any thread may add slices.
 */
final class RunQueue implements Executor {
    /** CPU time, because a carrier that only lacks a processor would gain nothing from a replacement. */
    private static final long MAX_SLICE_CPU_NANOS = TimeUnit.MILLISECONDS.toNanos(1);

    /** Bounds a slice that blocks its carrier in a system call, a page fault or a class initializer. */
    private static final long MAX_SLICE_NANOS = TimeUnit.MILLISECONDS.toNanos(50);

    /** Thousands of queued slices would otherwise keep the loop from its sockets until the calls on them time out. */
    private static final long MAX_LOOP_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(50);

    private static final ThreadMXBean THREADS = ManagementFactory.getThreadMXBean();

    private final String name;
    private final Runnable ioWakeUp;
    private final Queue<Runnable> slices = new ConcurrentLinkedQueue<>();
    private volatile Carrier carrier;
    private volatile boolean closed;
    private volatile boolean congested;
    private volatile @Nullable LoopSlice lastLoopSlice;

    private record LoopSlice(Runnable slice, long queuedNanos) implements Runnable {
        @Override
        public void run() {
            slice.run();
        }
    }

    /** {@code ioWakeUp} ends a slice that waits for I/O. */
    RunQueue(String name, Runnable ioWakeUp) {
        this.name = name;
        this.ioWakeUp = ioWakeUp;
        carrier = new Carrier();
        carrier.thread.start();
    }

    @Override
    public void execute(Runnable slice) {
        slices.add(slice);
        Carrier current = carrier;
        if (closed) {
            // A virtual thread can outlive its loop, and must still be able to end.
            current.createThread(this::drainSlices).start();
        } else if (current.isIdle) {
            LockSupport.unpark(current.thread);
        } else {
            ioWakeUp.run();
        }
    }

    /** As {@link #execute}, for a slice of the event loop. After {@link #MAX_LOOP_DELAY_NANOS} it runs on a thread of its own. */
    void executeLoopSlice(Runnable slice) {
        LoopSlice queued = new LoopSlice(slice, System.nanoTime());
        lastLoopSlice = queued;
        execute(queued);
    }

    /** Returns false on other threads, and on a carrier that has been replaced. */
    boolean isOnCarrier() {
        return Thread.currentThread() == carrier.thread;
    }

    /** Returns whether the queue has delayed the loop for {@link #MAX_LOOP_DELAY_NANOS}, and has not been empty since. */
    boolean isCongested() {
        return congested;
    }

    boolean isEmpty() {
        return slices.isEmpty();
    }

    /** Replaces the carrier if necessary, and returns whether the queue was in use since the last call. One thread calls it. */
    boolean checkProgress() {
        Carrier current = carrier;
        long sliceCount = current.sliceCount;
        boolean hasProgressed = sliceCount != current.checkedSliceCount;
        current.checkedSliceCount = sliceCount;
        if (slices.isEmpty()) {
            congested = false;
            return hasProgressed;
        }
        long cpuNanos = THREADS.getThreadCpuTime(current.thread.threadId());
        long nowNanos = System.nanoTime();
        if (lastLoopSlice instanceof LoopSlice queued
                && nowNanos - queued.queuedNanos() > MAX_LOOP_DELAY_NANOS
                && slices.remove(queued)) {
            congested = true;
            current.createThread(queued).start();
        }
        if (sliceCount != current.delayingSlice) {
            current.delayingSlice = sliceCount;
            current.delayStartCpuNanos = cpuNanos;
            current.delayStartNanos = nowNanos;
        } else if (cpuNanos - current.delayStartCpuNanos > MAX_SLICE_CPU_NANOS
                || nowNanos - current.delayStartNanos > MAX_SLICE_NANOS) {
            carrier = new Carrier();
            carrier.thread.start();
            LockSupport.unpark(current.thread);
        }
        return true;
    }

    void close() {
        closed = true;
        LockSupport.unpark(carrier.thread);
    }

    private void drainSlices() {
        for (Runnable slice = slices.poll(); slice != null; slice = slices.poll()) {
            slice.run();
        }
    }

    private final class Carrier {
        private final Thread thread = createThread(this::runSlices);
        private volatile boolean isIdle;
        private volatile long sliceCount;

        // Only the thread that checks progress uses these.
        private long checkedSliceCount;
        private long delayingSlice = -1;
        private long delayStartCpuNanos;
        private long delayStartNanos;

        private Thread createThread(Runnable task) {
            return Thread.ofPlatform().name(name).daemon().unstarted(task);
        }

        @SuppressWarnings("NonAtomicVolatileUpdate") // There is one writer.
        private void runSlices() {
            while (carrier == this && !closed) {
                Runnable slice = slices.poll();
                if (slice != null) {
                    sliceCount++;
                    slice.run();
                } else {
                    isIdle = true;
                    if (slices.isEmpty()) {
                        LockSupport.park(this);
                    }
                    isIdle = false;
                }
            }
            if (closed) {
                drainSlices();
            }
        }
    }
}
