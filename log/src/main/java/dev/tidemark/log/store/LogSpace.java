package dev.tidemark.log.store;

import com.google.common.util.concurrent.Uninterruptibles;
import dev.tidemark.core.disk.Volume;
import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BooleanSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The volume of one replica. A write that finds it full waits, so the other replicas see a disk that hangs and continue without it. Any thread may
 * call any method.
 */
final class LogSpace {
    private static final Logger LOGGER = LoggerFactory.getLogger(LogSpace.class);
    private static final Duration RETRY_DELAY = Duration.ofMillis(100);

    private final Volume volume;
    private final AtomicInteger waiterCount = new AtomicInteger();

    /** A write that can be repeated. It must not sync, because a failed sync leaves the file's content unknown. */
    interface FileWrite<T> {
        T run() throws IOException;
    }

    /** Deletes files that the replica does not need. */
    interface Reclaimer {
        void reclaimSpace() throws IOException;
    }

    LogSpace(Volume volume) {
        this.volume = volume;
    }

    Volume getVolume() {
        return volume;
    }

    boolean hasWaiters() {
        return waiterCount.get() > 0;
    }

    <T> T runWrite(FileWrite<T> write, Reclaimer reclaimer) throws IOException {
        return runWrite(() -> true, write, reclaimer);
    }

    /** Runs {@code write} once it {@code mayStart}, and repeats it while it fails for lack of space. */
    <T> T runWrite(BooleanSupplier mayStart, FileWrite<T> write, Reclaimer reclaimer) throws IOException {
        boolean isWaiting = false;
        try {
            while (true) {
                try {
                    if (mayStart.getAsBoolean()) {
                        return write.run();
                    }
                } catch (IOException failure) {
                    if (!volume.isSpaceError(failure)) {
                        throw failure;
                    }
                }
                if (!isWaiting) {
                    isWaiting = true;
                    if (waiterCount.incrementAndGet() == 1) {
                        LOGGER.warn("the log replica waits for disk space; {} bytes are free", volume.getFreeBytes());
                    }
                }
                reclaimer.reclaimSpace();
                Uninterruptibles.sleepUninterruptibly(RETRY_DELAY);
            }
        } finally {
            if (isWaiting && waiterCount.decrementAndGet() == 0) {
                LOGGER.info("the log replica no longer waits for disk space");
            }
        }
    }
}
