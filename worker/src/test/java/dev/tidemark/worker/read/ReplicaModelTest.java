package dev.tidemark.worker.read;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.commit.change.EncodedChanges;
import dev.tidemark.commit.format.KeyBounds;
import dev.tidemark.commit.format.RowRange;
import dev.tidemark.commit.protocol.LookUpProtocol.LookUp;
import dev.tidemark.commit.protocol.LookUpProtocol.LookUpResult;
import dev.tidemark.commit.protocol.LookUpTarget;
import dev.tidemark.commit.protocol.RangeCount;
import dev.tidemark.commit.protocol.WorkerProtocol;
import dev.tidemark.core.Bytes;
import dev.tidemark.core.KeyCodec;
import dev.tidemark.core.Multiset;
import dev.tidemark.core.Row;
import dev.tidemark.core.SqlException;
import dev.tidemark.core.SqlState;
import dev.tidemark.core.Update;
import dev.tidemark.dataflow.source.Accumulator;
import dev.tidemark.dataflow.source.AdditiveRows;
import dev.tidemark.dataflow.source.ReadSpec;
import dev.tidemark.dataflow.source.RowOrder;
import dev.tidemark.dataflow.source.RowSelector;
import dev.tidemark.sql.plan.SortKey;
import dev.tidemark.worker.TestSchema;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Random;
import java.util.Set;
import java.util.stream.Stream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.ShrinkingMode;

/**
 * Compares every kind of read with full copies of the tables. Two replicas checkpoint, compact and restart at different
 * points, and each page comes from a random one, so page tokens must not depend on the layout of either.
 */
class ReplicaModelTest {
    private static final int ENTRY_COUNT = 150;
    private static final int READS_PER_ENTRY = 5;

    private Random random;
    private RandomHistory history;
    private List<TestReplica> replicas;
    private boolean stagesDeletions;
    private int referenceCount;
    private boolean deletesRanges;
    private int rangeCount;
    private boolean losesIndexes;
    private boolean usesComputedKeys;
    private int lostIndexCount;
    private int answeredLookUpCount;

    @Property(tries = 8, seed = "20270107", shrinking = ShrinkingMode.OFF)
    void readsMatchModel(@ForAll long seed) throws IOException {
        answeredLookUpCount = 0;
        checkRandomHistory(seed, false);
        assertThat(answeredLookUpCount).isGreaterThan(50);
    }

    @Property(tries = 3, seed = "20270108", shrinking = ShrinkingMode.OFF)
    void readsOfTruncatedKeysAndDeferredChangesMatchModel(@ForAll long seed) throws IOException {
        checkRandomHistory(seed, true);
    }

    @Property(tries = 4, seed = "20270109", shrinking = ShrinkingMode.OFF)
    void deletionsByReferenceMatchModel(@ForAll long seed, @ForAll boolean isWide) throws IOException {
        stagesDeletions = true;
        referenceCount = 0;
        checkRandomHistory(seed, isWide);

        assertThat(referenceCount).isPositive();
    }

    @Property(tries = 12, seed = "20270111", shrinking = ShrinkingMode.OFF)
    void rangeDeletionsMatchModel(@ForAll long seed) throws IOException {
        deletesRanges = true;
        rangeCount = 0;
        checkRandomHistory(seed, Math.floorMod(seed, 6) == 0);
        assertThat(rangeCount).isPositive();
    }

    /** The other properties lose an index only if its background build is late on one replica. */
    @Property(tries = 2, seed = "20270110", shrinking = ShrinkingMode.OFF)
    void readsThatLoseTheirIndexMatchModel(@ForAll long seed, @ForAll boolean isWide) throws IOException {
        losesIndexes = true;
        lostIndexCount = 0;
        checkRandomHistory(seed, isWide);

        assertThat(lostIndexCount).isPositive();
    }

    @Property(tries = 4, seed = "20270111", shrinking = ShrinkingMode.OFF)
    void readsOfComputedIndexesMatchModel(@ForAll long seed) throws IOException {
        usesComputedKeys = true;
        losesIndexes = true;
        deletesRanges = true;
        stagesDeletions = seed % 2 == 0;
        checkRandomHistory(seed, seed % 3 == 0);
    }

    /** Stages a DELETE that one replica has scanned at any retained timestamp. The other may lack the index of that scan. */
    private void stageRandomDeletion() {
        ReadSpec spec = new RandomReads(random, history).drawSpec().withReduction(null);
        if (spec.tableId() != TestSchema.ITEMS_ID) {
            return;
        }
        long timestamp = random.nextLong(history.getSince(), history.log.getLastTimestamp() + 1);
        List<EncodedChanges> pages =
                replicas.get(random.nextInt(2)).scanDeletion(history.getTable(spec.tableId()), spec, timestamp);
        referenceCount +=
                (int) pages.stream().filter(page -> page.reference() != null).count();
        history.appendDeletion(
                computeUpdates(spec, timestamp, 1).stream().map(Update::row).toList(), pages);
    }

    /** Stages a range at any retained timestamp, also one that the replicas have no index for. A replica that has one must count it. */
    private void stageRandomRange() {
        RowRange range = new RandomReads(random, history).drawRange();
        long last = history.log.getLastTimestamp();
        long timestamp = random.nextBoolean() ? last : random.nextLong(history.getSince(), last + 1);
        TestReplica counter = replicas.get(random.nextInt(2));
        List<Row> rows = range == null
                ? List.of()
                : history.getRows(TestSchema.ITEMS_ID, timestamp).stream()
                        .filter(range::containsRow)
                        .toList();
        KeyBounds primaryKeys = null;
        for (Row row : rows) {
            primaryKeys = KeyBounds.extend(primaryKeys, KeyCodec.encode(row.get(TestSchema.ID)));
        }
        if (primaryKeys != null) {
            assertThat(counter.countRange(range, timestamp))
                    .isIn(new RangeCount(0, rows.size(), primaryKeys), new RangeCount(0, RangeCount.DECLINED, null));
            rangeCount++;
            history.appendRangeDeletion(range, timestamp, rows, primaryKeys);
        }
    }

    private void checkRandomHistory(long seed, boolean isWide) throws IOException {
        random = new Random(seed);
        history = new RandomHistory(random, isWide);
        if (usesComputedKeys) {
            history.useComputedKeys();
        }
        try (TestReplica first = new TestReplica();
                TestReplica second = new TestReplica()) {
            replicas = List.of(first, second);
            // Only the second replica applies small ranges to its memtables.
            first.getPools().setMaxSmallRangeBytes(0);
            // Only it commits small stages to its memtables after a checkpoint has sorted them.
            second.getPools().setRetainsSortedChunks(true);
            for (int entry = 0; entry < ENTRY_COUNT; entry++) {
                if (stagesDeletions && entry > 0 && history.getOpenStageCount() < 2 && random.nextInt(4) == 0) {
                    stageRandomDeletion();
                } else if (deletesRanges && entry > 0 && history.getOpenStageCount() < 3 && random.nextInt(3) == 0) {
                    stageRandomRange();
                } else {
                    history.appendRandomEntry();
                }
                advanceReplica(first, 3);
                advanceReplica(second, 15);
                for (int read = 0; read < READS_PER_ENTRY; read++) {
                    checkRandomRead();
                }
            }
        }
    }

    private void advanceReplica(TestReplica replica, int meanCheckpointInterval) throws IOException {
        if (random.nextInt(40) == 0) {
            replica.restart();
        }
        if (deletesRanges && random.nextInt(8) == 0) {
            replica.setDeletionPassesPaused(random.nextBoolean());
        }
        history.log.applyTo(replica.getReplica());
        if (random.nextInt(meanCheckpointInterval) == 0) {
            replica.getReplica().writeCheckpoint();
        }
        replica.getReplica().runMaintenance();
    }

    private void checkRandomRead() {
        ReadSpec spec = new RandomReads(random, history).drawSpec();
        long last = history.log.getLastTimestamp();
        long timestamp = random.nextBoolean() ? last : random.nextLong(history.getSince(), last + 1);
        long afterTimestamp = random.nextLong(history.getSince(), timestamp + 1);
        checkLookUps(spec.reduction() instanceof ReadSpec.TopRows ? spec.withReduction(null) : spec, timestamp);
        if (spec.reduction() instanceof ReadSpec.TopRows top) {
            checkTopRows(spec, top, timestamp);
        } else if (random.nextBoolean()) {
            List<Update> actual = readUpdates(spec, null, timestamp);
            assertThat(actual).allMatch(update -> update.diff() == 1);
            assertSameSum(spec, actual, computeUpdates(spec, timestamp, 1));
        } else if (random.nextInt(4) > 0) {
            assertSameSum(
                    spec,
                    readUpdates(spec, afterTimestamp, timestamp),
                    computeChanges(spec, afterTimestamp, timestamp));
        } else {
            checkTimestampedChanges(spec, Math.max(afterTimestamp, timestamp - 12), timestamp);
        }
    }

    /** Draws no random number, so that the other checks keep their histories. */
    private void checkLookUps(ReadSpec spec, long timestamp) {
        LookUpTarget target = LookUpTarget.find(spec, history.getTable(spec.tableId()));
        for (TestReplica replica : target == null ? List.<TestReplica>of() : replicas) {
            List<LookUpResult> results = target.condition().keys().stream()
                    .map(key -> target.createLookUp(key, LookUp.encodePartitions(List.of(0)), timestamp, 0))
                    .map(lookUp -> new LookUpReader(lookUp, Long.MAX_VALUE).readResult(replica))
                    .toList();
            if (results.stream().noneMatch(LookUpResult::isDeclined)) {
                answeredLookUpCount++;
                List<Row> rows = results.stream()
                        .flatMap(result -> result.rows().stream())
                        .toList();
                assertSameSum(spec, target.selectRows(rows), computeUpdates(spec, timestamp, 1));
            }
        }
    }

    private void checkTopRows(ReadSpec spec, ReadSpec.TopRows top, long timestamp) {
        RowOrder order = new RowOrder(SortKey.appendColumns(top.order(), List.of(TestSchema.ID)));
        List<Row> selected = computeUpdates(spec, timestamp, 1).stream()
                .map(Update::row)
                .sorted(order)
                .toList();
        List<Row> actual = readUpdates(spec, null, timestamp).stream()
                .map(Update::row)
                .sorted(order)
                .toList();
        assertThat(selectFirstRows(actual, top)).as("%s", spec).isEqualTo(selectFirstRows(selected, top));
        assertThat(actual).doesNotHaveDuplicates().allMatch(Set.copyOf(selected)::contains);
    }

    private static List<Row> selectFirstRows(List<Row> sortedRows, ReadSpec.TopRows top) {
        Map<Bytes, Long> rowCounts = new HashMap<>();
        return sortedRows.stream()
                .filter(row ->
                        rowCounts.merge(KeyCodec.encodeColumns(row, top.groupColumns()), 1L, Long::sum) <= top.limit())
                .toList();
    }

    private void checkTimestampedChanges(ReadSpec spec, long afterTimestamp, long timestamp) {
        Map<Long, List<Update>> actual = new HashMap<>();
        for (WorkerProtocol.Rows page : readPages(spec, afterTimestamp, timestamp, true)) {
            for (int index = 0; index < page.updates().size(); index++) {
                actual.computeIfAbsent(page.timestamps().get(index), _ -> new ArrayList<>())
                        .add(page.updates().get(index));
            }
        }
        for (long next = afterTimestamp + 1; next <= timestamp; next++) {
            assertSameSum(
                    spec,
                    Objects.requireNonNullElse(actual.remove(next), List.of()),
                    computeChanges(spec, next - 1, next));
        }
        assertThat(actual).isEmpty();
    }

    private List<Update> readUpdates(ReadSpec spec, Long afterTimestamp, long timestamp) {
        return readPages(spec, afterTimestamp, timestamp, false).stream()
                .flatMap(page -> page.updates().stream())
                .toList();
    }

    private List<WorkerProtocol.Rows> readPages(
            ReadSpec spec, Long afterTimestamp, long timestamp, boolean withTimestamps) {
        List<WorkerProtocol.Rows> pages = new ArrayList<>();
        // The page count depends on background index builds. With a second generator it does not alter the history.
        Random pageRandom = losesIndexes ? new Random(random.nextLong()) : random;
        do {
            Bytes token = pages.isEmpty()
                    ? Bytes.EMPTY
                    : pages.getLast().unfinished().getFirst().token();
            if (losesIndexes && pageRandom.nextBoolean()) {
                token = replaceIndexId(token);
            }
            int choice = pageRandom.nextInt(2);
            try {
                pages.add(replicas.get(choice).readPage(spec, token, afterTimestamp, timestamp, withTimestamps));
            } catch (SqlException refusal) {
                // Only an index that one replica is still building excuses a refusal.
                assertThat(pages).isNotEmpty();
                assertThat(afterTimestamp != null || ReadPathSelector.findStoredAccumulation(spec) != null)
                        .as("a snapshot read of an index continues on the table")
                        .isTrue();
                assertThat(refusal.getState()).isEqualTo(SqlState.SERIALIZATION_FAILURE);
                pages.add(replicas.get(1 - choice).readPage(spec, token, afterTimestamp, timestamp, withTimestamps));
            }
        } while (!pages.getLast().unfinished().isEmpty());
        return pages;
    }

    /** Makes the token of an index scan name a keyspace that no replica has, as after DROP INDEX. */
    private Bytes replaceIndexId(Bytes encoded) {
        PageToken token = PageToken.decode(encoded);
        if (token == null || token.indexRemainder() == null || token.keyspaceId() == TestSchema.ITEMS_ID) {
            return encoded;
        }
        lostIndexCount++;
        return new PageToken(
                        Integer.MAX_VALUE,
                        token.position(),
                        token.rowCount(),
                        token.boundaryRow(),
                        token.indexRemainder())
                .encode();
    }

    private List<Update> computeChanges(ReadSpec spec, long afterTimestamp, long timestamp) {
        return Stream.concat(
                        computeUpdates(spec, afterTimestamp, -1).stream(), computeUpdates(spec, timestamp, 1).stream())
                .toList();
    }

    private List<Update> computeUpdates(ReadSpec spec, long timestamp, long diff) {
        return history.getRows(spec.tableId(), timestamp).stream()
                .filter(RowSelector.compile(spec)::matches)
                .map(row -> new Update(row, diff))
                .toList();
    }

    /** Compares the answer to {@code spec} with updates that have been selected but not reduced. */
    private static void assertSameSum(ReadSpec spec, List<Update> actual, List<Update> selected) {
        if (spec.reduction() instanceof ReadSpec.Accumulate accumulate) {
            Accumulator negated = new Accumulator(accumulate.accumulation());
            selected.forEach(update -> negated.add(update.row(), -update.diff()));
            int keyWidth = accumulate.accumulation().keys().size();
            Map<Row, Row> difference = new HashMap<>();
            Stream.concat(actual.stream(), negated.drain().stream())
                    .forEach(update -> difference.merge(
                            update.row().slice(0, keyWidth),
                            AdditiveRows.multiply(update.row(), update.diff(), keyWidth),
                            (left, right) -> AdditiveRows.add(left, right, keyWidth)));
            assertThat(difference).as("%s", spec).isEmpty();
        } else {
            Multiset<Row> difference = new Multiset<>();
            actual.forEach(update -> difference.add(update.row(), update.diff()));
            selected.forEach(update -> difference.add(update.row(), -update.diff()));
            assertThat(difference.findFirst()).as("%s", spec).isNull();
        }
    }
}
