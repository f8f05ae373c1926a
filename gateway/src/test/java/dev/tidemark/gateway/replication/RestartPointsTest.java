package dev.tidemark.gateway.replication;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.commit.slot.RestartPoint;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Random;
import java.util.TreeMap;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RestartPointsTest {
    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3})
    void confirmsARealBoundaryShortlyBeforeThePosition(long seed) {
        Random random = new Random(seed);
        NavigableMap<Long, RestartPoint> boundariesByPosition = new TreeMap<>(Map.of(0L, new RestartPoint(0, 0)));
        RestartPoints points = new RestartPoints(new RestartPoint(0, 0));
        long position = 0;
        long confirmedPosition = 0;
        for (long timestamp = 1; timestamp < 300_000; timestamp++) {
            position += random.nextInt(4) * 10L;
            boundariesByPosition.put(position, new RestartPoint(timestamp, position));
            points.addPoint(new RestartPoint(timestamp, position));
            if (random.nextInt(3 * RestartPoints.MAX_POINT_COUNT) == 0) {
                confirmedPosition = random.nextLong(confirmedPosition, position + 1);
                RestartPoint confirmed = points.confirmPosition(confirmedPosition);
                assertThat(confirmed).isEqualTo(boundariesByPosition.get(confirmed.position()));
                assertThat(confirmed.position()).isBetween(confirmedPosition - position / 500 - 30, confirmedPosition);
            }
        }
        assertThat(points.confirmPosition(position)).isEqualTo(boundariesByPosition.get(position));
    }
}
