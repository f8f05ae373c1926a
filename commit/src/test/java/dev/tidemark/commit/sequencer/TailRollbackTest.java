package dev.tidemark.commit.sequencer;

import static dev.tidemark.commit.sequencer.SequencerFixture.TABLE;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.commit.change.Effect;
import dev.tidemark.commit.change.StatementOutput;
import dev.tidemark.commit.change.TableChanges;
import dev.tidemark.commit.change.TooLargeException;
import dev.tidemark.commit.format.RowChange;
import dev.tidemark.commit.protocol.EncodedEffect;
import dev.tidemark.core.KeyCodec;
import dev.tidemark.core.Row;
import dev.tidemark.core.Update;
import dev.tidemark.core.WorkBudget;
import dev.tidemark.dataflow.source.Cursors;
import dev.tidemark.dataflow.source.KeyCondition;
import dev.tidemark.dataflow.source.ReadSpec;
import dev.tidemark.sql.catalog.Catalog;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Appends to the views of a sharded tail, reads from it, removes the newest changes, and compares every read with a list of states. */
class TailRollbackTest {
    private static final int SHARD_COUNT = 3;
    private static final Catalog CATALOG =
            new Catalog(1, TABLE.id() + 1, Map.of(TABLE.id(), TABLE), Map.of(), Map.of(), Map.of());

    /** By timestamp. */
    private final List<Map<Long, Row>> states = new ArrayList<>();

    private int readCount;
    private int answeredCount;

    /** The smallest rings evict speculative changes, and the largest answer every read. */
    @ParameterizedTest
    @CsvSource({"8, 1", "128, 30", "4096, 100"})
    void answersExactlyOrRefusesAfterRollbacks(int tailKilobytes, int minAnsweredPercent) {
        for (long seed = 0; seed < 40; seed++) {
            runSeed(new Random(seed), tailKilobytes << 10);
        }
        assertThat(100L * answeredCount / readCount).isGreaterThanOrEqualTo(minAnsweredPercent);
    }

    private void runSeed(Random random, long tailBytes) {
        Tail tail = new Tail(tailBytes, SHARD_COUNT);
        tail.start(0, CATALOG);
        states.clear();
        states.add(Map.of());
        for (int run = 0; run < 30; run++) {
            int startTimestamp = states.size() - 1;
            tail.startSpeculation();
            for (int count = random.nextInt(1, 8); count > 0; count--) {
                EncodedEffect effect = drawEffect(random);
                for (int index = 0; index < SHARD_COUNT; index++) {
                    tail.createView(index).appendChanges(states.size() - 1, effect);
                }
                checkRead(tail, random);
            }
            int lastTimestamp = random.nextInt(startTimestamp, states.size());
            tail.endSpeculation(lastTimestamp);
            states.subList(lastTimestamp + 1, states.size()).clear();
            assertThat(tail.mayHaveChangedTable(TABLE.id(), lastTimestamp)).isFalse();
            for (int count = 0; count < 4; count++) {
                checkRead(tail, random);
            }
        }
    }

    /** Changes a few hot rows, or enough consecutive ones to have bounds. */
    private EncodedEffect drawEffect(Random random) {
        Map<Long, Row> state = new HashMap<>(states.getLast());
        boolean isLarge = random.nextInt(8) == 0;
        long firstId = random.nextInt(isLarge ? 100 : 8);
        List<RowChange> changes = new ArrayList<>();
        for (long id = firstId + (isLarge ? 32 : random.nextInt(1, 4)); id > firstId; id--) {
            Row row = Row.of(id, (long) random.nextInt(3), random.nextLong());
            changes.add(new RowChange(KeyCodec.encode(id), state.put(id, row), row));
        }
        states.add(state);
        return EncodedEffect.encodeWithBounds(
                new Effect(
                        List.of(new TableChanges(TABLE.id(), false, changes)),
                        new StatementOutput(changes.size(), List.of(), false, 0)),
                CATALOG);
    }

    private void checkRead(Tail tail, Random random) {
        long key = random.nextInt(12);
        KeyCondition condition = switch (random.nextInt(4)) {
            case 0 -> new KeyCondition.Equal(List.of(0), Set.of(KeyCodec.encode(key), KeyCodec.encode(key + 1)));
            case 1 -> new KeyCondition.Range(List.of(0), KeyCodec.encode(key * key), KeyCodec.encode(key * key + 9));
            default -> new KeyCondition.Equal(List.of(1), Set.of(KeyCodec.encode(key % 3)));
        };
        int afterTimestamp = Math.max(0, states.size() - 1 - random.nextInt(12));
        List<Update> expected = new ArrayList<>();
        states.getLast().values().stream().filter(condition::matches).forEach(row -> expected.add(new Update(row, 1)));
        states.get(afterTimestamp).values().stream()
                .filter(condition::matches)
                .forEach(row -> expected.add(new Update(row, -1)));
        readCount++;
        try {
            List<Update> actual = tail.selectUpdates(
                    ReadSpec.of(TABLE.id(), condition), TABLE, afterTimestamp, new WorkBudget(Long.MAX_VALUE));
            assertThat(new HashSet<>(Cursors.consolidate(actual)))
                    .isEqualTo(new HashSet<>(Cursors.consolidate(expected)));
            answeredCount++;
        } catch (TooLargeException e) {
            assertThat(afterTimestamp).isLessThan(states.size() - 1);
        }
    }
}
