package dev.tidemark.worker.partition;

import dev.tidemark.commit.cluster.ClusterState;
import dev.tidemark.sql.catalog.TableDefinition;
import dev.tidemark.worker.store.Run;
import dev.tidemark.worker.store.RunDirectory;
import dev.tidemark.worker.store.RunLayer;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Returns a checkpoint to an earlier timestamp, after the log has lost the entries in between. Rows and histories keep their earlier
 * versions. Indexes and aggregates are omitted, so the replica builds them again. So are stages, whose gateways have restarted.
 */
public final class CheckpointRollback {
    private CheckpointRollback() {}

    /** Replaces the checkpoint in {@code path}, which no replica may have open, or returns why it lacks the data of {@code state}. */
    public static @Nullable String tryRollBack(Path path, ClusterState state) throws IOException {
        Manifest manifest = Manifest.getFile(path).read();
        long timestamp = state.lastTimestamp();
        if (manifest == null || manifest.timestamp() <= timestamp) {
            return null;
        }
        if (manifest.horizon().since() > timestamp) {
            return "its history starts at timestamp " + manifest.horizon().since();
        }
        if (manifest.horizon().purgeTimestamp() > state.purgeTimestamp()) {
            return "outcomes were purged afterwards";
        }
        if (manifest.horizon().rowExpiryTimestamp() > state.expiryTimestamp()) {
            return "outcomes have expired that the log still retains";
        }
        for (TableDefinition table : state.catalog().tables().values()) {
            if (!manifest.catalog().tables().containsKey(table.id())) {
                return "table " + table.name() + " was dropped afterwards";
            }
        }
        try (RunDirectory directory = new RunDirectory(path, manifest.collectRunIds(), () -> 0)) {
            Map<Integer, Manifest.KeyspaceEntry> keyspaces = new HashMap<>();
            for (Map.Entry<Integer, Manifest.KeyspaceEntry> keyspace :
                    manifest.keyspaces().entrySet()) {
                // The history of a table has the table's negated id.
                if (state.catalog().tables().containsKey(Math.abs(keyspace.getKey()))) {
                    keyspaces.put(keyspace.getKey(), rollBackKeyspace(keyspace.getValue(), directory, timestamp));
                }
            }
            Manifest.getFile(path)
                    .write(new Manifest(
                            manifest.partition(),
                            timestamp,
                            state.catalog(),
                            manifest.horizon(),
                            keyspaces,
                            List.of(),
                            manifest.version()));
        }
        return null;
    }

    private static Manifest.KeyspaceEntry rollBackKeyspace(
            Manifest.KeyspaceEntry keyspace, RunDirectory directory, long timestamp) throws IOException {
        List<Manifest.LayerEntry> layers = new ArrayList<>();
        for (Manifest.LayerEntry layer : keyspace.layers()) {
            if (layer.maxTimestamp() <= timestamp) {
                layers.add(layer);
            } else if (layer.minTimestamp() <= timestamp) {
                RunLayer copy = layer.openRunLayer(directory).copyVersionsUpTo(directory, timestamp);
                if (copy.getEntryCount() > 0) {
                    for (Run run : copy.getRuns()) {
                        run.sync(() -> false);
                    }
                    layers.add(Manifest.LayerEntry.describeLayer(copy));
                }
            }
        }
        return new Manifest.KeyspaceEntry(keyspace.completeSince(), layers);
    }
}
