package dev.tidemark.worker.read;

import dev.tidemark.core.Row;
import dev.tidemark.dataflow.source.ReadSpec;
import dev.tidemark.worker.store.Cursor;
import dev.tidemark.worker.store.DescendingScan;
import dev.tidemark.worker.store.Keyspace;
import dev.tidemark.worker.store.RangeScan;
import dev.tidemark.worker.table.DeltaTarget;
import dev.tidemark.worker.table.StoredTable;
import org.jspecify.annotations.Nullable;

/** Answers a {@link ReadSpec.CopyEnd} for one partition. It stops when the page ends, because a hint may be incomplete. */
final class CopyEndReader {
    private final ReadSpec.CopyEnd end;
    private final Page page;
    private int rowCount;

    CopyEndReader(ReadSpec.CopyEnd end, Page page) {
        this.end = end;
        this.page = page;
    }

    void addRows(StoredTable table) {
        long timestamp = page.getRequest().timestamp();
        for (DeltaTarget source : table.getReadSources()) {
            Keyspace keyspace = source.getKeyspace();
            if (source.getId() != end.copyId() || !keyspace.getCoverage().contains(timestamp)) {
                continue;
            }
            if (end.descending()) {
                try (DescendingScan scan =
                        keyspace.openDescendingScan(timestamp, KeyRange.ALL.lower(), KeyRange.ALL.upper())) {
                    while (scan.getPosition() != null && needsRow()) {
                        scan.readWindow().stream()
                                .takeWhile(_ -> needsRow())
                                .forEach(entry -> addRow(entry.value().get()));
                    }
                }
            } else {
                try (RangeScan scan = keyspace.openScan(timestamp)) {
                    for (Cursor entry = scan.startRange(KeyRange.ALL.lower(), KeyRange.ALL.upper());
                            entry != null && needsRow();
                            entry = scan.next()) {
                        addRow(entry.copyValue());
                    }
                }
            }
        }
    }

    private boolean needsRow() {
        return rowCount < end.rowCount() && page.tryVisit();
    }

    private void addRow(byte @Nullable [] encoded) {
        if (encoded != null) {
            rowCount++;
            page.countScannedRows(1);
            page.appendRow(Row.wrapEncoded(encoded), 1, 0);
        }
    }
}
