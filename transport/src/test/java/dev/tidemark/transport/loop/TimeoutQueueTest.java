package dev.tidemark.transport.loop;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;

class TimeoutQueueTest {
    private final TimeoutQueue queue = new TimeoutQueue();
    private final List<Long> expiredOffsets = new ArrayList<>();

    @Test
    void agreesWithASortedMapWhileTheClockOverflows() {
        long originNanos = Long.MAX_VALUE - 5000;
        SplittableRandom random = new SplittableRandom(1);
        TreeMap<Long, TimeoutQueue.Timeout> expected = new TreeMap<>();
        for (long now = 0; now < 10_000; now += random.nextInt(5)) {
            long offset = now + random.nextInt(200);
            expected.computeIfAbsent(
                    offset,
                    _ -> Objects.requireNonNull(
                            queue.addTimeout(() -> expiredOffsets.add(offset), originNanos + offset)));
            if (expected.remove(now + random.nextInt(200)) instanceof TimeoutQueue.Timeout cancelled) {
                cancelled.cancel();
            }
            if (random.nextBoolean()) {
                queue.runExpired(originNanos + now);
                Map<Long, TimeoutQueue.Timeout> due = expected.headMap(now, true);
                assertThat(expiredOffsets).containsExactlyElementsOf(due.keySet());
                due.clear();
                expiredOffsets.clear();
                assertThat(queue.computeWaitNanos(originNanos + now))
                        .isEqualTo(expected.isEmpty() ? TimeoutQueue.NO_TIMEOUT : expected.firstKey() - now);
            }
        }
    }

    @Test
    void runsPendingActionsWhenItClosesAndRefusesLaterOnes() {
        queue.addTimeout(() -> expiredOffsets.add(1L), 1);
        assertThat(queue.hasAddedTimeouts()).isTrue();
        assertThat(queue.computeWaitNanos(5)).as("wait for a past deadline").isEqualTo(1);
        queue.addTimeout(() -> expiredOffsets.add(2L), 2);
        queue.close();
        assertThat(queue.addTimeout(() -> expiredOffsets.add(3L), 3)).isNull();
        assertThat(expiredOffsets).containsExactly(1L, 2L);
    }
}
