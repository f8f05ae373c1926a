package dev.tidemark.worker.replication;

import dev.tidemark.core.FileSync;
import dev.tidemark.log.LogFeed;
import java.io.IOException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CancellationException;
import java.util.concurrent.TimeUnit;

/** The replicas in a worker directory that does not name its log. None of them may be open. */
public record UnidentifiedReplicas(ReplicaContext context) {
    private static final long PROBE_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(10);

    /** What the log says about the newest checkpoint. A checkpoint ends at the same microsecond as an entry of its own log. */
    public enum Origin {
        /** The log continues the checkpoint or has lost its entries by an override, or there is no checkpoint. */
        THIS_LOG,
        /** The log is complete, and no entry ends at the checkpoint. */
        OTHER_LOG,
        /** The log is truncated and does not continue the checkpoint, so the replicas are unusable whichever log wrote them. */
        UNKNOWN,
        /** No log replica has answered in time. */
        NO_ANSWER
    }

    /** Blocks until the log has answered, or for a few seconds. */
    public Origin probeOrigin() throws IOException {
        long timestamp = ReplicaSupervisor.readNewestTimestamp(context.directory());
        try {
            if (timestamp == 0 || !isTruncatedAfter(timestamp)) {
                return Origin.THIS_LOG;
            }
            return isTruncatedAfter(0) ? Origin.UNKNOWN : Origin.OTHER_LOG;
        } catch (CancellationException _) {
            return Origin.NO_ANSWER;
        }
    }

    /** Moves the replicas and their topology to a new subdirectory, and returns it. */
    public Path moveToSubdirectory() throws IOException {
        Path target = Files.createTempDirectory(context.directory(), "unidentified-");
        for (Path path : listPaths("{partition-*,topology}")) {
            Directories.replaceDirectory(path, target.resolve(path.getFileName()));
        }
        FileSync.syncPath(context.directory());
        return target;
    }

    private boolean isTruncatedAfter(long timestamp) {
        long startNanos = System.nanoTime();
        LogReplay replay = new LogReplay(context.feed(), context.applier(), context.follower());
        return replay.findRefusal(timestamp, 0, () -> System.nanoTime() - startNanos > PROBE_TIMEOUT_NANOS)
                instanceof LogFeed.Batch.Truncated;
    }

    private List<Path> listPaths(String glob) throws IOException {
        List<Path> paths = new ArrayList<>();
        try (DirectoryStream<Path> entries = Files.newDirectoryStream(context.directory(), glob)) {
            entries.forEach(paths::add);
        }
        return paths;
    }
}
