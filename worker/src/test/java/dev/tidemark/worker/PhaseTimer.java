package dev.tidemark.worker;

import java.time.Duration;

/** Measures the CPU time of the whole process, so that background threads and garbage collection count. */
public final class PhaseTimer {
    private final StringBuilder report = new StringBuilder();

    /** One measured step of a benchmark. */
    public interface Phase {
        void run() throws Exception;
    }

    public void measurePhase(String name, long rowCount, Phase phase) throws Exception {
        System.gc();
        addFigure(name, measureCpuNanos(phase) / rowCount);
    }

    public static long measureCpuNanos(Phase phase) throws Exception {
        Duration start = getCpuTime();
        phase.run();
        return getCpuTime().minus(start).toNanos();
    }

    public void addFigure(String name, long value) {
        report.append(' ').append(name).append('=').append(value);
    }

    /** Returns the nanoseconds per row of each phase. */
    public String getReport() {
        return report.toString();
    }

    private static Duration getCpuTime() {
        return ProcessHandle.current().info().totalCpuDuration().orElseThrow();
    }
}
