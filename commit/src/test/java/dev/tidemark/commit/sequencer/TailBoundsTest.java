package dev.tidemark.commit.sequencer;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.commit.change.Effect;
import dev.tidemark.commit.change.StatementOutput;
import dev.tidemark.commit.change.TableChanges;
import dev.tidemark.commit.format.RowChange;
import dev.tidemark.commit.protocol.EncodedEffect;
import dev.tidemark.core.Bytes;
import dev.tidemark.core.KeyCodec;
import dev.tidemark.core.Row;
import dev.tidemark.core.WorkBudget;
import dev.tidemark.dataflow.source.KeyCondition;
import dev.tidemark.dataflow.source.ReadSpec;
import dev.tidemark.sql.catalog.Catalog;
import dev.tidemark.sql.catalog.TableDefinition;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.junit.jupiter.api.Test;

class TailBoundsTest {
    private static final TableDefinition TABLE = SequencerFixture.TABLE.withIndexes(
            List.of(new TableDefinition.Index(SequencerFixture.TABLE.id() + 1, "t_amount", List.of(1, 0))));
    private static final Catalog CATALOG =
            new Catalog(1, TABLE.id() + 2, Map.of(TABLE.id(), TABLE), Map.of(), Map.of(), Map.of());

    /** The ring holds 512 changes, so it also evicts parts of statements. */
    @Property(seed = "1", tries = 25)
    void boundsChangeNoAnswer(@ForAll long seed) {
        Random random = new Random(seed);
        Tail bounded = SequencerFixture.createTail(128 << 10);
        Tail plain = SequencerFixture.createTail(128 << 10);
        Map<Long, Row> rows = new HashMap<>();
        for (long timestamp = 1; timestamp <= 60; timestamp++) {
            Effect effect = drawEffect(random, rows);
            bounded.appendChanges(timestamp, EncodedEffect.encodeWithBounds(effect, CATALOG));
            plain.appendChanges(timestamp, EncodedEffect.encode(effect));
            for (int count = 0; count < 10; count++) {
                long afterTimestamp = Math.max(0, timestamp - random.nextInt(30));
                ReadSpec spec = drawRangeRead(random);
                assertThat(bounded.lacksChanges(spec, TABLE, afterTimestamp))
                        .isEqualTo(plain.lacksChanges(spec, TABLE, afterTimestamp));
                if (!plain.lacksChanges(spec, TABLE, afterTimestamp)) {
                    assertThat(bounded.selectUpdates(spec, TABLE, afterTimestamp, createBudget()))
                            .isEqualTo(plain.selectUpdates(spec, TABLE, afterTimestamp, createBudget()));
                    assertThat(bounded.findCandidateKeys(spec.condition(), TABLE, afterTimestamp, createBudget()))
                            .isEqualTo(
                                    plain.findCandidateKeys(spec.condition(), TABLE, afterTimestamp, createBudget()));
                }
            }
        }
    }

    @Test
    void expiryExaminesNoRowOfLaterBatches() {
        Tail tail = SequencerFixture.createTail(4 << 20);
        for (long timestamp = 1; timestamp <= 50; timestamp++) {
            List<RowChange> changes = new ArrayList<>();
            for (long id = 200 * timestamp; id < 200 * (timestamp + 1); id++) {
                changes.add(new RowChange(KeyCodec.encode(id), null, Row.of(id, id)));
            }
            tail.appendChanges(timestamp, EncodedEffect.encodeWithBounds(createEffect(changes), CATALOG));
        }
        ReadSpec expiry =
                ReadSpec.of(TABLE.id(), new KeyCondition.Range(List.of(1), Bytes.EMPTY, KeyCodec.encode(200L)));
        WorkBudget budget = createBudget();

        assertThat(tail.selectUpdates(expiry, TABLE, 0, budget)).isEmpty();
        assertThat(budget.getChargedSteps()).isEqualTo(50L * FoldBudgets.STEPS_PER_CHANGE);
    }

    @Test
    void rowChangesEvictNoIdMarker() {
        Tail tail = SequencerFixture.createTail(4096);
        tail.markId(7, 1);
        Random random = new Random(1);
        for (long timestamp = 2; timestamp < 100; timestamp++) {
            tail.appendChanges(timestamp, EncodedEffect.encode(drawEffect(random, new HashMap<>())));
        }
        assertThat(tail.getEvictedTimestamp()).isGreaterThan(50);
        assertThat(tail.mayHaveMarkedId(7, 0)).isTrue();
        assertThat(tail.mayHaveMarkedId(8, 0)).isFalse();

        for (int idHash = 100; idHash < 200; idHash++) {
            tail.markId(idHash, idHash);
        }
        assertThat(tail.mayHaveMarkedId(7, 0)).isTrue();
        assertThat(tail.mayHaveMarkedId(7, 190)).isFalse();
    }

    /** Inserts, updates and deletes consecutive keys. The new amounts lie close together, and are rarely NULL. */
    private static Effect drawEffect(Random random, Map<Long, Row> rows) {
        long firstId = random.nextInt(400);
        long lowestAmount = random.nextInt(40);
        List<RowChange> changes = new ArrayList<>();
        for (long id = firstId + (random.nextBoolean() ? 1 : 40); id > firstId; id--) {
            Row row = Row.of(id, random.nextInt(200) == 0 ? null : lowestAmount + random.nextInt(3));
            Row newRow = rows.containsKey(id) && random.nextBoolean() ? null : row;
            changes.add(new RowChange(KeyCodec.encode(id), rows.put(id, newRow), newRow));
        }
        return createEffect(changes);
    }

    private static Effect createEffect(List<RowChange> changes) {
        return new Effect(
                List.of(new TableChanges(TABLE.id(), false, changes)),
                new StatementOutput(changes.size(), List.of(), false, 0));
    }

    private static ReadSpec drawRangeRead(Random random) {
        long lower = random.nextInt(45);
        KeyCondition condition = switch (random.nextInt(3)) {
            case 0 -> new KeyCondition.Range(List.of(0), KeyCodec.encode(10 * lower), KeyCodec.encode(10 * lower + 9));
            case 1 -> new KeyCondition.Range(List.of(1), KeyCodec.encode(lower), KeyCodec.encode(lower + 2));
            default ->
                new KeyCondition.Range(
                        List.of(1, 0),
                        KeyCodec.encodeRow(Row.of(lower, 100L)),
                        KeyCodec.encodeRow(Row.of(lower, 300L)));
        };
        return ReadSpec.of(TABLE.id(), condition);
    }

    private static WorkBudget createBudget() {
        return new WorkBudget(Long.MAX_VALUE);
    }
}
