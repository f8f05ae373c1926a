package dev.tidemark.server.backup;

import dev.tidemark.commit.cluster.ClusterState;
import dev.tidemark.core.Cancellation;
import dev.tidemark.core.Row;
import dev.tidemark.core.Update;
import dev.tidemark.dataflow.source.DataSource;
import dev.tidemark.dataflow.source.KeyCondition;
import dev.tidemark.dataflow.source.ReadSpec;
import dev.tidemark.dataflow.source.UpdateCursor;
import dev.tidemark.gateway.coordinator.ClusterCoordinator;
import dev.tidemark.server.OperatorException;
import dev.tidemark.server.Polling;
import dev.tidemark.server.admin.AdminClient;
import dev.tidemark.sql.catalog.TableDefinition;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;

/** The cluster's state at one timestamp, which stays readable until the snapshot is closed. */
final class Snapshot implements AutoCloseable {
    /** Each block is restored as one transaction, which should be small enough to need no stage. */
    private static final int MAX_BLOCK_ROW_COUNT = 4_000;

    private static final int MAX_BLOCK_BYTES = 512 << 10;
    private static final long HOLD_RENEWAL_MILLIS = 500;
    private static final Duration STATE_TIMEOUT = Duration.ofSeconds(30);

    private final BackupRecord.Header header;
    private final DataSource source;
    private final ScheduledExecutorService renewals = Executors.newSingleThreadScheduledExecutor(
            Thread.ofPlatform().daemon().factory());

    /** The snapshot includes every transaction that committed before this call. */
    Snapshot(AdminClient client, ClusterCoordinator coordinator) {
        Cancellation cancellation = new Cancellation();
        long minTimestamp = coordinator.readLatestTimestamp(cancellation);
        if (!Polling.waitUntil(STATE_TIMEOUT, () -> client.getState().lastTimestamp() >= minTimestamp)) {
            throw new OperatorException("the log leader does not advance; check 'tidemark cluster status'");
        }
        ClusterState state = client.getState();
        header = new BackupRecord.Header(state.lastTimestamp(), state.catalog(), state.sequences());
        source = coordinator.openSource(cancellation).withCatalog(state.catalog());
        renewals.scheduleWithFixedDelay(
                () -> client.holdHistory(state.lastTimestamp()), 0, HOLD_RENEWAL_MILLIS, TimeUnit.MILLISECONDS);
    }

    BackupRecord.Header getHeader() {
        return header;
    }

    /** Passes the rows of all tables to {@code consumer} in blocks, and returns their digests by table id. */
    Map<Integer, TableDigest> scanTables(BlockConsumer consumer) throws IOException {
        Map<Integer, TableDigest> digests = new TreeMap<>();
        for (TableDefinition table : header.listTables()) {
            TableDigest digest = TableDigest.EMPTY;
            try (UpdateCursor cursor = source.read(ReadSpec.of(table.id(), KeyCondition.ALL), header.timestamp())) {
                for (List<Update> batch = cursor.next(); batch != null; batch = cursor.next()) {
                    for (List<Row> block : splitBatch(batch)) {
                        digest = digest.addRows(block);
                        consumer.accept(new BackupRecord.Rows(table.id(), block));
                    }
                }
            }
            System.err.printf(
                    "read %,d rows of table %d of %d%n",
                    digest.rowCount(), digests.size() + 1, header.listTables().size());
            digests.put(table.id(), digest);
        }
        return digests;
    }

    @Override
    public void close() {
        renewals.shutdownNow();
    }

    private static List<List<Row>> splitBatch(List<Update> batch) {
        List<List<Row>> blocks = new ArrayList<>();
        int blockBytes = 0;
        for (Update update : batch) {
            if (blocks.isEmpty()
                    || blockBytes >= MAX_BLOCK_BYTES
                    || blocks.getLast().size() == MAX_BLOCK_ROW_COUNT) {
                blocks.add(new ArrayList<>());
                blockBytes = 0;
            }
            blocks.getLast().add(update.row());
            blockBytes += update.row().getEncoded().length;
        }
        return blocks;
    }

    interface BlockConsumer {
        void accept(BackupRecord.Rows rows) throws IOException;
    }
}
