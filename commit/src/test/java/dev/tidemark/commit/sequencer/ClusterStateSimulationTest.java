package dev.tidemark.commit.sequencer;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.commit.cluster.ClusterState;
import dev.tidemark.commit.cluster.StateLimits;
import dev.tidemark.commit.cluster.TestStates;
import dev.tidemark.commit.format.AdvisoryLock;
import dev.tidemark.commit.format.ControlRecord;
import dev.tidemark.commit.outcome.SessionIds;
import dev.tidemark.commit.outcome.TransactionId;
import dev.tidemark.commit.protocol.AdvisoryLockHolder;
import dev.tidemark.commit.protocol.LockRequest;
import dev.tidemark.commit.protocol.SequencerRequest;
import dev.tidemark.commit.protocol.SequencerResponse;
import dev.tidemark.commit.slot.FeedState;
import dev.tidemark.commit.slot.RestartPoint;
import dev.tidemark.commit.slot.Slot;
import dev.tidemark.commit.slot.SlotChange;
import dev.tidemark.core.ClusterVersion;
import dev.tidemark.core.SqlType;
import dev.tidemark.core.codec.Codec;
import dev.tidemark.sql.catalog.Catalog;
import dev.tidemark.sql.catalog.SequenceDefinition;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Sends random requests that fill the cluster state. After each entry, a replica must be able to load that state and lead. */
class ClusterStateSimulationTest {
    private static final int FIRST_COUNTER_ID = 1_000_000;

    private final SequencerFixture fixture = new SequencerFixture();
    private final SequencerMetrics metrics = SequencerMetrics.register(new SimpleMeterRegistry());
    private final Set<String> eventNames = new HashSet<>();

    /** Each fence evicts an older one, and so fences the sessions that have started before that. */
    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3})
    void evictedFencesLeaveOneHolderOfEachLock(long seed) {
        SplittableRandom random = new SplittableRandom(seed);
        fixture.replaceState(state -> TestStates.fillFences(state, 0));
        fixture.setStateListener(state -> {
            checkLoadable(state);
            assertThat(state.advisoryLocks().values().stream().flatMap(holder -> holder.locks().stream()))
                    .doesNotHaveDuplicates();
        });
        for (int number = 1; number <= 150; number++) {
            long start = fixture.getState().fencedSessionStart() + random.nextInt(-2, 3);
            String sessionId = SessionIds.createId("holder", Math.max(0, start));
            switch (random.nextInt(10)) {
                case 0 -> fixture.changeLeader();
                case 1, 2 -> propose(new ControlRecord.SessionFenced("closed" + number));
                case 3 -> fixture.submit(new LockRequest.RenewSessions(List.of(sessionId)));
                case 4, 5 -> commitUnderLocks(sessionId, number);
                default ->
                    fixture.submit(new LockRequest.HoldAdvisoryLocks(
                            sessionId, number, List.of(new AdvisoryLock(random.nextInt(3), false, false)), 0));
            }
        }
        assertThat(eventNames).containsExactlyInAnyOrder("commit of a holder", "commit of a fenced holder");
    }

    @ParameterizedTest
    @ValueSource(longs = {1, 2})
    void definitionsStayWithinTheirLimits(long seed) {
        SplittableRandom random = new SplittableRandom(seed);
        fixture.setStateListener(state -> {
            checkLoadable(state);
            assertThat(Codec.of(Catalog.class).measureBytes(state.catalog(), Long.MAX_VALUE))
                    .isLessThan(StateLimits.MAX_CATALOG_BYTES + 1_000L);
            assertThat(Codec.of(FeedState.class).measureBytes(state.getFeed(), Long.MAX_VALUE))
                    .isLessThan(StateLimits.MAX_FEED_BYTES + 1_000L);
        });
        for (int number = 1; number <= 60; number++) {
            String slotName = "slot" + random.nextInt(2);
            Slot slot = fixture.getState().getFeed().slots().get(slotName);
            switch (random.nextInt(8)) {
                case 0 -> fixture.changeLeader();
                case 1, 2 -> {
                    eventNames.add(slot == null ? "new slot" : slot.isValid() ? "valid slot" : "invalid slot");
                    RestartPoint point = RestartPoint.createAfter(fixture.getTimestamp());
                    propose(new ControlRecord.SlotChanged(new SlotChange(
                            slotName,
                            1,
                            slot == null
                                    ? new SlotChange.Create(Set.of(), 0, 0)
                                    : slot.isValid()
                                            ? new SlotChange.Confirm(point, point.position())
                                            : new SlotChange.Drop())));
                }
                default ->
                    eventNames.add(fixture.changeCatalog(LargeCatalogs.createPublished(random.nextInt(20 << 20)))
                            .getClass()
                            .getSimpleName());
            }
        }
        assertThat(eventNames)
                .containsExactlyInAnyOrder("new slot", "valid slot", "invalid slot", "Committed", "Refused");
    }

    /** Counters are also used before their sequence is in the catalog, and after it has been dropped. */
    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3})
    void unusedCountersAreDiscardedAndNoCounterRepeatsAValue(long seed) {
        SplittableRandom random = new SplittableRandom(seed);
        Map<Integer, Long> endValues = new HashMap<>();
        Map<Integer, SequenceDefinition> sequences = new HashMap<>();
        int nextId = FIRST_COUNTER_ID;
        for (int round = 0; round < 8; round++) {
            Map<Integer, Long> bulkCounts = new HashMap<>();
            IntStream.range(nextId, nextId + 1_000).forEach(id -> bulkCounts.put(id, random.nextLong(1, 100)));
            nextId += 2_000;
            bulkCounts.forEach((id, count) -> endValues.put(id, count + 1));
            fixture.replaceState(state -> state.applyRecords(
                    state.lastTimestamp(),
                    bulkCounts.entrySet().stream()
                            .<ControlRecord>map(
                                    count -> new ControlRecord.SequenceAdvanced(count.getKey(), count.getValue()))
                            .toList()));
            // These ids are new, and each remains in the catalog.
            sequences.put(nextId - 1, createSequence(nextId - 1));
            sequences.put(nextId - 2, createSequence(nextId - 2));
            allocateValue(nextId - 2, endValues);
            fixture.changeCatalog(fixture.getState()
                    .catalog()
                    .withSequences(Map.copyOf(sequences))
                    .withClusterVersion(ClusterVersion.V0_6.getNumber()));
            checkLoadable(fixture.getState());
            assertThat(fixture.getState().sequences().size()).isLessThan(4_200);
            for (int count = 0; count < 50; count++) {
                allocateValue(random.nextInt(FIRST_COUNTER_ID, nextId), endValues);
            }
        }
        for (int id : sequences.keySet()) {
            long expectedValue = endValues.getOrDefault(id, 1L);
            assertThat(allocateValue(id, endValues))
                    .as("the next value of the sequence %s of the catalog", id)
                    .isEqualTo(expectedValue);
        }
    }

    private static SequenceDefinition createSequence(int id) {
        return new SequenceDefinition(
                id,
                "sequence" + id,
                SqlType.INT8,
                new SequenceDefinition.Range(1, Long.MAX_VALUE, 1, false),
                1,
                0,
                new SequenceDefinition.Counter(id, 1, false),
                null);
    }

    private long allocateValue(int counterId, Map<Integer, Long> endValues) {
        long value = ((SequencerResponse.Done) fixture.submit(new SequencerRequest.AllocateSequence(counterId, 1))
                        .join())
                .value();
        assertThat(value)
                .as("a value of counter %s", counterId)
                .isGreaterThanOrEqualTo(endValues.getOrDefault(counterId, 1L));
        endValues.put(counterId, value + 1);
        return value;
    }

    /** The id is not one of the session, like a request id, so only the check of the locks can refuse the commit. */
    private void commitUnderLocks(String sessionId, int number) {
        ClusterState state = fixture.getState();
        SequencerResponse response = fixture.draftInsert(number)
                .withId(new TransactionId.Session("writer", number))
                .withAdvisoryHolder(new AdvisoryLockHolder(sessionId, number))
                .submit()
                .join();
        if (state.advisoryLocks().containsKey(sessionId)) {
            boolean isFenced = state.isSessionFenced(sessionId);
            eventNames.add(isFenced ? "commit of a fenced holder" : "commit of a holder");
            assertThat(response)
                    .isInstanceOf(isFenced ? SequencerResponse.Refused.class : SequencerResponse.Committed.class);
        }
    }

    private void propose(ControlRecord record) {
        assertThat(fixture.submit(new SequencerRequest.Propose(record)).join())
                .isInstanceOf(SequencerResponse.Done.class);
    }

    private void checkLoadable(ClusterState state) {
        AppliedState.decode(new AppliedState(state).encode())
                .createSequencer(0, Sequencer.Resources.createSerial(0), fixture, metrics);
    }
}
