package dev.tidemark.gateway.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Streams;
import com.google.common.reflect.Reflection;
import dev.tidemark.commit.format.Topology;
import dev.tidemark.commit.outcome.OutcomeHorizon;
import dev.tidemark.commit.protocol.SequencerProtocol;
import dev.tidemark.sql.catalog.Catalog;
import dev.tidemark.transport.Endpoint;
import dev.tidemark.transport.Sockets;
import dev.tidemark.transport.loop.CarrierLoop;
import dev.tidemark.transport.loop.CarrierLoopGroup;
import java.util.ArrayList;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** Refreshes on several event loops, against a leader whose calls are served and answered in a seeded order. */
class SnapshotTrackerTest {
    private static final int STEP_COUNT = 300;
    private static final int DRAIN_STEP_COUNT = 40;

    /** Calls overlap as far as their number permits, whatever the speed of the test. */
    private static final Platform FROZEN_TIME = Reflection.newProxy(Platform.class, (_, _, _) -> 0L);

    private final CarrierLoopGroup group = new CarrierLoopGroup("test", 2, Sockets.createIoHandlerFactory());
    private final List<CarrierLoop> loops =
            Streams.stream(group).map(CarrierLoop.class::cast).toList();

    @AfterEach
    void stopLoops() {
        group.shutdownGracefully(0, 1, TimeUnit.SECONDS).awaitUninterruptibly();
    }

    @Test
    void refreshSeesEveryEarlierCommitAndTheViewNeverGoesBack() {
        int maxInFlightCount = 0;
        for (int seed = 0; seed < 20; seed++) {
            maxInFlightCount = Math.max(maxInFlightCount, runSeed(new SplittableRandom(seed)));
        }
        assertThat(maxInFlightCount).isGreaterThan(loops.size() + 1);
    }

    private int runSeed(SplittableRandom random) {
        ScriptedLeader leader = new ScriptedLeader();
        Map<CompletableFuture<ClusterSnapshot>, Long> minTimestamps = new IdentityHashMap<>();
        int maxInFlightCount = 0;
        try (SnapshotTracker tracker = new SnapshotTracker(leader, FROZEN_TIME)) {
            for (int step = 0; step < STEP_COUNT + DRAIN_STEP_COUNT; step++) {
                ClusterSnapshot before = tracker.getSnapshot();
                switch (step < STEP_COUNT ? random.nextInt(8) : -1) {
                    case 0 -> leader.commitEntry(random.nextInt(3) == 0, random.nextInt(3) == 0);
                    case 1 ->
                        tracker.observeCommit(
                                leader.getState().timestamp(),
                                leader.getState().catalog().version());
                    case 2 ->
                        minTimestamps.put(
                                tracker.startRefresh(), leader.getState().timestamp());
                    case 3, 4 ->
                        minTimestamps.put(
                                loops.get(random.nextInt(loops.size()))
                                        .submit(tracker::startRefresh)
                                        .syncUninterruptibly()
                                        .getNow(),
                                leader.getState().timestamp());
                    default -> {
                        if (!leader.events.isEmpty()) {
                            leader.events
                                    .remove(random.nextInt(leader.events.size()))
                                    .run();
                        }
                    }
                }
                loops.forEach(loop -> loop.submit(() -> {}).syncUninterruptibly());

                ClusterSnapshot view = tracker.getSnapshot();
                assertThat(view.timestamp()).isGreaterThanOrEqualTo(before.timestamp());
                assertThat(view.topology().version())
                        .isGreaterThanOrEqualTo(before.topology().version());
                assertThat(view.catalog())
                        .isSameAs(leader.states.get((int) view.timestamp()).catalog());
                maxInFlightCount = Math.max(maxInFlightCount, leader.events.size());
            }
        }
        minTimestamps.forEach((refresh, minTimestamp) -> {
            ClusterSnapshot result = refresh.resultNow();
            assertThat(result.timestamp()).isGreaterThanOrEqualTo(minTimestamp);
            assertThat(result).isEqualTo(leader.states.get((int) result.timestamp()));
        });
        return maxInFlightCount;
    }

    private static final class ScriptedLeader implements LeaderCaller {
        /** The index of each is its timestamp. */
        final List<ClusterSnapshot> states = new ArrayList<>(
                List.of(new ClusterSnapshot(0, Catalog.INITIAL, Topology.UNINITIALIZED, OutcomeHorizon.INITIAL)));
        /** The arrival of each request or response that is in flight. */
        final List<Runnable> events = new CopyOnWriteArrayList<>();

        ClusterSnapshot getState() {
            return states.getLast();
        }

        void commitEntry(boolean changesCatalog, boolean changesTopology) {
            ClusterSnapshot state = getState();
            states.add(new ClusterSnapshot(
                    states.size(),
                    changesCatalog ? state.catalog().withNextVersion() : state.catalog(),
                    changesTopology
                            ? new Topology(state.topology().version() + 1, Map.of(), List.of())
                            : state.topology(),
                    OutcomeHorizon.INITIAL));
        }

        @Override
        @SuppressWarnings("unchecked")
        public <Q, R> CompletableFuture<R> call(Endpoint<Q, R> endpoint, Q request, long timeoutMillis) {
            SequencerProtocol.StateRequest known = (SequencerProtocol.StateRequest) request;
            CompletableFuture<R> result = new CompletableFuture<>();
            events.add(() -> {
                ClusterSnapshot state = getState();
                SequencerProtocol.StateResponse response = new SequencerProtocol.StateResponse(
                        state.timestamp(),
                        state.catalog().version() == known.catalogVersion() ? null : state.catalog(),
                        state.topology().version() == known.topologyVersion() ? null : state.topology(),
                        state.outcomeHorizon(),
                        null);
                events.add(() -> result.complete((R) response));
            });
            return result;
        }

        @Override
        public boolean isLeaderOnThisHost() {
            return true;
        }
    }
}
