package dev.tidemark.commit.sequencer;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.commit.format.ControlRecord;
import dev.tidemark.commit.protocol.SequencerRequest;
import dev.tidemark.commit.slot.HistoryHolds;
import dev.tidemark.commit.slot.RestartPoint;
import dev.tidemark.commit.slot.SlotChange;
import dev.tidemark.core.ClusterVersion;
import dev.tidemark.sql.catalog.Catalog;
import dev.tidemark.sql.catalog.TableDefinition;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** The records from which workers learn the history that slots hold. */
class SlotHoldsTest {
    private final SequencerFixture fixture = new SequencerFixture();

    @ParameterizedTest
    @EnumSource
    void recordsYieldTheHoldsOfTheStateAndAConfirmationLogsOneSlot(ClusterVersion version) {
        SplittableRandom random = new SplittableRandom(1);
        Catalog catalog = LargeCatalogs.createPublished(0).withClusterVersion(version.getNumber());
        fixture.advanceBothClocks(1_000);
        fixture.changeCatalog(catalog);
        HistoryHolds holds = HistoryHolds.NONE;
        int recordCount = 0;
        for (int step = 0; step < 300; step++) {
            int choice = random.nextInt(10);
            if (choice == 0) {
                TableDefinition table = SequencerFixture.TABLE.withStorage(catalog.nextId(), List.of(0), "key");
                catalog = catalog.withDefinitions(table.id() + 1, Map.of(table.id(), table), Map.of());
                fixture.changeCatalog(catalog);
            } else {
                RestartPoint point = RestartPoint.createAfter(fixture.getTimestamp() - random.nextInt(20));
                SlotChange.Step change = switch (choice) {
                    case 1 -> new SlotChange.Drop();
                    case 2, 3 -> new SlotChange.Create(Set.of(), 0, 0);
                    default -> new SlotChange.Confirm(point, point.position());
                };
                fixture.submit(new SequencerRequest.Propose(
                        new ControlRecord.SlotChanged(new SlotChange("slot" + random.nextInt(4), 1, change))));
            }
            List<ControlRecord> records = fixture.listControlRecords();
            for (ControlRecord record : records.subList(recordCount, records.size())) {
                if (record instanceof ControlRecord.HistoryHeld(HistoryHolds all)) {
                    assertThat(choice < 4 || version == ClusterVersion.V0_5).isTrue();
                    holds = all;
                } else if (record instanceof ControlRecord.SlotHistoryHeld held) {
                    assertThat(version).isNotEqualTo(ClusterVersion.V0_5);
                    holds = holds.withSlot(held.slotName(), held.timestampsByTableId());
                }
            }
            recordCount = records.size();
            assertThat(holds).isEqualTo(fixture.getState().getFeed().computeHolds());
        }
    }

    @Test
    void limitedHoldsNeverPrecedeTheReleasedHistory() {
        SplittableRandom random = new SplittableRandom(1);
        for (int count = 0; count < 2_000; count++) {
            HistoryHolds previous = drawHolds(random);
            HistoryHolds next = drawHolds(random);
            long since = random.nextInt(6);
            HistoryHolds limited = next.limitTo(previous, since);
            next.timestampsBySlot().forEach((name, timestamps) -> {
                Map<Integer, Long> expected = new HashMap<>(timestamps);
                expected.replaceAll((id, timestamp) -> Math.max(timestamp, previous.getTableSince(id, since)));
                assertThat(limited.timestampsBySlot().get(name)).isEqualTo(expected);
            });
        }
    }

    private static HistoryHolds drawHolds(SplittableRandom random) {
        return new HistoryHolds(IntStream.range(0, random.nextInt(3))
                .boxed()
                .collect(Collectors.toMap(
                        slot -> "slot" + slot,
                        _ -> IntStream.range(0, random.nextInt(3))
                                .boxed()
                                .collect(Collectors.toMap(id -> id, _ -> random.nextLong(6))))));
    }
}
