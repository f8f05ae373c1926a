package dev.tidemark.worker.replication;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import com.github.benmanes.caffeine.cache.RemovalCause;
import com.google.common.io.MoreFiles;
import com.google.common.util.concurrent.RateLimiter;
import dev.tidemark.core.Bytes;
import dev.tidemark.core.ClusterVersion;
import dev.tidemark.core.FailStop;
import dev.tidemark.transport.Empty;
import dev.tidemark.transport.Transport;
import dev.tidemark.worker.partition.Manifest;
import dev.tidemark.worker.partition.PartitionReplica;
import dev.tidemark.worker.read.ReplicaLookup;
import dev.tidemark.worker.store.CorruptDataException;
import dev.tidemark.worker.store.Run;
import dev.tidemark.worker.store.RunDirectory;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.ThreadLocalRandom;
import org.jspecify.annotations.Nullable;

/**
 * Sends checkpoints to other workers at a bounded rate. A lease is a directory of hard links, so the replica goes on
 * merging and deleting its runs during a transfer.
 */
public final class CheckpointServer implements AutoCloseable {
    private static final int PART_BYTES = 1 << 20;
    /** For all transfers of this worker together; it leaves most of a disk and a network to the statements. */
    private static final double MAX_BYTES_PER_SECOND = 128 << 20;

    private static final int MAX_LEASE_COUNT = 16;
    private static final Duration LEASE_TIMEOUT = Duration.ofSeconds(30);

    private final Path directory;
    private final ReplicaLookup replicas;
    private final RateLimiter rateLimiter = RateLimiter.create(MAX_BYTES_PER_SECOND);
    /** Each lease has one request in flight, which bounds the queue. */
    private final ExecutorService executor = Executors.newSingleThreadExecutor(
            Thread.ofPlatform().name("worker-checkpoint-sender").daemon().factory());

    private final Cache<CheckpointProtocol.Lease, Path> leases = Caffeine.newBuilder()
            .expireAfterAccess(LEASE_TIMEOUT)
            .executor(Runnable::run)
            .removalListener(CheckpointServer::deleteLease)
            .build();

    /** Registers the handlers. {@code directory} holds the leases, and is emptied. */
    public CheckpointServer(Path directory, ReplicaLookup replicas, Transport transport) throws IOException {
        this.directory = directory;
        this.replicas = replicas;
        Directories.deleteRecursively(directory);
        Files.createDirectories(directory);
        transport.register(CheckpointProtocol.OPEN, request -> submitHandler(() -> openLease(request)));
        transport.register(CheckpointProtocol.READ, request -> submitHandler(() -> readRun(request)));
        transport.register(CheckpointProtocol.VERIFY, request -> submitHandler(() -> verifyRun(request)));
        transport.register(
                CheckpointProtocol.CLOSE,
                lease -> submitHandler(() -> {
                    leases.invalidate(lease);
                    return Empty.INSTANCE;
                }));
    }

    /** Deletes the leases whose receivers have stopped reading. */
    public void expireLeases() {
        leases.cleanUp();
    }

    @Override
    public void close() {
        executor.close();
        leases.invalidateAll();
    }

    private CheckpointProtocol.OpenResponse openLease(CheckpointProtocol.OpenRequest request) throws IOException {
        PartitionReplica replica = replicas.findServingReplica(request.partition());
        try (RunDirectory.Pin pin =
                replica == null ? null : replica.getDirectory().tryPin()) {
            if (replica == null || pin == null) {
                return new CheckpointProtocol.Refused("the partition is not being served");
            }
            Manifest manifest = replica.getDurableManifest();
            if (manifest.timestamp() <= request.afterTimestamp()) {
                return new CheckpointProtocol.Refused("its checkpoint has timestamp " + manifest.timestamp());
            }
            if (leases.estimatedSize() >= MAX_LEASE_COUNT) {
                return new CheckpointProtocol.Refused(MAX_LEASE_COUNT + " transfers are in progress");
            }
            var lease = new CheckpointProtocol.Lease(ThreadLocalRandom.current().nextLong(Long.MAX_VALUE));
            Path links = Files.createDirectory(directory.resolve(Long.toString(lease.id())));
            leases.put(lease, links);
            long byteCount = 0;
            for (long runId : manifest.collectRunIds()) {
                Path file = RunDirectory.getFile(replica.getDirectory().getPath(), runId);
                if (Files.notExists(file)) {
                    leases.invalidate(lease);
                    replica.getFailure().complete(file + " is missing");
                    return new CheckpointProtocol.Refused("its checkpoint is damaged");
                }
                Files.createLink(RunDirectory.getFile(links, runId), file);
                byteCount += Files.size(file);
            }
            Map<String, Manifest> retained = manifest.catalog().hasReached(ClusterVersion.V0_6)
                    ? replica.getRetainedCheckpoints().linkLaggingCheckpoints(manifest, links)
                    : Map.of();
            long linkedBytes = 0;
            for (Path link : MoreFiles.listFiles(links)) {
                linkedBytes += Files.size(link);
            }
            return new CheckpointProtocol.Offered(lease, manifest, byteCount, retained, linkedBytes - byteCount);
        }
    }

    private CheckpointProtocol.RunPart readRun(CheckpointProtocol.ReadRun request) throws IOException {
        Path links = leases.getIfPresent(request.lease());
        if (links == null) {
            throw new IOException("checkpoint lease " + request.lease().id() + " has expired");
        }
        try (RandomAccessFile file = new RandomAccessFile(
                RunDirectory.getFile(links, request.runId()).toFile(), "r")) {
            byte[] data = new byte[Math.clamp(file.length() - request.offset(), 0, PART_BYTES)];
            rateLimiter.acquire(Math.max(1, data.length));
            file.seek(request.offset());
            file.readFully(data);
            return new CheckpointProtocol.RunPart(Bytes.wrap(data), file.length());
        }
    }

    private Empty verifyRun(CheckpointProtocol.VerifyRun request) {
        PartitionReplica replica = replicas.findServingReplica(request.partition());
        try (RunDirectory.Pin pin =
                replica == null ? null : replica.getDirectory().tryPin()) {
            if (replica != null
                    && pin != null
                    && replica.getDurableManifest().collectRunIds().contains(request.runId())) {
                try {
                    Run.verifyFile(RunDirectory.getFile(replica.getDirectory().getPath(), request.runId()));
                } catch (CorruptDataException e) {
                    replica.getFailure().complete(e.getMessage());
                }
            }
        }
        return Empty.INSTANCE;
    }

    private <T> CompletableFuture<T> submitHandler(Callable<T> handler) {
        return CompletableFuture.supplyAsync(
                () -> {
                    try {
                        return handler.call();
                    } catch (Exception e) {
                        throw new CompletionException(e);
                    }
                },
                executor);
    }

    private static void deleteLease(
            CheckpointProtocol.@Nullable Lease lease, @Nullable Path links, RemovalCause cause) {
        try {
            Directories.deleteRecursively(Objects.requireNonNull(links));
        } catch (IOException e) {
            FailStop.halt("deleting checkpoint lease " + lease + " (" + cause + ") failed", e);
        }
    }
}
