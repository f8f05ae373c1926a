package dev.tidemark.commit.sequencer;

import static dev.tidemark.commit.sequencer.SequencerFixture.TABLE;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tidemark.commit.change.TableChanges;
import dev.tidemark.commit.change.TooLargeException;
import dev.tidemark.commit.format.KeyBounds;
import dev.tidemark.commit.format.RowChange;
import dev.tidemark.commit.protocol.ChangeCursor;
import dev.tidemark.commit.protocol.EncodedEffect;
import dev.tidemark.core.Bytes;
import dev.tidemark.core.KeyCodec;
import dev.tidemark.core.Row;
import dev.tidemark.core.Update;
import dev.tidemark.core.WorkBudget;
import dev.tidemark.dataflow.source.Cursors;
import dev.tidemark.dataflow.source.KeyCondition;
import dev.tidemark.dataflow.source.ReadSpec;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.function.LongFunction;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.junit.jupiter.api.Test;

class TailTest {
    private static final KeyBounds STAGED_KEYS = new KeyBounds(KeyCodec.encode(10L), KeyCodec.encode(20L));

    @Test
    void refusesOnlyReadsThatMayOverlapAStagedCommit() {
        Tail tail = SequencerFixture.createTail(4096);
        tail.invalidateKeys(TABLE.id(), 5, STAGED_KEYS, List.of());
        for (ReadSpec spec :
                List.of(createKeyRead(0, 9), createKeyRead(0, 21), createRangeRead(0, 10), createRangeRead(21, 30))) {
            assertThat(tail.selectUpdates(spec, TABLE, 4, createScanBudget(1000)))
                    .isEmpty();
        }
        for (ReadSpec spec : List.of(
                createKeyRead(0, 10),
                createKeyRead(0, 20),
                createKeyRead(1, 9),
                createRangeRead(0, 11),
                createRangeRead(20, 30),
                ReadSpec.of(TABLE.id(), KeyCondition.ALL))) {
            assertThatThrownBy(() -> tail.selectUpdates(spec, TABLE, 4, createScanBudget(1000)))
                    .isInstanceOf(TooLargeException.class);
            assertThat(tail.selectUpdates(spec, TABLE, 5, createScanBudget(1000)))
                    .isEmpty();
        }
    }

    @Test
    void refusesEveryReadFromBeforeADiscardedStagedCommit() {
        Tail tail = SequencerFixture.createTail(4096);
        for (int timestamp = 1; timestamp <= 1000; timestamp++) {
            tail.invalidateKeys(TABLE.id(), timestamp, STAGED_KEYS, List.of());
        }
        assertThatThrownBy(() -> tail.selectUpdates(createKeyRead(0, 9), TABLE, 0, createScanBudget(1000)))
                .isInstanceOf(TooLargeException.class);
        assertThat(tail.selectUpdates(createKeyRead(0, 9), TABLE, 990, createScanBudget(1000)))
                .isEmpty();
    }

    private static void appendChange(Tail tail, long timestamp, RowChange change) {
        Bytes changes = ChangeCursor.encode(List.of(new TableChanges(TABLE.id(), false, List.of(change))));
        tail.appendChanges(timestamp, new EncodedEffect(changes, Bytes.EMPTY));
    }

    private static ReadSpec createKeyRead(int column, long key) {
        return ReadSpec.of(TABLE.id(), new KeyCondition.Equal(List.of(column), Set.of(KeyCodec.encode(key))));
    }

    private static ReadSpec createRangeRead(long lower, long upper) {
        return ReadSpec.of(
                TABLE.id(), new KeyCondition.Range(List.of(0), KeyCodec.encode(lower), KeyCodec.encode(upper)));
    }

    /** Rows of up to 4 KB in 4 KB of memory exercise wrap-around, eviction by bytes and by slots, and oversized changes. */
    @Property(seed = "1", tries = 200)
    void answersExactlyOrRefuses(@ForAll long seed) {
        assertThat(countExactAnswers(SequencerFixture.createTail(4096), new Random(seed)))
                .isBetween(20, 199);
    }

    /** The index has 64 slots, so it wraps around, and reads both before and after the changes that it holds restart it. */
    @Property(seed = "1", tries = 200)
    void answersEveryRecentReadThroughAnIndex(@ForAll long seed) {
        assertThat(countExactAnswers(SequencerFixture.createTail(120 << 10), new Random(seed)))
                .isEqualTo(200);
    }

    /** The ring has 64 buckets, so searches visit several changes. */
    @Property(seed = "1", tries = 300)
    void findsAChangeOfAnyOfSeveralKeys(@ForAll long seed) {
        Random random = new Random(seed);
        Tail tail = SequencerFixture.createTail(64 << 10);
        for (long id = 1; id <= 200; id++) {
            appendChange(tail, id, new RowChange(KeyCodec.encode(id), null, Row.of(id, id)));
        }
        long afterTimestamp = random.nextInt(201);
        long[] ids = random.longs(random.nextInt(12), 0, 1_000).toArray();
        int[] hashes = Arrays.stream(ids)
                .mapToInt(id -> KeyCodec.encode(id).hashCode())
                .toArray();

        assertThat(tail.mayHaveChangedKeys(TABLE.id(), hashes, afterTimestamp))
                .isEqualTo(Arrays.stream(ids).anyMatch(id -> id > afterTimestamp && id <= 200));
    }

    @Test
    void keepsApartKeysWithTheSameHash() {
        Map<Integer, Long> idsByHash = new HashMap<>();
        long secondId = 1L << 40;
        while (idsByHash.putIfAbsent(KeyCodec.encode(secondId).hashCode(), secondId) == null) {
            secondId += 1_000_003;
        }
        long firstId = idsByHash.get(KeyCodec.encode(secondId).hashCode());
        Tail tail = SequencerFixture.createTail(1 << 20);
        appendChange(tail, 1, new RowChange(KeyCodec.encode(firstId), null, Row.of(firstId, 1L)));
        assertThat(tail.findNewestChange(TABLE.id(), KeyCodec.encode(secondId), 0))
                .isNull();

        appendChange(tail, 2, new RowChange(KeyCodec.encode(secondId), null, Row.of(secondId, 2L)));
        appendChange(tail, 3, new RowChange(KeyCodec.encode(firstId), Row.of(firstId, 1L), Row.of(firstId, 3L)));

        assertThat(tail.selectUpdates(createKeyRead(0, firstId), TABLE, 0, createScanBudget(1000)))
                .containsExactly(new Update(Row.of(firstId, 3L), 1));
        assertThat(tail.selectUpdates(createKeyRead(0, secondId), TABLE, 0, createScanBudget(1000)))
                .containsExactly(new Update(Row.of(secondId, 2L), 1));
    }

    @Test
    void decodesEachChangeOnceForAllEqualityReads() {
        Tail tail = SequencerFixture.createTail(1 << 20);
        for (long id = 1; id <= 500; id++) {
            Row row = Row.of(id, id, "");
            appendChange(tail, id, new RowChange(KeyCodec.encode(id), null, row));
            assertThat(tail.selectUpdates(createKeyRead(1, id), TABLE, 0, createScanBudget(10)))
                    .containsExactly(new Update(row, 1));
        }
        assertThatThrownBy(() -> tail.selectUpdates(createRangeRead(0, 1), TABLE, 0, createScanBudget(10)))
                .isInstanceOf(WorkBudget.ExhaustedException.class);
    }

    /** Under overload every request is late. If each scanned until its budget ended, the queue would grow without bound. */
    @Test
    void lateEqualityReadsCostLittleAndAreAnsweredOnceTheIndexSpansTheirAge() {
        Tail tail = SequencerFixture.createTail(16 << 20);
        long chargedSteps = 0;
        int refusedCount = 0;
        for (long id = 1; id <= 6_000; id++) {
            appendChange(tail, id, new RowChange(KeyCodec.encode(id), null, Row.of(id, id)));
            WorkBudget budget = createScanBudget(500);
            try {
                if (id > 2_000) {
                    assertThat(tail.selectUpdates(createKeyRead(1, id - 1_000), TABLE, id - 1_500, budget))
                            .containsExactly(new Update(Row.of(id - 1_000, id - 1_000), 1));
                }
            } catch (TooLargeException | WorkBudget.ExhaustedException _) {
                refusedCount++;
            }
            chargedSteps += budget.getChargedSteps();
        }
        assertThat(refusedCount).isBetween(1, 1_500);
        assertThat(chargedSteps).isLessThan(4L * 4_000 * FoldBudgets.STEPS_PER_CHANGE);
    }

    private static WorkBudget createScanBudget(int changeCount) {
        return new WorkBudget((long) changeCount * FoldBudgets.STEPS_PER_CHANGE);
    }

    /** The ring holds 256 changes, so the shortcuts of the one run reach changes that it has evicted. */
    @Test
    void returnsTheNetChangeOfAHotRowByKeyAndByIndex() {
        Tail tail = SequencerFixture.createTail(64 << 10);
        LongFunction<Row> rowAt = timestamp -> Row.of(1L, 7L, Long.toString(timestamp));
        for (long timestamp = 1; timestamp <= 1100; timestamp++) {
            RowChange change = new RowChange(KeyCodec.encode(1L), rowAt.apply(timestamp - 1), rowAt.apply(timestamp));
            appendChange(tail, timestamp, change);
            for (long afterTimestamp = Math.max(0, timestamp - 250); afterTimestamp < timestamp; afterTimestamp += 7) {
                assertThat(tail.selectUpdates(createKeyRead(0, 1), TABLE, afterTimestamp, createScanBudget(1000)))
                        .containsExactly(
                                new Update(rowAt.apply(afterTimestamp), -1), new Update(rowAt.apply(timestamp), 1));
            }
        }
        assertThat(tail.selectUpdates(createKeyRead(1, 7), TABLE, 1050, createScanBudget(1000)))
                .containsExactly(new Update(rowAt.apply(1050), -1), new Update(rowAt.apply(1100), 1));
    }

    /** Appends 200 changes, compares a random read after each with a model, and returns how many were not refused. */
    private static int countExactAnswers(Tail tail, Random random) {
        List<Map<Long, Row>> states = new ArrayList<>(List.of(Map.of()));
        int answeredCount = 0;
        for (int timestamp = 1; timestamp <= 200; timestamp++) {
            Map<Long, Row> state = new HashMap<>(states.getLast());
            long id = random.nextInt(random.nextBoolean() ? 2 : 40);
            Row row = Row.of(
                    id, (long) random.nextInt(4), "x".repeat(random.nextInt(random.nextInt(10) == 0 ? 4000 : 50)));
            appendChange(tail, timestamp, new RowChange(KeyCodec.encode(id), state.put(id, row), row));
            states.add(state);

            int afterTimestamp = Math.max(0, timestamp - random.nextInt(20));
            int column = random.nextInt(2);
            KeyCondition condition = new KeyCondition.Equal(
                    List.of(column),
                    column == 0
                            ? Set.of(KeyCodec.encode(id))
                            : Set.of(KeyCodec.encode(1L), KeyCodec.encode(2L + random.nextInt(3))));
            List<Update> expected = new ArrayList<>();
            state.values().stream().filter(condition::matches).forEach(match -> expected.add(new Update(match, 1)));
            states.get(afterTimestamp).values().stream()
                    .filter(condition::matches)
                    .forEach(match -> expected.add(new Update(match, -1)));
            try {
                assertThat(Cursors.consolidate(tail.selectUpdates(
                                ReadSpec.of(TABLE.id(), condition), TABLE, afterTimestamp, createScanBudget(1000))))
                        .containsExactlyInAnyOrderElementsOf(Cursors.consolidate(expected));
                answeredCount++;
            } catch (TooLargeException e) {
                assertThat(afterTimestamp).isLessThan(timestamp);
            }
        }
        return answeredCount;
    }

    @Test
    void hotRowYieldsItsNetChangeFromEveryTimestamp() {
        Tail tail = SequencerFixture.createTail(1 << 20);
        int count = 100;
        for (long timestamp = 1; timestamp <= count; timestamp++) {
            appendChange(
                    tail,
                    timestamp,
                    new RowChange(KeyCodec.encode(1L), Row.of(1L, timestamp - 1), Row.of(1L, timestamp)));
        }
        for (long afterTimestamp = 0; afterTimestamp < count; afterTimestamp++) {
            assertThat(tail.selectUpdates(SequencerFixture.selectKey(1), TABLE, afterTimestamp, createScanBudget(1000)))
                    .containsExactly(
                            new Update(Row.of(1L, afterTimestamp), -1), new Update(Row.of(1L, (long) count), 1));
        }
    }
}
