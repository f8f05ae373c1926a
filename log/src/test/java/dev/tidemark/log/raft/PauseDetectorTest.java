package dev.tidemark.log.raft;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class PauseDetectorTest {
    private final PauseDetector detector = new PauseDetector();

    @Test
    void reportsNothingBeforeTheFirstTickOrBetweenRegularTicks() {
        assertThat(getPauseAt(5000)).isZero();
        recordTicks(5000, 6000);
        assertThat(getPauseAt(6019)).isZero();
    }

    @Test
    void reportsAPauseFromItsStartUntilShortlyAfterItsEnd() {
        recordTicks(0, 1000);
        assertThat(getPauseAt(3000)).isEqualTo(2000);
        recordTicks(3000, 3200);
        assertThat(getPauseAt(3210)).isEqualTo(2000);
        recordTicks(3220, 3300);
        assertThat(getPauseAt(3310)).isZero();
    }

    @Test
    void repeatedShortPausesDoNotProlongALongOne() {
        recordTicks(0, 0);
        for (int millis = 10_000; millis <= 11_000; millis += 125) {
            recordTicks(millis, millis);
        }
        assertThat(getPauseAt(11_010)).isEqualTo(125);
    }

    private void recordTicks(long firstMillis, long lastMillis) {
        for (long millis = firstMillis; millis <= lastMillis; millis += 20) {
            detector.recordTick(TimeUnit.MILLISECONDS.toNanos(millis));
        }
    }

    private int getPauseAt(long millis) {
        return detector.getPauseMillis(TimeUnit.MILLISECONDS.toNanos(millis));
    }
}
