package dev.tidemark.commit.sequencer;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.reflect.Reflection;
import dev.tidemark.commit.cluster.ClusterState;
import dev.tidemark.commit.format.ControlRecord;
import dev.tidemark.commit.format.LostRange;
import dev.tidemark.commit.protocol.SequencerProtocol;
import dev.tidemark.commit.protocol.SequencerRequest;
import dev.tidemark.core.ClusterVersion;
import dev.tidemark.log.LogEntry;
import dev.tidemark.log.OverrideTerms;
import dev.tidemark.log.ReplicatedLog;
import dev.tidemark.sql.catalog.Catalog;
import dev.tidemark.transport.Transport;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class SequencerServiceTest {
    @Test
    void firstEntryAfterAnOverrideFollowsLostTimestampsThatLeadTheClock() {
        long lostTimestamp = SequencerClock.SYSTEM.getWallMicros() + TimeUnit.HOURS.toMicros(1);

        assertThat(runOverride(0, lostTimestamp).lostRanges())
                .containsExactly(new LostRange(100, lostTimestamp + 1, OverrideTerms.GAP));
    }

    @Test
    void overrideCoversTimestampsThatLeadTheClockAlthoughNoNodeKnowsThem() {
        long leadMicros = TimeUnit.HOURS.toMicros(1);
        long lostTimestamp = SequencerClock.SYSTEM.getWallMicros() + leadMicros;

        assertThat(runOverride(leadMicros, 0).lostRanges().getFirst().beforeTimestamp())
                .isGreaterThan(lostTimestamp);
    }

    /** Returns the state after the first entry. {@code lostTimestamp} is the newest one that the nodes report. */
    private static ClusterState runOverride(long leadMicros, long lostTimestamp) {
        CompletableFuture<Long> search = new CompletableFuture<>();
        CompletableFuture<LogEntry> firstEntry = new CompletableFuture<>();
        ReplicatedLog log = Reflection.newProxy(ReplicatedLog.class, (_, _, arguments) -> {
            firstEntry.complete((LogEntry) arguments[1]);
            return new CompletableFuture<>();
        });
        Transport transport = Reflection.newProxy(
                Transport.class, (_, method, _) -> method.getName().equals("call") ? new CompletableFuture<>() : null);
        try (SequencerService service = new SequencerService(
                new SequencerOptions(1 << 20, 1), transport, new SimpleMeterRegistry(), _ -> search)) {
            Catalog catalog = Catalog.INITIAL.withClusterVersion(ClusterVersion.V0_6.getNumber());
            service.restoreSnapshot(new AppliedState(ClusterState.INITIAL.applyRecords(
                            100,
                            List.of(
                                    new ControlRecord.CatalogChanged(catalog),
                                    new ControlRecord.ClockLeadChanged(leadMicros))))
                    .encode());
            service.start(log);
            service.recordOverride(100);
            service.startLeading(OverrideTerms.GAP, 100);
            assertThat(service.isLeading()).isFalse();

            search.complete(lostTimestamp);

            LogEntry entry = assertThat(firstEntry)
                    .succeedsWithin(Duration.ofSeconds(30))
                    .actual();
            assertThat(entry.lastTimestamp()).isGreaterThan(lostTimestamp);
            service.apply(entry.lastTimestamp(), entry.control());
            return service.getState();
        }
    }

    @Test
    void refusesOnlyAGatewayWhoseFirstTermPrecedesAnOverride() {
        Transport unusedTransport = Reflection.newProxy(Transport.class, (_, method, _) -> {
            throw new UnsupportedOperationException(method.getName());
        });
        try (SequencerService service = new SequencerService(
                new SequencerOptions(1 << 20, 1),
                unusedTransport,
                new SimpleMeterRegistry(),
                _ -> new CompletableFuture<>())) {
            service.startLeading(OverrideTerms.GAP + 5, service.getState().lastTimestamp());
            SequencerRequest request = new SequencerRequest.OpenStage(1);

            assertThat(service.submitGatewayRequest(new SequencerProtocol.GatewayRequest(3, request)))
                    .isCompletedExceptionally();
            assertThat(service.submitGatewayRequest(
                            new SequencerProtocol.GatewayRequest(OverrideTerms.GAP + 4, request)))
                    .isNotDone();
        }
    }
}
