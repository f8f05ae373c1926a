package dev.tidemark.transport.loop;

import com.google.common.collect.Streams;
import io.netty.channel.IoEventLoop;
import io.netty.channel.IoHandlerFactory;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.concurrent.SynchronousQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;

/** The {@link CarrierLoop}s of a node, with the pool for their long slices and a watchdog for their carriers. */
public final class CarrierLoopGroup extends MultiThreadIoEventLoopGroup {
    private static final int MAX_POOL_THREAD_COUNT = 256;
    private static final long POOL_KEEP_ALIVE_SECONDS = 10;
    private static final long BUSY_CHECK_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(2);
    private static final long IDLE_CHECK_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(20);

    private final ThreadPoolExecutor longSlicePool;
    private final List<CarrierLoop> loops;

    public CarrierLoopGroup(String threadName, int loopCount, IoHandlerFactory ioHandlers) {
        this(
                threadName,
                loopCount,
                ioHandlers,
                new ThreadPoolExecutor(
                        0,
                        MAX_POOL_THREAD_COUNT,
                        POOL_KEEP_ALIVE_SECONDS,
                        TimeUnit.SECONDS,
                        new SynchronousQueue<>(),
                        Thread.ofPlatform().name("long-slice-", 0).daemon().factory()));
    }

    private CarrierLoopGroup(
            String threadName, int loopCount, IoHandlerFactory ioHandlers, ThreadPoolExecutor longSlicePool) {
        super(loopCount, longSlicePool, ioHandlers, threadName);
        this.longSlicePool = longSlicePool;
        loops = Streams.stream(this).map(CarrierLoop.class::cast).toList();
        Thread.ofPlatform().name("carrier-watchdog").daemon().start(this::watchCarriers);
    }

    /** Returns the number of platform threads that currently serve the loops and their long slices. */
    public int getCarrierCount() {
        return loops.size() + longSlicePool.getPoolSize();
    }

    @Override
    protected IoEventLoop newChild(Executor pool, IoHandlerFactory ioHandlers, Object... arguments) {
        return new CarrierLoop(this, ioHandlers, (String) arguments[0], pool);
    }

    private void watchCarriers() {
        while (!isTerminated()) {
            boolean isBusy = false;
            for (CarrierLoop loop : loops) {
                isBusy |= loop.getRunQueue().checkProgress();
            }
            LockSupport.parkNanos(isBusy ? BUSY_CHECK_INTERVAL_NANOS : IDLE_CHECK_INTERVAL_NANOS);
        }
        longSlicePool.shutdown();
    }
}
