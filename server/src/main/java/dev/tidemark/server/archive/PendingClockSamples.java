package dev.tidemark.server.archive;

import com.google.common.collect.EvictingQueue;
import com.google.common.collect.Queues;
import dev.tidemark.commit.control.ClockSample;
import java.io.IOException;
import java.util.Queue;
import org.jspecify.annotations.Nullable;

/** The samples of the leader's clock that the archive may lack. Every log replica collects them, because any may be the next to reach the store. */
final class PendingClockSamples {
    private static final int MAX_SAMPLE_COUNT = 256;

    private final Queue<ClockSample> samples = Queues.synchronizedQueue(EvictingQueue.create(MAX_SAMPLE_COUNT));
    private @Nullable ClockSample lastAdded;
    private long lastTimestamp;

    /** One thread calls it with each sample that the controller sends. */
    void recordSample(ClockSample sample) {
        // While nothing commits, the last timestamp does not follow the clock.
        if (sample.timestamp() != lastTimestamp && (lastAdded == null || !lastAdded.predictsSample(sample))) {
            samples.add(sample);
            lastAdded = sample;
        }
        lastTimestamp = sample.timestamp();
    }

    void writeSamples(ClockSamples target) throws IOException {
        while (samples.peek() instanceof ClockSample sample) {
            target.addSample(sample);
            samples.remove(sample);
        }
    }
}
