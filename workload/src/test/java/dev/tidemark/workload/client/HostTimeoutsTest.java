package dev.tidemark.workload.client;

import static org.assertj.core.api.Assertions.assertThat;

import java.net.ConnectException;
import java.net.SocketTimeoutException;
import java.sql.SQLException;
import java.time.Duration;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class HostTimeoutsTest {
    private static final SQLException TIMEOUT = new SQLException("I/O error", new SocketTimeoutException());

    private long nowNanos;

    @Test
    void avoidsHostsWithoutResponsesAfterTheFirstTimeout() {
        HostTimeouts timeouts = new HostTimeouts(4, Duration.ofHours(1), () -> nowNanos);
        nowNanos += 2 * HostTimeouts.MAX_RESPONSE_LAG.toNanos();
        timeouts.recordResponse(2);
        timeouts.recordResponse(3);
        assertThat(timeouts.avoidSilentHosts(1)).isEqualTo(1);

        timeouts.recordError(0, TIMEOUT);

        assertThat(IntStream.range(0, 100).map(index -> timeouts.avoidSilentHosts(index % 2)))
                .containsOnly(2, 3);
    }

    @Test
    void pacesReturnsToEachHost() {
        HostTimeouts timeouts = new HostTimeouts(2, Duration.ofHours(1), () -> nowNanos);
        assertThat(timeouts.tryClaimReturn(0)).isTrue();
        assertThat(timeouts.tryClaimReturn(2)).isFalse();
        assertThat(timeouts.tryClaimReturn(1)).isTrue();

        nowNanos += HostTimeouts.RETURN_INTERVAL.toNanos();

        assertThat(timeouts.tryClaimReturn(2)).isTrue();
    }

    @Test
    void spreadsSessionsOverHostsWithoutTimeout() {
        HostTimeouts timeouts = new HostTimeouts(4, Duration.ofHours(1), () -> nowNanos);
        timeouts.recordError(0, TIMEOUT);
        timeouts.recordError(5, TIMEOUT);
        timeouts.recordError(2, new SQLException("refused", new ConnectException()));
        assertThat(timeouts.avoidSilentHosts(6)).isEqualTo(6);
        assertThat(IntStream.range(0, 100).map(_ -> timeouts.avoidSilentHosts(1)))
                .containsOnly(2, 3);

        timeouts.recordError(2, TIMEOUT);
        timeouts.recordError(3, TIMEOUT);
        assertThat(timeouts.avoidSilentHosts(1)).isEqualTo(1);
        timeouts.recordResponse(7);
        assertThat(timeouts.avoidSilentHosts(1)).isEqualTo(3);
    }

    @Test
    void forgetsTimeoutAfterRetention() {
        HostTimeouts timeouts = new HostTimeouts(2, Duration.ZERO);
        timeouts.recordError(0, TIMEOUT);
        assertThat(timeouts.avoidSilentHosts(0)).isZero();
    }
}
