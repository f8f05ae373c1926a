package dev.tidemark.commit.sequencer;

import io.micrometer.core.instrument.FunctionCounter;
import io.micrometer.core.instrument.MeterRegistry;
import java.lang.management.ManagementFactory;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.TimeUnit;

/** Creates the threads through which all commits pass, and exports the CPU time of each, because the busiest limits the cluster. */
final class MeteredThreads {
    /** Many times the stack of the thread that built a request, so that decoding and comparing its reads cannot overflow it. */
    private static final long STACK_BYTES = 16 << 20;

    private MeteredThreads() {}

    /** Returns a factory for one daemon thread called {@code name}. */
    static ThreadFactory createFactory(String name, MeterRegistry registry) {
        return task -> {
            Thread thread = Thread.ofPlatform()
                    .name(name)
                    .stackSize(STACK_BYTES)
                    .daemon()
                    .unstarted(task);
            FunctionCounter.builder("tidemark.sequencer.cpu", thread, MeteredThreads::readCpuSeconds)
                    .baseUnit("seconds")
                    .tag("thread", name)
                    .register(registry);
            return thread;
        };
    }

    private static double readCpuSeconds(Thread thread) {
        long nanos = ManagementFactory.getThreadMXBean().getThreadCpuTime(thread.threadId());
        return Math.max(0, nanos) / (double) TimeUnit.SECONDS.toNanos(1);
    }
}
