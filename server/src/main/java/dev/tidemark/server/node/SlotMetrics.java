package dev.tidemark.server.node;

import com.google.common.collect.Maps;
import dev.tidemark.commit.cluster.ClusterState;
import dev.tidemark.commit.disk.WorkerUsage;
import dev.tidemark.commit.slot.Slot;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.MultiGauge;
import io.micrometer.core.instrument.Tags;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;

/** The gauges of each replication slot. One thread updates them. */
final class SlotMetrics {
    private final MultiGauge lagSeconds;
    private final MultiGauge invalidated;
    private final MultiGauge retainedBytes;

    SlotMetrics(MeterRegistry registry) {
        lagSeconds = MultiGauge.builder("tidemark.slot.lag.seconds")
                .description("The age of the oldest history that the slot holds")
                .register(registry);
        invalidated = MultiGauge.builder("tidemark.slot.invalidated")
                .description("1 if the slot can deliver no more changes, otherwise 0")
                .register(registry);
        retainedBytes = MultiGauge.builder("tidemark.slot.retained.bytes")
                .description("The history that this worker keeps only because of the slot")
                .register(registry);
    }

    void recordState(ClusterState state) {
        Map<String, Slot> slots = state.getFeed().slots();
        setValues(lagSeconds, Maps.transformValues(slots, slot -> slot.computeLagSeconds(state.lastTimestamp())));
        setValues(invalidated, Maps.transformValues(slots, slot -> slot.isValid() ? 0 : 1));
    }

    void recordUsage(WorkerUsage usage) {
        setValues(retainedBytes, usage.heldBytesBySlot());
    }

    private static void setValues(MultiGauge gauge, Map<String, ? extends Number> valuesBySlot) {
        List<MultiGauge.Row<?>> rows = new ArrayList<>();
        valuesBySlot.forEach((name, value) -> rows.add(MultiGauge.Row.of(Tags.of("slot", name), value)));
        gauge.register(rows, true);
    }
}
