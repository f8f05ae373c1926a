package dev.tidemark.workload.load;

import java.lang.management.ManagementFactory;
import jdk.management.VirtualThreadSchedulerMXBean;

/**
 * Limits the carrier threads of the virtual threads until closed. With one carrier per core, the scheduler spends
 * more CPU on waking idle carriers than on the requests, and takes it from servers on the same machine.
 */
public final class CarrierLimit implements AutoCloseable {
    private static final double REQUESTS_PER_SECOND_PER_CARRIER = 5000;

    private final VirtualThreadSchedulerMXBean scheduler =
            ManagementFactory.getPlatformMXBean(VirtualThreadSchedulerMXBean.class);
    private final int previousParallelism = scheduler.getParallelism();

    private CarrierLimit(double carrierCount) {
        scheduler.setParallelism(Math.min(Math.max(2, (int) Math.ceil(carrierCount)), previousParallelism));
    }

    /** Sizes the scheduler for an open loop. */
    public static CarrierLimit ofRequestRate(double requestsPerSecond) {
        return new CarrierLimit(requestsPerSecond / REQUESTS_PER_SECOND_PER_CARRIER);
    }

    /** Sizes the scheduler for a closed loop, whose rate is unknown. */
    public static CarrierLimit ofCoreFraction(double fraction) {
        return new CarrierLimit(fraction * Runtime.getRuntime().availableProcessors());
    }

    @Override
    public void close() {
        scheduler.setParallelism(previousParallelism);
    }
}
