package dev.tidemark.worker.read;

import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import dev.tidemark.commit.protocol.WorkerProtocol;
import dev.tidemark.core.Bytes;
import dev.tidemark.dataflow.source.ReadSpec;
import dev.tidemark.worker.partition.BackgroundPools;
import dev.tidemark.worker.partition.PartitionReplica;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The only partition of a cluster, in a temporary directory, driven by the test thread. */
class TestReplica implements ReplicaLookup, AutoCloseable {
    private final BackgroundPools pools = new BackgroundPools(2, 64 << 20);
    private final Path directory = Files.createTempDirectory("tidemark-replica");
    private PartitionReplica replica = PartitionReplica.open(0, directory, pools);

    TestReplica() throws IOException {}

    PartitionReplica getReplica() {
        return replica;
    }

    /** Discards all that is newer than the last checkpoint, as a crash does. */
    void restart() throws IOException {
        replica.close();
        replica = PartitionReplica.open(0, directory, pools);
    }

    /** Reads the shortest possible page. */
    WorkerProtocol.Rows readPage(
            ReadSpec spec, Bytes token, @Nullable Long afterTimestamp, long timestamp, boolean withTimestamps) {
        var cursors = List.of(new WorkerProtocol.PartitionCursor(0, token));
        var execution = new ReadExecution(
                this, new WorkerProtocol.ReadRequest(spec, cursors, afterTimestamp, timestamp, withTimestamps, 0));
        execution.runTimeSlice(-1);
        return execution.finish();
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
        replica.close();
        pools.close();
        MoreFiles.deleteRecursively(directory, RecursiveDeleteOption.ALLOW_INSECURE);
    }
}
