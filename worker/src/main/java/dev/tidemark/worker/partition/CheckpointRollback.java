package dev.tidemark.worker.partition;

import dev.tidemark.commit.cluster.ClusterState;
import dev.tidemark.commit.outcome.OutcomeHorizon;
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
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;

/**
 * Returns a checkpoint to an earlier timestamp, after the log has lost the entries in between. Rows and histories keep their earlier
 * versions. Indexes and aggregates are omitted, so the replica builds them again. So are stages, whose gateways have restarted. If the lost
 * entries have discarded data, one of the {@link RetainedCheckpoints} is used instead.
 */
public final class CheckpointRollback {
    private CheckpointRollback() {}

    /**
     * Replaces the checkpoint in {@code path}, which no replica may have open, by one at or before the end of {@code state}, or returns why
     * it lacks the data of {@code state}.
     *
     * @param isReplayable tells whether the log still has the entries after a timestamp
     */
    public static @Nullable String tryRollBack(Path path, ClusterState state, LongPredicate isReplayable)
            throws IOException {
        Manifest manifest = Manifest.getFile(path).read();
        long timestamp = state.lastTimestamp();
        if (manifest == null || manifest.timestamp() <= timestamp) {
            return null;
        }
        RetainedCheckpoints retained = new RetainedCheckpoints(path, manifest);
        if (!hasAllData(manifest, state)
                && findRetainedManifest(retained, state, isReplayable) instanceof Manifest earlier) {
            retained.restoreManifest(earlier);
            manifest = earlier;
        }
        if (manifest.timestamp() > timestamp && findObstacle(manifest, state) instanceof String obstacle) {
            return obstacle;
        }
        // They may hold lost entries, and the new runs may get the ids of theirs.
        retained.deleteAllCheckpoints();
        if (manifest.timestamp() > timestamp) {
            removeLaterVersions(path, manifest, state);
        }
        return null;
    }

    /** Returns the newest checkpoint that yields all data of {@code state}, or else the oldest that can be rolled back. */
    private static @Nullable Manifest findRetainedManifest(
            RetainedCheckpoints retained, ClusterState state, LongPredicate isReplayable) {
        Manifest fallback = null;
        for (Manifest manifest : retained.listCompleteManifests()) {
            boolean isAhead = manifest.timestamp() > state.lastTimestamp();
            if (isAhead ? hasAllData(manifest, state) : isReplayable.test(manifest.timestamp())) {
                return manifest;
            }
            if (isAhead && findObstacle(manifest, state) == null) {
                fallback = manifest;
            }
        }
        return fallback;
    }

    /** Unlike {@link #findObstacle}, this also requires the outcomes whose id has a later time than their commit. */
    private static boolean hasAllData(Manifest manifest, ClusterState state) {
        return findObstacle(manifest, state) == null
                && manifest.horizon().rowExpiryTimestamp() <= OutcomeHorizon.computeRowExpiry(state.expiryTimestamp());
    }

    private static @Nullable String findObstacle(Manifest manifest, ClusterState state) {
        if (manifest.horizon().since() > state.lastTimestamp()) {
            return "its history starts at timestamp " + manifest.horizon().since();
        }
        // A purge timestamp of 1 discards nothing: it announces a purge that consists of ordinary transactions.
        if (manifest.horizon().purgeTimestamp() > Math.max(1, state.purgeTimestamp())) {
            return "outcomes were purged afterwards";
        }
        // OutcomeHorizon.computeExpiryAfterOverride refuses the ids of the rows that are missing up to this bound.
        if (manifest.horizon().rowExpiryTimestamp() > state.expiryTimestamp()) {
            return "outcomes have expired that the log still retains";
        }
        for (TableDefinition table : state.catalog().tables().values()) {
            if (!manifest.catalog().tables().containsKey(table.id())
                    && !manifest.keyspaces().containsKey(table.id())) {
                return "table " + table.name() + " was dropped afterwards";
            }
        }
        return null;
    }

    private static void removeLaterVersions(Path path, Manifest manifest, ClusterState state) throws IOException {
        long timestamp = state.lastTimestamp();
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
                            manifest.horizon()
                                    .withHolds(state.getFeed().computeHolds())
                                    .withOverrideTerm(state.getOverrideTerm()),
                            keyspaces,
                            List.of(),
                            manifest.version(),
                            manifest.staleCommits().stream()
                                    .filter(commit -> commit.timestamp() <= timestamp)
                                    .toList(),
                            List.of()));
        }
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
                        run.sync(directory.getSpace(), () -> false);
                    }
                    layers.add(Manifest.LayerEntry.describeLayer(copy));
                }
            }
        }
        return new Manifest.KeyspaceEntry(
                keyspace.completeSince(),
                layers,
                keyspace.deletions().stream()
                        .filter(deletion -> deletion.timestamp() <= timestamp)
                        .toList());
    }
}
