package dev.tidemark.worker.partition;

import com.google.common.base.Verify;
import com.google.common.collect.Maps;
import dev.tidemark.sql.catalog.TableDefinition;
import dev.tidemark.worker.store.Run;
import dev.tidemark.worker.store.RunDirectory;
import dev.tidemark.worker.table.DerivedKeys;
import dev.tidemark.worker.table.LocalAggregate;
import java.io.IOException;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Removes from a checkpoint of version 0, which releases 0.1.0 and 0.2.0 wrote, the indexes and accumulations whose entries
 * may differ from those that the same rows yield now. The replica builds them again.
 */
final class ManifestUpgrade {
    private ManifestUpgrade() {}

    /** Returns {@code manifest} in at least {@link Manifest#UNVERIFIED_VERSION}, after storing that in {@code directory}. */
    static Manifest upgradeManifest(Manifest manifest, Path directory) throws IOException {
        Verify.verify(
                manifest.version() <= Manifest.CURRENT_VERSION,
                "%s has version %s; expected at most %s",
                directory,
                manifest.version(),
                Manifest.CURRENT_VERSION);
        if (manifest.version() >= Manifest.UNVERIFIED_VERSION) {
            return manifest;
        }
        Map<Integer, Manifest.KeyspaceEntry> keyspaces = new HashMap<>(manifest.keyspaces());
        for (TableDefinition table : manifest.catalog().tables().values()) {
            for (TableDefinition.Index index : table.indexes()) {
                keyspaces.computeIfPresent(index.id(), (_, entry) -> hasLongKey(entry, directory) ? null : entry);
            }
            // A retraction must repeat the result of its insertion, but functions have gained limits and corrections.
            for (TableDefinition.LocalAccumulation local : table.accumulations()) {
                keyspaces.computeIfPresent(
                        local.id(),
                        (_, entry) ->
                                LocalAggregate.callsFunctions(local.accumulation()) || hasLongKey(entry, directory)
                                        ? null
                                        : entry);
            }
        }
        List<Manifest.StageEntry> stages = manifest.stages().stream()
                .map(ManifestUpgrade::removeDerivedRuns)
                .toList();
        Manifest upgraded = new Manifest(
                manifest.partition(),
                manifest.timestamp(),
                manifest.catalog(),
                manifest.horizon(),
                keyspaces,
                stages,
                Manifest.UNVERIFIED_VERSION,
                manifest.staleCommits(),
                manifest.ranges());
        Manifest.getFile(directory).write(upgraded);
        return upgraded;
    }

    /** Version 0 stored keys whole, and had no limit on the size of a row. */
    private static boolean hasLongKey(Manifest.KeyspaceEntry entry, Path directory) {
        return entry.layers().stream()
                .flatMap(layer -> layer.runIds().stream())
                .anyMatch(runId -> Run.containsLongerKey(
                        RunDirectory.getFile(directory, runId), DerivedKeys.MAX_COLUMN_BYTES - 1));
    }

    private static Manifest.StageEntry removeDerivedRuns(Manifest.StageEntry stage) {
        return new Manifest.StageEntry(
                stage.stageId(),
                stage.tableId(),
                stage.batches().stream()
                        .map(batch -> new Manifest.BatchEntry(
                                batch.level(), Maps.filterKeys(batch.runIds(), id -> id == stage.tableId())))
                        .toList(),
                stage.hasChecksumMismatch());
    }
}
