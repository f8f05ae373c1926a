package dev.tidemark.server.archive;

import dev.tidemark.commit.cluster.ClusterState;
import dev.tidemark.core.Bytes;
import dev.tidemark.sql.catalog.Catalog;
import dev.tidemark.worker.partition.Manifest;
import dev.tidemark.worker.store.Horizon;
import java.io.IOException;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;

/** Writes base backups of one partition in one part. */
final class TestBases {
    private static final long RUN_ID = 7;

    private TestBases() {}

    enum Kind {
        VERIFIED,
        /** As release 0.5.0 wrote it. */
        UNVERIFIED,
        /** As release 0.5.0 copied it from a damaged worker. */
        DAMAGED_RUN
    }

    static BaseBackup writeBase(BaseBackups bases, ClusterState start, long checkpointTimestamp, Kind kind)
            throws IOException {
        String id = LogSegments.formatTimestamp(start.lastTimestamp()) + "-"
                + HexFormat.of().toHexDigits((long) bases.listIds().size());
        boolean hasRun = kind == Kind.DAMAGED_RUN;
        Manifest manifest = new Manifest(
                0,
                checkpointTimestamp,
                Catalog.INITIAL,
                Horizon.INITIAL,
                hasRun
                        ? Map.of(
                                1,
                                new Manifest.KeyspaceEntry(
                                        0,
                                        List.of(new Manifest.LayerEntry(false, 0, 0, List.of(RUN_ID), 0)),
                                        List.of()))
                        : Map.of(),
                List.of(),
                0,
                List.of(),
                List.of());
        bases.writePart(
                id, 0, 0, hasRun ? List.of(new BaseBackup.RunData(RUN_ID, Bytes.wrap(new byte[100]))) : List.of());
        if (kind == Kind.VERIFIED) {
            bases.markVerified(id);
        }
        BaseBackup base = new BaseBackup(id, start, List.of(new BaseBackup.ArchivedCheckpoint(manifest, 1)));
        bases.writeDescription(base);
        return base;
    }
}
