package dev.tidemark.server.backup;

import dev.tidemark.commit.outcome.OutcomeHorizon;
import dev.tidemark.commit.outcome.OutcomeRow;
import dev.tidemark.commit.outcome.TransactionId;
import dev.tidemark.core.Row;
import dev.tidemark.server.support.AtomicFiles;
import dev.tidemark.server.support.OperatorException;
import dev.tidemark.sql.catalog.SystemTables;
import dev.tidemark.sql.catalog.TableDefinition;
import java.io.BufferedOutputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** Writes a {@link BackupSource} to a file. It omits the result rows of outcomes, which can hold values of dropped columns and tables. */
final class BackupWriter {
    private BackupWriter() {}

    /** Returns what {@code file} now holds. The file appears only when it is complete. */
    static BackupFile.Summary writeFile(BackupSource source, Path file) throws IOException {
        if (source.getHeader().catalog().isRestoring()) {
            throw new OperatorException("the cluster has an unfinished restore, so its data is incomplete");
        }
        AtomicFiles.write(file, stream -> {
            DataOutputStream output = new DataOutputStream(new BufferedOutputStream(stream));
            writeRecords(source, output);
            output.flush();
        });
        return BackupFile.verifyFile(file);
    }

    private static void writeRecords(BackupSource source, DataOutputStream output) throws IOException {
        BackupRecord.Header header = source.getHeader();
        BackupFile.writeHeader(
                output,
                new BackupRecord.Header(
                        header.timestamp(), DroppedColumns.eraseMissingValues(header.catalog()), header.sequences()));
        TableScanner scanner = new TableScanner(
                source, rows -> BackupFile.writeRecord(output, BackupRecord.CompressedRows.compressRows(rows)));
        OutcomeHorizon start = source.readOutcomeHorizon();
        Map<Integer, TableDigest> digests = new TreeMap<>(scanner.scanTables(
                List.of(SystemTables.EXPIRING_OUTCOMES, SystemTables.PERMANENT_OUTCOMES),
                table -> row -> isNeededOutcome(row, table, start) ? OutcomeRow.removeResultRows(row) : null));
        // Workers discard outcomes even at a timestamp that is held, so only the horizon after the scan describes it.
        OutcomeHorizon end = source.readOutcomeHorizon();
        digests.values().removeIf(TableDigest.EMPTY::equals);
        digests.putAll(scanner.scanTables(header.listTables(), table -> DroppedColumns.createRowEraser(table)::apply));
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
