package dev.tidemark.commit.sequencer;

import static dev.tidemark.commit.sequencer.SequencerFixture.TABLE;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.commit.change.TableChanges;
import dev.tidemark.commit.format.KeyBounds;
import dev.tidemark.commit.format.RowChange;
import dev.tidemark.commit.protocol.ChangeCursor;
import dev.tidemark.commit.protocol.ChangedKeys;
import dev.tidemark.commit.protocol.EncodedEffect;
import dev.tidemark.core.Bytes;
import dev.tidemark.core.KeyCodec;
import dev.tidemark.core.Row;
import dev.tidemark.core.Update;
import dev.tidemark.core.WorkBudget;
import dev.tidemark.dataflow.source.Cursors;
import dev.tidemark.dataflow.source.KeyCondition;
import dev.tidemark.dataflow.source.KeySummary;
import dev.tidemark.dataflow.source.ReadSpec;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** The tail's answers for hashed reads, and about staged commits with hashed keys. */
class HashedKeysTest {
    private static final List<Integer> PRIMARY_KEY = TABLE.primaryKey();

    /** The numbers of keys and of changes vary, so that the tail examines either. */
    @Test
    void hashedReadSelectsTheSameUpdatesAsItsKeys() {
        for (int seed = 0; seed < 300; seed++) {
            SplittableRandom random = new SplittableRandom(seed);
            Tail tail = SequencerFixture.createTail(1 << 18);
            Map<Long, Row> rows = new HashMap<>();
            int changeCount = 1 << random.nextInt(7);
            for (int timestamp = 1; timestamp <= changeCount; timestamp++) {
                long key = random.nextInt(100);
                Row row = Row.of(key, random.nextLong(100));
                RowChange change = new RowChange(KeyCodec.encode(key), rows.put(key, row), row);
                tail.appendChanges(
                        timestamp,
                        new EncodedEffect(
                                ChangeCursor.encode(List.of(new TableChanges(TABLE.id(), false, List.of(change)))),
                                Bytes.EMPTY));
            }
            KeyCondition.Equal equal =
                    createEqual(List.of(random.nextInt(2)), random.longs(1 << random.nextInt(7), 0, 100));
            long afterTimestamp = random.nextInt(changeCount);

            assertThat(Cursors.consolidate(selectUpdates(tail, hashKeys(equal), afterTimestamp)))
                    .as("seed %d", seed)
                    .containsExactlyInAnyOrderElementsOf(
                            Cursors.consolidate(selectUpdates(tail, equal, afterTimestamp)));
        }
    }

    @Test
    void stagedCommitAffectsOnlyTheReadsOfItsKeys() {
        Tail tail = SequencerFixture.createTail(1 << 18);
        tail.invalidateKeys(
                TABLE.id(),
                5,
                createBounds(0, 98),
                listChangedKeys(LongStream.range(0, 50).map(index -> 2 * index)));

        for (long key = 0; key < 100; key++) {
            KeyCondition.Equal read = createEqual(PRIMARY_KEY, LongStream.of(key, 51));
            assertThat(List.of(
                            tail.lacksChanges(ReadSpec.of(TABLE.id(), read), TABLE, 4),
                            tail.lacksChanges(ReadSpec.of(TABLE.id(), hashKeys(read)), TABLE, 4),
                            tail.mayHaveChangedKey(
                                    TABLE.id(), KeyCodec.encode(key).hashCode(), 4),
                            tail.mayHaveChangedKeys(
                                    TABLE.id(),
                                    read.keys().stream()
                                            .mapToInt(Bytes::hashCode)
                                            .toArray(),
                                    4)))
                    .as("key %d", key)
                    .containsOnly(key % 2 == 0);
        }
        assertThat(tail.lacksChanges(ReadSpec.of(TABLE.id(), createEqual(List.of(1), LongStream.of(51))), TABLE, 4))
                .isTrue();
    }

    /** The sizes vary, so that either set is searched or passed over. At most one key is common. */
    @Test
    void largeReadConflictsWithStagedCommitsExactlyIfTheyShareAKey() {
        for (int seed = 0; seed < 200; seed++) {
            SplittableRandom random = new SplittableRandom(seed);
            StagedCommits commits = new StagedCommits(1 << 20, (_, _) -> {});
            long[] stagedKeys = random.longs(1 + random.nextInt(1 << random.nextInt(13)), 0, Long.MAX_VALUE)
                    .toArray();
            commits.addCommit(
                    TABLE.id(), 1, createBounds(0, Long.MAX_VALUE), listChangedKeys(LongStream.of(stagedKeys)));
            commits.addCommit(
                    TABLE.id(),
                    2,
                    createBounds(0, Long.MAX_VALUE),
                    listChangedKeys(random.longs(100, 0, Long.MAX_VALUE)));
            boolean sharesKey = random.nextBoolean();
            KeyCondition.Equal read = createEqual(
                    PRIMARY_KEY,
                    LongStream.concat(
                            random.longs(1 << random.nextInt(10), 0, Long.MAX_VALUE),
                            sharesKey
                                    ? LongStream.of(stagedKeys[random.nextInt(stagedKeys.length)])
                                    : LongStream.empty()));
            int[] hashCodes = read.keys().stream().mapToInt(Bytes::hashCode).toArray();

            assertThat(List.of(
                            commits.mayHaveChangedRows(TABLE, read, 0),
                            commits.mayHaveChangedRows(TABLE, hashKeys(read), 0),
                            commits.mayHaveChangedKeys(TABLE.id(), null, hashCodes, hashCodes.length, 0)))
                    .as("seed %d", seed)
                    .containsOnly(sharesKey);
        }
    }

    @Test
    void commitThatLosesItsHashesKeepsItsBounds() {
        StagedCommits commits = new StagedCommits(1_000, (_, _) -> {});
        for (int timestamp = 1; timestamp <= 10; timestamp++) {
            commits.addCommit(
                    TABLE.id(),
                    timestamp,
                    createBounds(0, 98),
                    listChangedKeys(LongStream.range(0, 50).map(index -> 2 * index)));
        }

        assertThat(commits.measureBytes()).isLessThan(1_200);
        assertThat(commits.mayHaveChangedRows(TABLE, createEqual(PRIMARY_KEY, LongStream.of(51)), 8))
                .isFalse();
        assertThat(commits.mayHaveChangedRows(TABLE, createEqual(PRIMARY_KEY, LongStream.of(51)), 7))
                .isTrue();
        assertThat(commits.mayHaveChangedRows(TABLE, createEqual(PRIMARY_KEY, LongStream.of(99)), 0))
                .isFalse();
    }

    @Test
    void largeKeysOfManyTablesTakeBoundedMemory() {
        StagedCommits commits = new StagedCommits(1_000, (_, _) -> {});
        Bytes key = KeyCodec.encode("k".repeat(1 << 20));
        for (int timestamp = 1; timestamp <= 1_000; timestamp++) {
            commits.addCommit(TABLE.id() + 1_000 - timestamp, timestamp, new KeyBounds(key, key), List.of());
        }

        assertThat(commits.measureBytes()).isLessThan(64 << 10);
        assertThat(commits.mayHaveChangedRows(TABLE, new KeyCondition.Equal(PRIMARY_KEY, Set.of(key)), 999))
                .isTrue();
    }

    @Test
    void truncatedBoundsContainTheirKeys() {
        SplittableRandom random = new SplittableRandom(1);
        for (int round = 0; round < 2_000; round++) {
            byte[] array = new byte[random.nextInt(7)];
            for (int index = 0; index < array.length; index++) {
                array[index] = (byte) random.nextInt(-2, 2);
            }
            Bytes key = Bytes.wrap(array);

            assertThat(new KeyBounds(key, key).truncateKeys(3).contains(key))
                    .as("key %s", key)
                    .isTrue();
        }
    }

    private static List<Update> selectUpdates(Tail tail, KeyCondition condition, long afterTimestamp) {
        return tail.selectUpdates(ReadSpec.of(TABLE.id(), condition), TABLE, afterTimestamp, new WorkBudget(1 << 20));
    }

    private static List<ChangedKeys> listChangedKeys(LongStream keys) {
        return List.of(new ChangedKeys(
                TABLE.id(),
                PRIMARY_KEY,
                true,
                hashKeys(createEqual(PRIMARY_KEY, keys)).hashes()));
    }

    private static KeyBounds createBounds(long minKey, long maxKey) {
        return new KeyBounds(KeyCodec.encode(minKey), KeyCodec.encode(maxKey));
    }

    private static KeyCondition.Equal createEqual(List<Integer> columns, LongStream keys) {
        return new KeyCondition.Equal(columns, keys.mapToObj(KeyCodec::encode).collect(Collectors.toSet()));
    }

    private static KeyCondition.Hashed hashKeys(KeyCondition.Equal equal) {
        KeySummary summary = new KeySummary(equal.columns(), 0, 0);
        summary.addKeys(equal);
        return (KeyCondition.Hashed) summary.toCondition();
    }
}
