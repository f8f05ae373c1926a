package dev.tidemark.server.node;

import dev.tidemark.transport.Empty;
import dev.tidemark.transport.Endpoint;
import dev.tidemark.transport.Lane;
import io.micrometer.core.instrument.Meter;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.Statistic;
import io.micrometer.core.instrument.Timer;
import io.micrometer.core.instrument.distribution.ValueAtPercentile;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;

/**
 * The product's meters on one node at one moment, by name and tags.
 *
 * @param totals values that only grow, of which a rate is meaningful
 * @param levels current values, and the recent 99th percentile of timers in milliseconds
 */
public record MetricsSample(long nanoTime, Map<String, Double> totals, Map<String, Double> levels) {
    public static final Endpoint<Empty, MetricsSample> ENDPOINT =
            Endpoint.of("node.sample-metrics", Lane.BULK, Empty.class, MetricsSample.class);

    static final String NAME_PREFIX = "tidemark.";

    static MetricsSample collect(MeterRegistry registry) {
        MetricsSample sample = new MetricsSample(System.nanoTime(), new HashMap<>(), new HashMap<>());
        registry.getMeters().stream()
                .filter(meter -> meter.getId().getName().startsWith(NAME_PREFIX))
                .forEach(sample::addMeter);
        return sample;
    }

    /** Returns the levels, and the rate per second of each total since {@code earlier}. */
    public Map<String, Double> computeValuesSince(MetricsSample earlier) {
        double seconds = (double) (nanoTime - earlier.nanoTime) / TimeUnit.SECONDS.toNanos(1);
        Map<String, Double> values = new HashMap<>(levels);
        totals.forEach(
                (name, total) -> values.put(name + " /s", (total - earlier.totals.getOrDefault(name, 0.0)) / seconds));
        return values;
    }

    private void addMeter(Meter meter) {
        String name = meter.getId().getName().substring(NAME_PREFIX.length())
                + meter.getId().getTags().stream()
                        .map(tag -> " " + tag.getValue())
                        .collect(Collectors.joining());
        meter.measure().forEach(measurement -> {
            if (measurement.getStatistic() == Statistic.COUNT) {
                totals.put(name, measurement.getValue());
            } else if (measurement.getStatistic() == Statistic.VALUE && !name.contains(".percentile")) {
                levels.put(name, measurement.getValue());
            }
        });
        if (meter instanceof Timer timer) {
            for (ValueAtPercentile percentile : timer.takeSnapshot().percentileValues()) {
                if (percentile.percentile() == 0.99) {
                    levels.put(name + " p99 ms", percentile.value(TimeUnit.MILLISECONDS));
                }
            }
        }
    }
}
