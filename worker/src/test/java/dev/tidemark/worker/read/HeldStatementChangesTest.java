package dev.tidemark.worker.read;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tidemark.commit.disk.WorkerUsage;
import dev.tidemark.commit.format.ControlRecord;
import dev.tidemark.commit.format.FeedPhase;
import dev.tidemark.commit.format.OperationRows;
import dev.tidemark.commit.format.RowChange;
import dev.tidemark.commit.format.StatementChange;
import dev.tidemark.commit.protocol.ChangePage;
import dev.tidemark.commit.protocol.WorkerProtocol;
import dev.tidemark.commit.slot.HistoryHolds;
import dev.tidemark.core.ByteReader;
import dev.tidemark.core.Bytes;
import dev.tidemark.core.Conditions;
import dev.tidemark.core.KeyCodec;
import dev.tidemark.core.Row;
import dev.tidemark.core.Update;
import dev.tidemark.sql.catalog.Catalog;
import dev.tidemark.sql.catalog.SystemTables;
import dev.tidemark.sql.catalog.TableDefinition;
import dev.tidemark.worker.TestLog;
import dev.tidemark.worker.partition.SpaceMeter;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Each of several slots holds one table, and all tables share the history of the statements' changes. */
class HeldStatementChangesTest {
    private static final TableDefinition CHANGES = SystemTables.STATEMENT_CHANGES;
    private static final int PAYLOAD_BYTES = 1_000;

    private final TestLog log = new TestLog(1);
    private final Consumer idle = new Consumer(SystemTables.FIRST_USER_ID);
    private final Consumer busy = new Consumer(SystemTables.FIRST_USER_ID + 1);
    private final Consumer lagging = new Consumer(SystemTables.FIRST_USER_ID + 2);
    private final List<Consumer> consumers = List.of(idle, busy, lagging);
    private long stageId;
    private int payloadBytes = PAYLOAD_BYTES;

    @AutoClose
    private final TestReplica replica = new TestReplica();

    /** The consumer of a slot with one table. */
    private static final class Consumer {
        final int tableId;
        final List<Row> unconfirmedRows = new ArrayList<>();
        long confirmedTimestamp;

        Consumer(int tableId) {
            this.tableId = tableId;
        }

        String getSlotName() {
            return "slot" + tableId;
        }
    }

    HeldStatementChangesTest() throws IOException {}

    @BeforeEach
    void createSlots() {
        Map<Integer, TableDefinition> tables = new TreeMap<>(Catalog.INITIAL.tables());
        tables.put(CHANGES.id(), CHANGES);
        appendEntry(new ControlRecord.CatalogChanged(Catalog.INITIAL
                .withDefinitions(SystemTables.FIRST_USER_ID, tables, Map.of())
                .withNextVersion()));
        consumers.forEach(consumer -> consumer.confirmedTimestamp = log.getLastTimestamp());
        logHolds();
    }

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3, 4})
    void slotsReadAllTheirChangesWhileTheOthersAreDiscarded(long seed) throws IOException {
        Random random = new Random(seed);
        for (int step = 0; step < 150; step++) {
            // Small rows share a block of a run.
            payloadBytes = random.nextInt(4) == 0 ? PAYLOAD_BYTES : random.nextInt(20);
            switch (random.nextInt(10)) {
                case 0, 1 -> discardUnheldHistory();
                case 2 -> readAndConfirm(random.nextInt(4) == 0 ? lagging : busy);
                case 3 -> stageEqualKeys(random.nextInt(5));
                case 4 -> {
                    replica.getReplica().writeCheckpoint();
                    replica.restart();
                }
                default -> writeChanges(consumers.get(random.nextInt(consumers.size())), 1 + random.nextInt(10));
            }
        }
        discardUnheldHistory();

        consumers.forEach(this::readAndConfirm);
    }

    @Test
    void slotIsChargedOnlyForItsTableAndKeepsNoOtherOnTheDisk() throws IOException {
        writeChanges(idle, 1);
        long start = log.getLastTimestamp();
        writeChanges(busy, 2_000);
        stageEqualKeys(2);
        writeChanges(lagging, 100);
        discardUnheldHistory();
        assertThat(measureHeldBytes(idle)).isBetween(3L * PAYLOAD_BYTES, 6L * PAYLOAD_BYTES);
        assertThat(measureHeldBytes(busy)).isGreaterThan(2_000L * PAYLOAD_BYTES);

        readAndConfirm(busy);
        discardUnheldHistory();

        assertThat(measureHeldBytes(idle)).isBetween(3L * PAYLOAD_BYTES, 6L * PAYLOAD_BYTES);
        assertThat(measureHeldBytes(lagging)).isBetween(100L * PAYLOAD_BYTES, 120L * PAYLOAD_BYTES);
        assertThat(measureUsage().history().getByteCount()).isLessThan(120L * PAYLOAD_BYTES);
        assertThatThrownBy(() -> readRows(busy, start)).isInstanceOf(ReadRefusal.class);
        readAndConfirm(idle);
    }

    private void writeChanges(Consumer consumer, int count) {
        List<RowChange> changes = new ArrayList<>();
        for (int index = 0; index < count; index++) {
            changes.add(new StatementChange(FeedPhase.TRANSIENT, consumer.tableId, 0, null, addRow(consumer))
                    .createInsertion(index));
        }
        log.addChanges(CHANGES.id(), changes);
        appendEntry();
    }

    /** The rows of all tables for one key share an entry of the history. */
    private void stageEqualKeys(int keyCount) {
        List<Update> halves = new ArrayList<>();
        for (long key = 0; key < keyCount; key++) {
            for (Consumer consumer : consumers) {
                halves.add(new Update(
                        OperationRows.encodeHalf(0, consumer.tableId, KeyCodec.encode(key), addRow(consumer), true),
                        1));
            }
        }
        log.addChunk(++stageId, CHANGES, halves);
        appendEntry();
        appendEntry(new ControlRecord.StageCommitted(stageId));
    }

    private Row addRow(Consumer consumer) {
        Row row = Row.of(log.getNextTimestamp(), (long) consumer.unconfirmedRows.size(), "x".repeat(payloadBytes));
        consumer.unconfirmedRows.add(row);
        return row;
    }

    private void readAndConfirm(Consumer consumer) {
        assertThat(readRows(consumer, consumer.confirmedTimestamp))
                .containsExactlyInAnyOrderElementsOf(consumer.unconfirmedRows);
        consumer.unconfirmedRows.clear();
        consumer.confirmedTimestamp = log.getLastTimestamp();
        logHolds();
    }

    private List<Row> readRows(Consumer consumer, long afterTimestamp) {
        var request = new WorkerProtocol.ReadChanges(
                List.of(CHANGES.id()),
                Set.of(consumer.tableId),
                Map.of(),
                null,
                afterTimestamp,
                log.getLastTimestamp(),
                64 << 20,
                new WorkerProtocol.PartitionCursor(0, Bytes.EMPTY),
                Map.of(),
                null);
        ChangePage page = ChangePage.fromResponse(new ChangePageReader(request, Long.MAX_VALUE / 2).readPage(replica));
        List<Row> rows = new ArrayList<>();
        for (ByteReader reader = new ByteReader(page.changes().getArray()); reader.hasRemaining(); ) {
            rows.add(ChangePage.readChange(reader).newRow());
        }
        return rows;
    }

    /** Each round runs at most one task for the history. */
    private void discardUnheldHistory() throws IOException {
        appendEntry(ControlRecord.RetentionAdvanced.ofHistory(log.getLastTimestamp()));
        replica.getReplica().writeCheckpoint();
        for (int round = 0; round < 20; round++) {
            replica.getReplica().runMaintenance();
            Conditions.waitUntil(() -> !replica.getReplica().getDirectory().hasOwningTasks());
        }
    }

    private long measureHeldBytes(Consumer consumer) {
        return measureUsage().heldBytesBySlot().get(consumer.getSlotName());
    }

    private WorkerUsage measureUsage() {
        return SpaceMeter.measureReplicas(List.of(replica.getReplica()), replica.getPools(), 0, Set.of());
    }

    private void logHolds() {
        Map<String, Map<Integer, Long>> holds = new TreeMap<>();
        consumers.forEach(consumer -> holds.put(
                consumer.getSlotName(),
                Map.of(consumer.tableId, consumer.confirmedTimestamp, CHANGES.id(), consumer.confirmedTimestamp)));
        appendEntry(new ControlRecord.HistoryHeld(new HistoryHolds(holds)));
    }

    private void appendEntry(ControlRecord... records) {
        log.appendEntry(records);
        log.applyTo(replica.getReplica());
    }
}
