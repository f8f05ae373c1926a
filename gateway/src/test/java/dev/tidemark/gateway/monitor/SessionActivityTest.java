package dev.tidemark.gateway.monitor;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.core.memory.MemoryContext;
import dev.tidemark.gateway.wire.FrontendConnection;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.util.HashedWheelTimer;
import io.netty.util.Timeout;
import io.netty.util.TimerTask;
import java.time.InstantSource;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class SessionActivityTest {
    @Test
    void expiredTimeoutDoesNotCancelTheNextPipeline() throws Exception {
        List<Timeout> timeouts = new ArrayList<>();
        HashedWheelTimer timer = new HashedWheelTimer() {
            @Override
            public Timeout newTimeout(TimerTask task, long delay, TimeUnit unit) {
                timeouts.add(super.newTimeout(task, delay, unit));
                return timeouts.getLast();
            }
        };
        try {
            SessionActivity activity = new SessionActivity(
                    "session",
                    1,
                    1,
                    new FrontendConnection(new EmbeddedChannel(), MemoryContext.UNTRACKED),
                    timer,
                    InstantSource.system());
            activity.beginPipeline(TimeUnit.HOURS.toMillis(1));
            activity.beginPipeline(TimeUnit.HOURS.toMillis(1));

            timeouts.getFirst().task().run(timeouts.getFirst());
            assertThat(activity.getCancellation().isCancelled()).isFalse();
            timeouts.getLast().task().run(timeouts.getLast());
            assertThat(activity.getCancellation().isCancelled()).isTrue();

            activity.startNextStatementTimer(TimeUnit.HOURS.toMillis(1));
            assertThat(activity.getCancellation().isCancelled()).isFalse();
            activity.cancelStatement();
            timeouts.getLast().task().run(timeouts.getLast());
            activity.startNextStatementTimer(0);
            assertThat(activity.getCancellation().isCancelled())
                    .as("after a cancel request")
                    .isTrue();
        } finally {
            timer.stop();
        }
    }
}
