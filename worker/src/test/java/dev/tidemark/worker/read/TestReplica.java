package dev.tidemark.worker.read;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import dev.tidemark.commit.change.EncodedChanges;
import dev.tidemark.commit.cluster.ClusterState;
import dev.tidemark.commit.format.ControlRecord;
import dev.tidemark.commit.format.KeyBounds;
import dev.tidemark.commit.format.RowRange;
import dev.tidemark.commit.outcome.OutcomeHorizon;
import dev.tidemark.commit.protocol.RangeCount;
import dev.tidemark.commit.protocol.WorkerProtocol;
import dev.tidemark.core.Bytes;
import dev.tidemark.core.Conditions;
import dev.tidemark.core.memory.MemoryPool;
import dev.tidemark.dataflow.source.ReadSpec;
import dev.tidemark.sql.catalog.TableDefinition;
import dev.tidemark.worker.DamageReportCheck;
import dev.tidemark.worker.TestLog;
import dev.tidemark.worker.TestSchema;
import dev.tidemark.worker.TestVolume;
import dev.tidemark.worker.partition.BackgroundPools;
import dev.tidemark.worker.partition.CheckpointRollback;
import dev.tidemark.worker.partition.PartitionReplica;
import dev.tidemark.worker.store.Horizon;
import dev.tidemark.worker.store.Keyspace;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The only partition of a cluster, in a temporary directory, driven by the test thread. */
class TestReplica implements ReplicaLookup, AutoCloseable {
    private final MemoryPool statementMemory = new MemoryPool(256 << 20);
    private final Path directory = Files.createTempDirectory("tidemark-replica");
    private final TestVolume volume = new TestVolume(directory);
    private final BackgroundPools pools = new BackgroundPools(2, 64 << 20, statementMemory, volume);
    private CompletableFuture<Void> deletionPassGate = CompletableFuture.completedFuture(null);
    private PartitionReplica replica = PartitionReplica.open(0, directory, pools);

    /** A test gets the layers of a large stage by sorting a small one, unless it sets {@link BackgroundPools#setRetainsSortedChunks}. */
    TestReplica() throws IOException {
        pools.setRetainsSortedChunks(false);
    }

    /** Raises the budget of derived keyspaces from its minimum, so that an index defers no transaction of the tests. */
    void useAllMemory() {
        pools.setReplicaCount(1);
    }

    TestVolume getVolume() {
        return volume;
    }

    BackgroundPools getPools() {
        return pools;
    }

    MemoryPool getStatementMemory() {
        return statementMemory;
    }

    PartitionReplica getReplica() {
        return replica;
    }

    /** Discards all that is newer than the last checkpoint, as a crash does. */
    void restart() throws IOException {
        boolean isPaused = !deletionPassGate.isDone();
        setDeletionPassesPaused(false);
        replica.close();
        setDeletionPassesPaused(isPaused);
        replica = PartitionReplica.open(0, directory, pools);
    }

    /** While paused, the indexes get no tombstones for the range deletions that commit. */
    void setDeletionPassesPaused(boolean isPaused) {
        deletionPassGate.complete(null);
        if (isPaused) {
            deletionPassGate = new CompletableFuture<>();
            pools.getDeletionPool().execute(deletionPassGate::join);
        }
    }

    /** Returns the sum of the pages of a count of the items in {@code range}. */
    RangeCount countRange(RowRange range, long timestamp) {
        RangeCount sum = new RangeCount(0, 0, null);
        List<WorkerProtocol.PartitionCursor> cursors = List.of(new WorkerProtocol.PartitionCursor(0, Bytes.EMPTY));
        while (!cursors.isEmpty()) {
            var request = new WorkerProtocol.CountRange(TestSchema.ITEMS_ID, range, timestamp, cursors.getFirst());
            WorkerProtocol.Rows page = ReplicaAccess.read(
                    this, 0, timestamp, timestamp, current -> RangeCounter.countPage(current, request, 50));
            RangeCount count = RangeCount.fromPage(page);
            if (count.rowCount() == RangeCount.DECLINED) {
                return count;
            }
            sum = new RangeCount(
                    0,
                    sum.rowCount() + count.rowCount(),
                    count.primaryKeys() == null
                            ? sum.primaryKeys()
                            : KeyBounds.unite(sum.primaryKeys(), count.primaryKeys()));
            cursors = page.unfinished();
        }
        return sum;
    }

    /** Writes a checkpoint, and returns the result of {@link CheckpointRollback#tryRollBack} on it. */
    @Nullable
    String tryRollBack(ClusterState state) throws IOException {
        return tryRollBack(state, 0);
    }

    /** As {@link #tryRollBack(ClusterState)}, with a log that is truncated up to {@code truncationTimestamp}. */
    @Nullable
    String tryRollBack(ClusterState state, long truncationTimestamp) throws IOException {
        replica.writeCheckpoint();
        replica.close();
        String obstacle =
                CheckpointRollback.tryRollBack(directory, state, timestamp -> timestamp >= truncationTimestamp);
        replica = PartitionReplica.open(0, directory, pools);
        return obstacle;
    }

    /** Applies {@code log} and {@code horizon}, runs the merges that are then due, and deletes their inputs. */
    void applyAndMerge(TestLog log, Horizon horizon) throws IOException {
        log.appendEntry(new ControlRecord.RetentionAdvanced(
                horizon.since(),
                horizon.purgeTimestamp(),
                horizon.rowExpiryTimestamp() + OutcomeHorizon.MAX_ID_LEAD_MICROS,
                0));
        log.applyTo(replica);
        log.truncate(log.getLastTimestamp());
        // A queued build needs a horizon that only the replica's own merges respect.
        Conditions.waitUntil(() -> !replica.getDirectory().hasOwningTasks());
        replica.writeCheckpoint();
        for (Keyspace keyspace : replica.getKeyspaces()) {
            Stream.generate(() -> keyspace.planCompaction(horizon))
                    .takeWhile(Objects::nonNull)
                    .forEach(Keyspace.Compaction::run);
        }
        replica.writeCheckpoint();
        replica.getDirectory().deleteUnpinnedRuns();
    }

    /** Reads the shortest possible page. */
    WorkerProtocol.Rows readPage(
            ReadSpec spec, Bytes token, @Nullable Long afterTimestamp, long timestamp, boolean withTimestamps) {
        var cursors = List.of(new WorkerProtocol.PartitionCursor(0, token));
        return readPage(new WorkerProtocol.ReadRequest(spec, cursors, afterTimestamp, timestamp, withTimestamps, 0));
    }

    /** Returns the changes of a DELETE of the rows of {@code spec}, page by page. */
    List<EncodedChanges> scanDeletion(TableDefinition table, ReadSpec spec, long timestamp) {
        List<EncodedChanges> pages = new ArrayList<>();
        List<WorkerProtocol.PartitionCursor> cursors = List.of(new WorkerProtocol.PartitionCursor(0, Bytes.EMPTY));
        while (!cursors.isEmpty()) {
            WorkerProtocol.Rows page =
                    readPage(TestSchema.createDeleteRequest(table, spec, cursors.getFirst(), timestamp));
            assertThat(page.updates()).isEmpty();
            pages.add(page.changes());
            cursors = page.unfinished();
        }
        return pages;
    }

    private WorkerProtocol.Rows readPage(WorkerProtocol.ReadRequest request) {
        var execution = new ReadExecution(this, request);
        execution.runTimeSlice(-1);
        return execution.buildResponse();
    }

    @Override
    public PartitionReplica findServingReplica(int partition) {
        return replica;
    }

    @Override
    public int getPartitionCount() {
        return 1;
    }

    @Override
    public void close() throws IOException {
        setDeletionPassesPaused(false);
        replica.close();
        pools.close();
        MoreFiles.deleteRecursively(directory, RecursiveDeleteOption.ALLOW_INSECURE);
        // jqwik runs no Jupiter extensions.
        DamageReportCheck.assertNoReports();
    }
}
