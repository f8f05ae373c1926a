package dev.tidemark.worker.read;

import com.google.common.base.Splitter;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.function.LongSupplier;

/**
 * Detects that stored data is not cached, from the major page faults of this process. A read of a mapped file cannot tell
 * beforehand whether it will wait for the disk, and a thread that waits delays every connection that it serves.
 */
final class PageFaultMonitor {
    private static final Path PROCESS_STATUS = Path.of("/proc/self/stat");
    /** The index of the count among the fields that follow the name of the command. */
    private static final int MAJOR_FAULT_FIELD = 9;

    private static final int MIN_FAULTS_PER_SAMPLE = 4;

    /** A hand-off to a pool takes about a fiftieth of the time of a slow fault, and rarer faults do not reach the 99th percentile. */
    private static final int MAX_READS_PER_FAULT = 50;

    private static final int QUIET_SAMPLE_COUNT = 20;

    private final LongSupplier faultCounter;
    private long previousFaultCount;
    private volatile int remainingSampleCount;

    PageFaultMonitor(LongSupplier faultCounter) {
        this.faultCounter = faultCounter;
        this.previousFaultCount = faultCounter.getAsLong();
    }

    /** Returns the number of major page faults of this process, or 0 if the operating system does not report it. */
    static long readProcessFaultCount() {
        try {
            String status = Files.readString(PROCESS_STATUS, StandardCharsets.ISO_8859_1);
            String fields = status.substring(status.lastIndexOf(") ") + 2);
            return Long.parseLong(Splitter.on(' ').splitToList(fields).get(MAJOR_FAULT_FIELD));
        } catch (IOException _) {
            return 0;
        }
    }

    /** One thread calls it about ten times per second, with the number of small reads since its last call. */
    void takeSample(long readCount) {
        long faultCount = faultCounter.getAsLong();
        boolean isFaulting =
                faultCount - previousFaultCount >= Math.max(MIN_FAULTS_PER_SAMPLE, readCount / MAX_READS_PER_FAULT);
        remainingSampleCount = isFaulting ? QUIET_SAMPLE_COUNT : Math.max(0, remainingSampleCount - 1);
        previousFaultCount = faultCount;
    }

    /** Any thread may call it. */
    boolean isDiskAccessLikely() {
        return remainingSampleCount > 0;
    }
}
