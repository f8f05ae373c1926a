package dev.tidemark.server.backup;

import com.google.common.util.concurrent.Uninterruptibles;
import dev.tidemark.commit.outcome.OutcomeHorizon;
import dev.tidemark.commit.outcome.OutcomeRow;
import dev.tidemark.commit.outcome.TransactionId;
import dev.tidemark.core.Row;
import dev.tidemark.server.support.AtomicFiles;
import dev.tidemark.server.support.OperatorException;
import dev.tidemark.server.support.ParallelTasks;
import dev.tidemark.sql.catalog.SystemTables;
import dev.tidemark.sql.catalog.TableDefinition;
import java.io.BufferedOutputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicReference;

/** Writes a {@link BackupSource} to a file. It omits the result rows of outcomes, which can hold values of dropped columns and tables. */
final class BackupWriter {
    private static final int SYNC_INTERVAL_BYTES = 2 << 20;
    private static final Duration SIZE_POLL_INTERVAL = Duration.ofMillis(4);

    private BackupWriter() {}

    /** Returns what {@code file} now holds. The file appears only when it is complete and verified. */
    static BackupFile.Summary writeFile(BackupSource source, Path file) throws IOException {
        if (source.getHeader().catalog().isRestoring()) {
            throw new OperatorException("the cluster has an unfinished restore, so its data is incomplete");
        }
        AtomicReference<BackupFile.Summary> summary = new AtomicReference<>();
        Path temporaryFile = AtomicFiles.createTemporaryName(file);
        // SIGTERM runs no finally block.
        temporaryFile.toFile().deleteOnExit();
        AtomicFiles.write(file, temporaryFile, channel -> {
            AtomicBoolean isWritten = new AtomicBoolean();
            try (InputStream written = new GrowingFileStream(Files.newInputStream(temporaryFile), isWritten::get);
                    ParallelTasks followers = new ParallelTasks(2, 2)) {
                try {
                    followers.submitTask(1, () -> summary.set(BackupFile.verifyContents(file, written)));
                    followers.submitTask(1, () -> syncUntilWritten(channel, isWritten));
                    DataOutputStream output =
                            new DataOutputStream(new BufferedOutputStream(Channels.newOutputStream(channel)));
                    writeRecords(source, output);
                    output.flush();
                } finally {
                    isWritten.set(true);
                }
                followers.awaitTasks();
            }
        });
        return Objects.requireNonNull(summary.get());
    }

    /** Leaves little for the sync at the end of the file, and for that of a log on the same disk to queue behind. */
    private static void syncUntilWritten(FileChannel channel, AtomicBoolean isWritten) throws IOException {
        for (long syncedBytes = 0; !isWritten.get(); ) {
            if (channel.size() - syncedBytes < SYNC_INTERVAL_BYTES) {
                Uninterruptibles.sleepUninterruptibly(SIZE_POLL_INTERVAL);
            } else {
                syncedBytes = channel.size();
                channel.force(false);
            }
        }
    }

    private static void writeRecords(BackupSource source, DataOutputStream output) throws IOException {
        BackupRecord.Header header = source.getHeader();
        BackupFile.writeHeader(
                output,
                new BackupRecord.Header(
                        header.timestamp(), DroppedColumns.eraseMissingValues(header.catalog()), header.sequences()));
        TableScanner scanner = new TableScanner(
                source,
                (tableId, block) ->
                        BackupFile.writeRecord(output, BackupRecord.CompressedRows.compressBlock(tableId, block)));
        OutcomeHorizon start = source.readOutcomeHorizon();
        Map<Integer, TableDigest> digests = new TreeMap<>(scanner.scanTables(
                List.of(SystemTables.EXPIRING_OUTCOMES, SystemTables.PERMANENT_OUTCOMES),
                table -> row -> isNeededOutcome(row, table, start) ? OutcomeRow.removeResultRows(row) : null));
        // Workers discard outcomes even at a timestamp that is held, so only the horizon after the scan describes it.
        OutcomeHorizon end = source.readOutcomeHorizon();
        digests.values().removeIf(TableDigest.EMPTY::equals);
        digests.putAll(scanner.scanTables(header.listTables(), DroppedColumns::createRowEraser));
        BackupFile.writeRecord(output, new BackupRecord.Trailer(digests, end));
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
}
