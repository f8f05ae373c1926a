package dev.tidemark.server.node;

import io.micrometer.core.instrument.Meter;
import io.micrometer.core.instrument.binder.jvm.JvmGcMetrics;
import io.micrometer.core.instrument.binder.jvm.JvmMemoryMetrics;
import io.micrometer.core.instrument.binder.system.ProcessorMetrics;
import io.micrometer.core.instrument.config.MeterFilter;
import io.micrometer.core.instrument.distribution.DistributionStatisticConfig;
import io.micrometer.prometheusmetrics.PrometheusConfig;
import io.micrometer.prometheusmetrics.PrometheusMeterRegistry;
import java.time.Duration;

/** Creates the registry to which all components of a node report. */
final class Metrics {
    private static final DistributionStatisticConfig RECENT_PERCENTILES = DistributionStatisticConfig.builder()
            .percentiles(0.5, 0.99, 0.999)
            .percentilePrecision(2)
            .expiry(Duration.ofSeconds(30))
            .build();

    private Metrics() {}

    static PrometheusMeterRegistry createRegistry() {
        PrometheusMeterRegistry registry = new PrometheusMeterRegistry(PrometheusConfig.DEFAULT);
        registry.config().meterFilter(new MeterFilter() {
            @Override
            public DistributionStatisticConfig configure(Meter.Id id, DistributionStatisticConfig config) {
                boolean isOwnTimer =
                        id.getType() == Meter.Type.TIMER && id.getName().startsWith(MetricsSample.NAME_PREFIX);
                return isOwnTimer ? RECENT_PERCENTILES.merge(config) : config;
            }
        });
        new JvmMemoryMetrics().bindTo(registry);
        new JvmGcMetrics().bindTo(registry);
        new ProcessorMetrics().bindTo(registry);
        return registry;
    }
}
