package dev.tidemark.server.backup;

import dev.tidemark.commit.cluster.ClusterState;
import dev.tidemark.commit.outcome.OutcomeHorizon;
import dev.tidemark.commit.outcome.OutcomeRow;
import dev.tidemark.commit.outcome.TransactionId;
import dev.tidemark.core.Cancellation;
import dev.tidemark.core.Row;
import dev.tidemark.core.Update;
import dev.tidemark.dataflow.source.DataSource;
import dev.tidemark.dataflow.source.KeyCondition;
import dev.tidemark.dataflow.source.ReadSpec;
import dev.tidemark.dataflow.source.UpdateCursor;
import dev.tidemark.gateway.cluster.HistoryHold;
import dev.tidemark.gateway.coordinator.ClusterCoordinator;
import dev.tidemark.server.admin.AdminClient;
import dev.tidemark.server.support.OperatorException;
import dev.tidemark.server.support.Polling;
import dev.tidemark.sql.catalog.SystemTables;
import dev.tidemark.sql.catalog.TableDefinition;
import java.io.DataOutputStream;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** The cluster's state at one timestamp, which stays readable until the snapshot is closed. */
final class BackupSnapshot implements AutoCloseable {
    /** Each block is restored as one transaction, which should be small enough to need no stage. */
    private static final int MAX_BLOCK_ROW_COUNT = 4_000;

    private static final int MAX_BLOCK_BYTES = 512 << 10;
    private static final Duration STATE_TIMEOUT = Duration.ofSeconds(30);

    private final BackupRecord.Header header;
    private final ClusterCoordinator coordinator;
    private final DataSource source;
    private final HistoryHold hold;

    /** The snapshot includes every transaction that committed before this call. */
    BackupSnapshot(AdminClient client, ClusterCoordinator coordinator) {
        this.coordinator = coordinator;
        Cancellation cancellation = new Cancellation();
        long minTimestamp = coordinator.readLatestTimestamp(cancellation);
        if (!Polling.waitUntil(STATE_TIMEOUT, () -> client.getState().lastTimestamp() >= minTimestamp)) {
            throw new OperatorException("the log leader does not advance; check 'tidemark cluster status'");
        }
        ClusterState state = client.getState();
        header = new BackupRecord.Header(state.lastTimestamp(), state.catalog(), state.sequences());
        source = coordinator.openSource(cancellation).withCatalog(state.catalog());
        hold = coordinator.holdHistory(state.lastTimestamp());
    }

    /** Writes the records of a backup. It has no result rows of outcomes, which can hold values of dropped columns and tables. */
    void writeBackup(DataOutputStream output) throws IOException {
        if (header.catalog().isRestoring()) {
            throw new OperatorException("the cluster has an unfinished restore, so its data is incomplete");
        }
        BackupFile.writeHeader(
                output,
                new BackupRecord.Header(
                        header.timestamp(), DroppedColumns.eraseMissingValues(header.catalog()), header.sequences()));
        BlockConsumer writer = block -> BackupFile.writeRecord(output, block);
        Map<Integer, TableDigest> digests = new TreeMap<>();
        OutcomeHorizon start = coordinator.getOutcomes().getHorizon();
        for (TableDefinition table : List.of(SystemTables.EXPIRING_OUTCOMES, SystemTables.PERMANENT_OUTCOMES)) {
            scanTable(
                    table,
                    row -> isNeededOutcome(row, table, start) ? OutcomeRow.removeResultRows(row) : null,
                    writer,
                    digests);
        }
        // Workers discard outcomes even at a timestamp that is held, so only the horizon after the scan describes it.
        coordinator.readLatestTimestamp(new Cancellation());
        OutcomeHorizon end = coordinator.getOutcomes().getHorizon();
        digests.putAll(scanTables(header.listTables(), DroppedColumns::createRowEraser, writer));
        BackupFile.writeRecord(output, new BackupRecord.Trailer(digests, end));
    }

    /** Returns the digests of {@code tables} by table id. */
    Map<Integer, TableDigest> computeDigests(List<TableDefinition> tables) throws IOException {
        return scanTables(tables, _ -> UnaryOperator.identity(), _ -> {});
    }

    /** No session outlasts its cluster, and the second row of a permanent id has only results. */
    private static boolean isNeededOutcome(Row row, TableDefinition table, OutcomeHorizon horizon) {
        TransactionId id = TransactionId.fromKeyColumns(row);
        return id instanceof TransactionId.Request
                && id.getOutcomeTable().id() == table.id()
                && OutcomeRow.getTimestamp(row)
                        >= (id.isPermanent()
                                ? horizon.purgeTimestamp()
                                : OutcomeHorizon.computeRowExpiry(horizon.expiryTimestamp()));
    }

    private Map<Integer, TableDigest> scanTables(
            List<TableDefinition> tables,
            Function<TableDefinition, UnaryOperator<Row>> converters,
            BlockConsumer consumer)
            throws IOException {
        Map<Integer, TableDigest> digests = new TreeMap<>();
        for (TableDefinition table : tables) {
            digests.put(table.id(), TableDigest.EMPTY);
            scanTable(table, converters.apply(table)::apply, consumer, digests);
            System.err.printf(
                    "read %,d rows of table %d of %d%n",
                    Objects.requireNonNull(digests.get(table.id())).rowCount(), digests.size(), tables.size());
        }
        return digests;
    }

    /** Passes {@code consumer} the rows that {@code converter} returns, in blocks, and adds them to {@code digests}. */
    private void scanTable(
            TableDefinition table,
            Function<Row, @Nullable Row> converter,
            BlockConsumer consumer,
            Map<Integer, TableDigest> digests)
            throws IOException {
        try (UpdateCursor cursor = source.read(ReadSpec.of(table.id(), KeyCondition.ALL), header.timestamp())) {
            for (List<Update> batch = cursor.next(); batch != null; batch = cursor.next()) {
                for (List<Row> rows : splitBatch(batch, converter)) {
                    BackupRecord.Rows block = new BackupRecord.Rows(table.id(), rows);
                    TableDigest.addBlock(digests, block);
                    consumer.accept(block);
                }
            }
        }
    }

    @Override
    public void close() {
        hold.close();
    }

    private static List<List<Row>> splitBatch(List<Update> batch, Function<Row, @Nullable Row> converter) {
        List<List<Row>> blocks = new ArrayList<>();
        int blockBytes = 0;
        for (Update update : batch) {
            Row row = converter.apply(update.row());
            if (row == null) {
                continue;
            }
            if (blocks.isEmpty()
                    || blockBytes >= MAX_BLOCK_BYTES
                    || blocks.getLast().size() == MAX_BLOCK_ROW_COUNT) {
                blocks.add(new ArrayList<>());
                blockBytes = 0;
            }
            blocks.getLast().add(row);
            blockBytes += row.getEncoded().length;
        }
        return blocks;
    }

    private interface BlockConsumer {
        void accept(BackupRecord.Rows rows) throws IOException;
    }
}
