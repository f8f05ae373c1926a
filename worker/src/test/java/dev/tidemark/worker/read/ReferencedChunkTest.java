package dev.tidemark.worker.read;

import static dev.tidemark.core.Conditions.waitUntil;
import static dev.tidemark.worker.TestSchema.ITEMS_ID;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tidemark.commit.change.EncodedChanges;
import dev.tidemark.commit.format.ChunkReference;
import dev.tidemark.commit.format.ControlRecord;
import dev.tidemark.commit.format.KeyBounds;
import dev.tidemark.commit.format.RowReference;
import dev.tidemark.commit.protocol.WorkerProtocol;
import dev.tidemark.core.Bytes;
import dev.tidemark.core.KeyCodec;
import dev.tidemark.core.Row;
import dev.tidemark.dataflow.source.KeyCondition;
import dev.tidemark.dataflow.source.ReadSpec;
import dev.tidemark.sql.catalog.TableDefinition;
import dev.tidemark.worker.TestLog;
import dev.tidemark.worker.TestSchema;
import dev.tidemark.worker.store.Horizon;
import dev.tidemark.worker.store.Keyspace;
import dev.tidemark.worker.store.Memtable;
import dev.tidemark.worker.store.RunDirectory;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A replica derives the same chunk from a reference whatever happens before it does so, or never shows the stage. */
class ReferencedChunkTest {
    private static final int ROW_COUNT = 500;
    private static final long STAGE_ID = 9;
    private static final TableDefinition ITEMS = TestSchema.defineIndexedItems(TestSchema.AMOUNT);
    private static final ReadSpec FIRST_HALF = ReadSpec.of(
            ITEMS_ID, new KeyCondition.Range(List.of(TestSchema.AMOUNT), Bytes.EMPTY, KeyCodec.encode(ROW_COUNT / 2L)));

    private final TestLog log = new TestLog(1);
    private TestReplica replica;

    @BeforeEach
    void loadItems() throws IOException {
        replica = new TestReplica();
        replica.useAllMemory();
        log.appendEntry(TestSchema.createCatalogChange(ITEMS));
        log.addChanges(ITEMS_ID, TestSchema.createInsertions(0, ROW_COUNT));
        log.appendEntry();
        log.applyTo(replica.getReplica());
        waitUntil(() -> replica.getReplica().getKeyspaces().stream().noneMatch(Keyspace::isBuilding));
        replica.getReplica().writeCheckpoint();
    }

    @AfterEach
    void closeReplica() throws IOException {
        replica.close();
    }

    /** The reference and its checksum are those of release 0.3.0, whose logs every later release must replay. */
    @Test
    void meaningOfAStoredReferenceIsUnchanged() {
        KeyBounds keys = new KeyBounds(KeyCodec.encodeRow(Row.of(3L, 3L)), KeyCodec.encodeRow(Row.of(6L, 6L)));
        RowReference reference = new RowReference(
                log.getLastTimestamp(),
                List.of(TestSchema.AMOUNT, TestSchema.ID),
                keys,
                new KeyBounds(KeyCodec.encode(3L), KeyCodec.encode(6L)),
                4,
                Bytes.wrap(new byte[] {0b0110}),
                4,
                34,
                -944_449_044_476_982_218L);
        addReference(reference);
        commitStage();

        assertThat(readIds()).hasSize(ROW_COUNT - 2).doesNotContain(3L, 6L);
    }

    @Test
    void rowsOutliveACompactionPastTheirTimestamp() {
        scanFirstHalf().forEach(page -> log.addEncodedChanges(STAGE_ID, page));
        log.appendEntry();
        log.addChanges(ITEMS_ID, TestSchema.createDeletions(0, ROW_COUNT / 2 - 1));
        log.addChunk(STAGE_ID, ITEMS, TestSchema.createUpdates(0, ROW_COUNT / 2 - 1, 1));
        long since = log.appendEntry();
        log.appendEntry(ControlRecord.RetentionAdvanced.ofHistory(since));
        log.applyTo(replica.getReplica());
        // A checkpoint would derive the chunks first, so the layers are flushed and merged directly.
        Keyspace rows = replica.getReplica().resolveTable(ITEMS_ID).getKeyspace();
        Horizon horizon = new Horizon(since, 0, 0);
        rows.flushMemtable((Memtable) rows.sealMemtable().getFirst(), horizon);
        rows.planCompaction(horizon).run();
        commitStage();

        assertFirstHalfIsDeleted();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void stageSurvivesACrash(boolean hasCheckpoint) throws IOException {
        scanFirstHalf().forEach(page -> log.addEncodedChanges(STAGE_ID, page));
        log.appendEntry();
        log.applyTo(replica.getReplica());
        if (hasCheckpoint) {
            replica.getReplica().writeCheckpoint();
        }
        replica.restart();
        commitStage();

        assertFirstHalfIsDeleted();
    }

    @Test
    void replicaWithoutTheIndexDerivesTheSameChunks() {
        List<EncodedChanges> pages = scanFirstHalf();
        log.appendEntry(
                TestSchema.createCatalogChange(TestSchema.defineItems(TestSchema.ITEM_COLUMNS, List.of(), List.of())));
        pages.forEach(page -> log.addEncodedChanges(STAGE_ID, page));
        commitStage();

        assertFirstHalfIsDeleted();
    }

    @Test
    void wrongChecksumIsReportedAndItsCommitFailsTheReplicaAlsoAfterARestart() throws IOException {
        RowReference valid = scanFirstHalf().getFirst().reference().rows();
        addReference(new RowReference(
                valid.timestamp(),
                valid.keyColumns(),
                valid.keys(),
                valid.primaryKeys(),
                valid.rowCount(),
                valid.skippedRows(),
                valid.columnCount(),
                valid.byteCount(),
                valid.checksum() + 1));
        long chunkTimestamp = log.appendEntry();
        log.applyTo(replica.getReplica());
        replica.getReplica().writeCheckpoint();
        replica.restart();

        assertThatThrownBy(replica.getReplica().prepareStage(STAGE_ID, true)::join)
                .hasMessageContaining("wrong checksum");
        assertThat(replica.getReplica().getFailure()).isNotDone();
        commitStage();
        assertThat(replica.getReplica().getFailure()).isDone();
        assertThat(replica.getReplica().getAppliedTimestamp()).isEqualTo(chunkTimestamp);
    }

    @Test
    void damagedBlockOfTheReferencedRowsFailsOnlyTheReplica() throws IOException {
        scanFirstHalf().forEach(page -> log.addEncodedChanges(STAGE_ID, page));
        long runId = replica.getReplica()
                .getDurableManifest()
                .keyspaces()
                .get(ITEMS_ID)
                .layers()
                .getFirst()
                .runIds()
                .getFirst();
        Path file = RunDirectory.getFile(replica.getReplica().getDirectory().getPath(), runId);
        byte[] contents = Files.readAllBytes(file);
        contents[contents.length / 10] ^= 1;
        Files.write(file, contents, StandardOpenOption.WRITE);
        replica.restart();
        long timestamp = log.getLastTimestamp();

        commitStage();

        assertThat(replica.getReplica().getFailure()).isDone();
        assertThat(replica.getReplica().getAppliedTimestamp()).isEqualTo(timestamp);
    }

    private List<EncodedChanges> scanFirstHalf() {
        List<EncodedChanges> pages = replica.scanDeletion(ITEMS, FIRST_HALF, log.getLastTimestamp());
        assertThat(pages).allMatch(page -> page.chunks().isEmpty());
        assertThat(pages.getFirst().reference().rows().keyColumns()).containsExactly(TestSchema.AMOUNT, TestSchema.ID);
        return pages;
    }

    private void addReference(RowReference rows) {
        log.addEncodedChanges(
                STAGE_ID,
                new EncodedChanges(List.of(), new ChunkReference(0, ITEMS_ID, rows), Map.of(), Map.of(), 0, List.of()));
    }

    private void commitStage() {
        log.appendEntry(new ControlRecord.StageCommitted(STAGE_ID));
        log.applyTo(replica.getReplica());
    }

    private void assertFirstHalfIsDeleted() {
        assertThat(readIds())
                .isEqualTo(LongStream.range(ROW_COUNT / 2, ROW_COUNT).boxed().toList());
    }

    private List<Long> readIds() {
        List<Long> ids = new ArrayList<>();
        List<WorkerProtocol.PartitionCursor> cursors = List.of(new WorkerProtocol.PartitionCursor(0, Bytes.EMPTY));
        while (!cursors.isEmpty()) {
            WorkerProtocol.Rows page = replica.readPage(
                    ReadSpec.of(ITEMS_ID, KeyCondition.ALL),
                    cursors.getFirst().token(),
                    null,
                    log.getLastTimestamp(),
                    false);
            page.updates().forEach(update -> ids.add(update.row().getLong(TestSchema.ID)));
            cursors = page.unfinished();
        }
        return ids;
    }
}
