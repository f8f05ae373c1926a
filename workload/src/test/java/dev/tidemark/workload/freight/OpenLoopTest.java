package dev.tidemark.workload.freight;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.util.concurrent.Uninterruptibles;
import dev.tidemark.workload.load.ArrivalSchedule;
import dev.tidemark.workload.load.Violations;
import java.sql.SQLException;
import java.time.Duration;
import java.util.SplittableRandom;
import java.util.concurrent.CountDownLatch;
import org.junit.jupiter.api.Test;

class OpenLoopTest {
    /** One request blocks its only session. The requests scheduled meanwhile must be charged for the wait. */
    @Test
    void measuresLatencyFromIntendedSendTime() throws SQLException {
        LatencyRecorder recorder = new LatencyRecorder();
        OpenLoop loop = new OpenLoop(recorder, new Violations());
        CountDownLatch remainingRequests = new CountDownLatch(30);
        RequestSource source = () -> new RequestSource.Request(RequestKind.UPDATE_BY_KEY, _ -> {
            if (remainingRequests.getCount() == 30) {
                Uninterruptibles.sleepUninterruptibly(Duration.ofMillis(400));
            }
            remainingRequests.countDown();
        });
        loop.startSession(
                loop.startClientLoops(100),
                null,
                ArrivalSchedule.createPeriodic(System.nanoTime(), 100),
                source,
                new SplittableRandom(1));
        Uninterruptibles.awaitUninterruptibly(remainingRequests);
        assertThat(loop.stopSessions()).isZero();
        assertThat(recorder.summarizeInterval(1).get(LatencyRecorder.CORRECTION).p90Millis())
                .isGreaterThan(200);
    }
}
