package dev.tidemark.workload.freight;

import static java.util.Objects.requireNonNull;

import com.google.common.util.concurrent.Uninterruptibles;
import dev.tidemark.workload.load.CpuUsage;
import dev.tidemark.workload.load.LatencySummary;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.EnumMap;
import java.util.EnumSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.zip.DataFormatException;
import org.HdrHistogram.ConcurrentHistogram;
import org.HdrHistogram.Histogram;
import org.HdrHistogram.Recorder;

/** Latency histograms per phase and request kind, and per reporting interval. Thread-safe. */
final class LatencyRecorder {
    /** The label of the sum of the four kinds of correction. */
    static final String CORRECTION = "correction";

    /** The label of the sum of the two kinds of read. */
    static final String READ = "read";

    private static final int SIGNIFICANT_DIGITS = 2;

    private final NavigableMap<Long, Phase> phaseStarts =
            new ConcurrentSkipListMap<>(Map.of(Long.MIN_VALUE, Phase.WARMUP));
    private final Map<Phase, Map<RequestKind, Histogram>> totals = new EnumMap<>(Phase.class);
    private final Map<RequestKind, Recorder> intervals = new EnumMap<>(RequestKind.class);
    private final Histogram wakeUpDelays = new ConcurrentHistogram(SIGNIFICANT_DIGITS);
    private volatile Consumer<Phase> phaseListener = _ -> {};

    LatencyRecorder() {
        for (RequestKind kind : RequestKind.values()) {
            intervals.put(kind, new Recorder(SIGNIFICANT_DIGITS));
            for (Phase phase : Phase.values()) {
                totals.computeIfAbsent(phase, _ -> new EnumMap<>(RequestKind.class))
                        .put(kind, new ConcurrentHistogram(SIGNIFICANT_DIGITS));
            }
        }
    }

    /** Sets the function that {@link #startPhase} calls. */
    void setPhaseListener(Consumer<Phase> listener) {
        phaseListener = listener;
    }

    void startPhase(Phase phase, long nowNanos) {
        phaseStarts.put(nowNanos, phase);
        phaseListener.accept(phase);
    }

    /** Waits for {@code warmup}, and then for the steady phase, which lasts at least until {@code action} returns. */
    CpuUsage runSteadyPhase(Duration warmup, Duration duration, Runnable action) throws IOException {
        Uninterruptibles.sleepUninterruptibly(warmup);
        CpuUsage.Sample start = CpuUsage.Sample.takeSample();
        startPhase(Phase.STEADY, start.wallNanos());
        action.run();
        Uninterruptibles.sleepUninterruptibly(duration.minusNanos(System.nanoTime() - start.wallNanos()));
        return CpuUsage.Sample.takeSample().computeUsageSince(start);
    }

    /** Returns the compressed histograms of all phases and kinds, in a fixed order. */
    List<byte[]> encodeTotals() {
        List<byte[]> encoded = new ArrayList<>();
        for (Histogram histogram : listTotals()) {
            ByteBuffer buffer = ByteBuffer.allocate(histogram.getNeededByteBufferCapacity());
            int length = histogram.encodeIntoCompressedByteBuffer(buffer);
            encoded.add(Arrays.copyOf(buffer.array(), length));
        }
        return encoded;
    }

    /** Adds the result of another recorder's {@link #encodeTotals}. */
    void addTotals(List<byte[]> encoded) throws IOException {
        List<Histogram> histograms = listTotals();
        for (int index = 0; index < histograms.size(); index++) {
            try {
                histograms
                        .get(index)
                        .add(Histogram.decodeFromCompressedByteBuffer(ByteBuffer.wrap(encoded.get(index)), 0));
            } catch (DataFormatException e) {
                throw new IOException("another generator sent an invalid histogram", e);
            }
        }
    }

    void resetTotals() {
        listTotals().forEach(Histogram::reset);
    }

    private List<Histogram> listTotals() {
        return totals.values().stream()
                .flatMap(kinds -> kinds.values().stream())
                .toList();
    }

    Phase getPhase(long nanos) {
        return requireNonNull(phaseStarts.floorEntry(nanos)).getValue();
    }

    void recordLatency(RequestKind kind, long intendedNanos, long endNanos) {
        long micros = TimeUnit.NANOSECONDS.toMicros(endNanos - intendedNanos);
        requireNonNull(requireNonNull(totals.get(getPhase(intendedNanos))).get(kind))
                .recordValue(micros);
        requireNonNull(intervals.get(kind)).recordValue(micros);
    }

    /** Records how late an idle session woke up, which is the generator's own share of each latency. */
    void recordWakeUpDelay(long intendedNanos, long wakeUpNanos) {
        if (getPhase(intendedNanos) != Phase.WARMUP) {
            wakeUpDelays.recordValue(TimeUnit.NANOSECONDS.toMicros(wakeUpNanos - intendedNanos));
        }
    }

    /** Summarizes the requests that completed since the previous call. */
    Map<String, LatencySummary> summarizeInterval(double seconds) {
        Map<RequestKind, Histogram> histograms = new EnumMap<>(RequestKind.class);
        intervals.forEach((kind, recorder) -> histograms.put(kind, recorder.getIntervalHistogram()));
        return summarizeKinds(histograms, seconds);
    }

    /** Summarizes each measured phase that has ended. */
    Map<String, Map<String, LatencySummary>> summarizePhases() {
        Map<String, Map<String, LatencySummary>> summaries = new LinkedHashMap<>();
        for (Phase phase : EnumSet.range(Phase.STEADY, Phase.AFTER_LARGE_UPDATE)) {
            double seconds = getSeconds(phase);
            if (seconds > 0) {
                summaries.put(phase.getLabel(), summarizeKinds(requireNonNull(totals.get(phase)), seconds));
            }
        }
        return summaries;
    }

    double getWakeUpDelayP99Millis() {
        return wakeUpDelays.getValueAtPercentile(99) / 1e3;
    }

    private double getSeconds(Phase phase) {
        long totalNanos = 0;
        for (Map.Entry<Long, Phase> start : phaseStarts.entrySet()) {
            Long endNanos = phaseStarts.higherKey(start.getKey());
            if (start.getValue() == phase && endNanos != null) {
                totalNanos += endNanos - start.getKey();
            }
        }
        return totalNanos / 1e9;
    }

    private static Map<String, LatencySummary> summarizeKinds(Map<RequestKind, Histogram> histograms, double seconds) {
        Map<String, LatencySummary> summaries = new LinkedHashMap<>();
        summaries.put(CORRECTION, summarizeSum(histograms, RequestKind.CORRECTIONS, seconds));
        summaries.put(READ, summarizeSum(histograms, RequestKind.READS, seconds));
        histograms.forEach((kind, histogram) -> {
            if (histogram.getTotalCount() > 0) {
                summaries.put(kind.getLabel(), LatencySummary.summarize(histogram, seconds));
            }
        });
        return summaries;
    }

    private static LatencySummary summarizeSum(
            Map<RequestKind, Histogram> histograms, Set<RequestKind> kinds, double seconds) {
        Histogram sum = new Histogram(SIGNIFICANT_DIGITS);
        kinds.forEach(kind -> sum.add(histograms.get(kind)));
        return LatencySummary.summarize(sum, seconds);
    }
}
