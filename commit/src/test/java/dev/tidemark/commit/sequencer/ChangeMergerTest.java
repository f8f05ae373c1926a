package dev.tidemark.commit.sequencer;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.commit.change.Effect;
import dev.tidemark.commit.change.Overlay;
import dev.tidemark.commit.change.StatementOutput;
import dev.tidemark.commit.change.TableChanges;
import dev.tidemark.commit.format.LogFormat;
import dev.tidemark.commit.format.PartitionRecord;
import dev.tidemark.commit.format.RowChange;
import dev.tidemark.commit.format.Topology;
import dev.tidemark.commit.protocol.EncodedEffect;
import dev.tidemark.core.KeyCodec;
import dev.tidemark.core.Row;
import dev.tidemark.log.LogEntry;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Random;
import java.util.Set;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;

class ChangeMergerTest {
    private static final int PARTITION_COUNT = 3;
    private static final StatementOutput OUTPUT = new StatementOutput(0, List.of(), false, 0);

    @Property(seed = "1", tries = 300)
    void entryHoldsOneRecordPerTableAndPartitionWithTheNetChanges(@ForAll long seed) {
        Random random = new Random(seed);
        List<TableChanges> allChanges = new ArrayList<>();
        List<EncodedEffect> effects = new ArrayList<>();
        Map<List<Long>, Row> rows = new HashMap<>();
        for (int count = random.nextInt(6); count > 0; count--) {
            List<TableChanges> tables = random.ints(1, 4)
                    .distinct()
                    .limit(random.nextInt(3))
                    .mapToObj(tableId -> drawChanges(tableId, rows, random))
                    .toList();
            allChanges.addAll(tables);
            effects.add(EncodedEffect.encode(new Effect(tables, OUTPUT)));
        }
        SectionWriter writer = new SectionWriter();
        writer.addEffects(7, effects, PARTITION_COUNT);

        List<Map.Entry<Integer, RowChange>> logged = new ArrayList<>();
        for (LogEntry.Section section : writer.takeSections()) {
            Set<Integer> tableIds = new HashSet<>();
            for (PartitionRecord record : LogFormat.decodeSection(section.data())) {
                PartitionRecord.Changes changes = (PartitionRecord.Changes) record;
                assertThat(changes.timestamp()).isEqualTo(7);
                assertThat(tableIds.add(changes.tableId())).isTrue();
                assertThat(changes.changes())
                        .allMatch(
                                change -> Topology.getPartition(change.key(), PARTITION_COUNT) == section.partition());
                changes.changes().forEach(change -> logged.add(Map.entry(changes.tableId(), change)));
            }
        }
        assertThat(logged)
                .containsExactlyInAnyOrderElementsOf(Overlay.mergeChanges(allChanges).stream()
                        .flatMap(table -> table.changes().stream().map(change -> Map.entry(table.tableId(), change)))
                        .toList());
    }

    private static TableChanges drawChanges(int tableId, Map<List<Long>, Row> rows, Random random) {
        List<RowChange> changes = new ArrayList<>();
        random.longs(0, 8).distinct().limit(random.nextInt(5)).forEach(id -> {
            Row newRow = random.nextInt(3) == 0 ? null : Row.of(id, "x".repeat(random.nextInt(2) * 200));
            Row oldRow = rows.put(List.of((long) tableId, id), newRow);
            if (!Objects.equals(oldRow, newRow)) {
                changes.add(new RowChange(KeyCodec.encode(id), oldRow, newRow));
            }
        });
        return new TableChanges(tableId, false, changes);
    }
}
