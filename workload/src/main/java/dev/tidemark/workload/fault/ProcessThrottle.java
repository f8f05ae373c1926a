package dev.tidemark.workload.fault;

import com.google.common.util.concurrent.Uninterruptibles;
import dev.tidemark.workload.cluster.Subprocess;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;

/** Stops and continues a process in turn, as a CPU quota or an overloaded hypervisor does. */
final class ProcessThrottle implements FaultyCluster.Repair {
    private final CompletableFuture<Void> completion;
    private volatile boolean isRepaired;

    /** The process runs for a third of {@code stopDuration} after each stop. */
    ProcessThrottle(long pid, Duration stopDuration) {
        completion = CompletableFuture.runAsync(
                () -> throttleProcess(String.valueOf(pid), stopDuration),
                Thread.ofPlatform().name("throttle").daemon()::start);
    }

    @Override
    public void repairFault() {
        isRepaired = true;
        completion.join();
    }

    private void throttleProcess(String pid, Duration stopDuration) {
        try {
            while (!isRepaired) {
                Subprocess.runCommand("kill", "-STOP", pid);
                Uninterruptibles.sleepUninterruptibly(stopDuration);
                Subprocess.runCommand("kill", "-CONT", pid);
                Uninterruptibles.sleepUninterruptibly(stopDuration.dividedBy(3));
            }
        } catch (IOException failure) {
            throw new UncheckedIOException(failure);
        }
    }
}
