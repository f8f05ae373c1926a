package dev.tidemark.worker.partition;

import dev.tidemark.commit.control.StaleCommit;
import dev.tidemark.sql.catalog.Catalog;
import dev.tidemark.worker.store.Coverage;
import dev.tidemark.worker.store.DiskSpace;
import dev.tidemark.worker.store.Horizon;
import dev.tidemark.worker.store.Keyspace;
import dev.tidemark.worker.store.Layer;
import dev.tidemark.worker.store.Memtable;
import dev.tidemark.worker.store.RangeDeletion;
import dev.tidemark.worker.store.Run;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;

/**
 * Decides when a replica writes a checkpoint, captures its state on the apply thread and writes it in the background.
 * There is no write-ahead log: after a restart the replica replays the commit log from its last checkpoint.
 *
 * <p>A checkpoint flushes the memtables, and then syncs all new runs, which takes as long as the merges before it have written. Memtables
 * that fill meanwhile get an <em>early flush</em>, so the apply thread does not wait for the disk. Only one flush runs at a time.
 */
final class Checkpointer {
    /** The mean interval. Each is drawn at random around it, so that replicas do not write at the same moment. */
    private static final long INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(10);
    /** The interval while space is low, or a checkpoint would free much of it or allow staged commits to be merged. */
    private static final long SHORT_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(1);

    /** Under foreground load the random interval is only divided by this, or a large commit would make all replicas write at once. */
    private static final int LOADED_INTERVAL_DIVISOR = 2;

    private static final long MAX_GARBAGE_BYTES = 32 << 20;
    /** Staged commits that start a checkpoint at once, and that make the apply thread wait for the previous flush. */
    private static final int MAX_UNMERGED_STAGES = 32;

    private static final int MAX_UNFLUSHED_STAGES = 256;

    /** The early flushes during one checkpoint after which its write-back is no longer paced. */
    private static final int OVERDUE_EARLY_FLUSH_COUNT = 2;

    /** Bounds the log that a restart replays, and the garbage that waits for a checkpoint, on a disk that is too slow for the load. */
    private static final int MAX_EARLY_FLUSH_COUNT = 6;

    /** Measuring the memtables visits every keyspace, so it is repeated only after this many bytes of log, and after a share of their limit. */
    private static final long MEASUREMENT_INTERVAL_BYTES = 64 << 10;

    private static final int MEASUREMENTS_PER_LIMIT = 64;

    private final ReplicaTasks tasks;
    private final TableSet tables;
    private final OpenStages stages;
    private final RetainedCheckpoints retainedCheckpoints;
    private volatile Manifest durableManifest;
    private CompletableFuture<Manifest> lastCheckpoint;
    private CompletableFuture<?> lastFlush = CompletableFuture.completedFuture(null);
    private int earlyFlushCount;
    private long lastStartNanos = System.nanoTime();
    private long intervalNanos;
    private long unmeasuredBytes;
    private int committedStageCount;

    private record SealedKeyspace(
            Keyspace keyspace,
            Horizon horizon,
            long completeSince,
            List<RangeDeletion> deletions,
            List<Layer> layers) {}

    Checkpointer(
            ReplicaTasks tasks,
            TableSet tables,
            OpenStages stages,
            Manifest manifest,
            RetainedCheckpoints retainedCheckpoints) {
        this.tasks = tasks;
        this.tables = tables;
        this.stages = stages;
        this.retainedCheckpoints = retainedCheckpoints;
        this.durableManifest = manifest;
        this.lastCheckpoint = CompletableFuture.completedFuture(manifest);
    }

    /** Returns the last complete checkpoint. Any thread may call it. */
    Manifest getDurableManifest() {
        return durableManifest;
    }

    long getMemtableBytes() {
        return tables.getMemtableBytes();
    }

    void recordAppliedBytes(long byteCount) {
        unmeasuredBytes += byteCount;
    }

    /** Records that a staged commit or a catch-up sealed a memtable to add a layer. */
    void recordCommittedStage() {
        committedStageCount++;
    }

    void expireInterval() {
        intervalNanos = 0;
    }

    /** Starts a checkpoint if one is due. It blocks only if the memtables fill faster than the disk accepts them. */
    void startIfDue(long timestamp, Horizon horizon) {
        boolean needsFlush = isOverMemoryLimit() || committedStageCount >= MAX_UNMERGED_STAGES;
        if (needsFlush) {
            tasks.pools().expediteFlushes();
        }
        if (committedStageCount >= MAX_UNFLUSHED_STAGES) {
            waitUntilFlushMayStart();
        }
        if (!lastFlush.isDone()) {
            return;
        }
        if (!lastCheckpoint.isDone()) {
            if (needsFlush && mayFlushEarly()) {
                startEarlyFlush(horizon);
            }
            return;
        }
        long garbageBytes = tasks.directory().getGarbageBytes();
        boolean hasNewStaleCommit =
                tables.getStaleCommitCount() > durableManifest.staleCommits().size();
        boolean isUseful = committedStageCount > 0 || garbageBytes > MAX_GARBAGE_BYTES;
        boolean isUrgent = (isUseful && !tasks.pools().mayPaceCheckpoints())
                || hasNewStaleCommit
                || tasks.pools().getDiskSpace().getPressure() != DiskSpace.Pressure.NONE;
        long dueNanos = isUrgent ? SHORT_INTERVAL_NANOS : intervalNanos / (isUseful ? LOADED_INTERVAL_DIVISOR : 1);
        boolean hasChanged = timestamp > durableManifest.timestamp() || garbageBytes > 0 || hasNewStaleCommit;
        boolean isTimerDue = System.nanoTime() - lastStartNanos >= dueNanos;
        if (hasChanged && (isTimerDue || needsFlush)) {
            start(timestamp, horizon);
        }
    }

    /** Writes a checkpoint at {@code timestamp} and waits until it is durable, or the replica has failed. */
    void writeNow(long timestamp, Horizon horizon) {
        awaitLastCheckpoint();
        start(timestamp, horizon);
        awaitLastCheckpoint();
    }

    private boolean isOverMemoryLimit() {
        long limitBytes = tasks.pools().getMemtableLimitBytes();
        if (unmeasuredBytes < Math.max(MEASUREMENT_INTERVAL_BYTES, limitBytes / MEASUREMENTS_PER_LIMIT)) {
            return false;
        }
        unmeasuredBytes = 0;
        if (!(lastFlush.isDone() && lastCheckpoint.isDone()) && getMemtableBytes() > 2 * limitBytes) {
            waitUntilFlushMayStart();
        }
        return getMemtableBytes() > limitBytes;
    }

    /** On a disk that is low on space, only a checkpoint makes room for further runs. */
    private boolean mayFlushEarly() {
        return earlyFlushCount < MAX_EARLY_FLUSH_COUNT
                && tasks.pools().getDiskSpace().getPressure() == DiskSpace.Pressure.NONE;
    }

    private void waitUntilFlushMayStart() {
        if (mayFlushEarly()) {
            tasks.pools().awaitCheckpoint(lastFlush);
        } else {
            awaitLastCheckpoint();
        }
    }

    private void awaitLastCheckpoint() {
        tasks.pools().awaitCheckpoint(CompletableFuture.allOf(lastFlush, lastCheckpoint));
    }

    private void startEarlyFlush(Horizon horizon) {
        if (++earlyFlushCount == OVERDUE_EARLY_FLUSH_COUNT) {
            tasks.pools().markCheckpointOverdue(lastCheckpoint);
        }
        expireInterval();
        startFlush(horizon);
    }

    /** Seals all memtables, and returns the entries of the keyspaces as they are now, which complete when those are flushed. */
    private CompletableFuture<Map<Integer, Manifest.KeyspaceEntry>> startFlush(Horizon horizon) {
        committedStageCount = 0;
        Map<Integer, SealedKeyspace> keyspaces = new HashMap<>();
        // The rows precede their indexes, so they are still readable before each deletion that an index lists as
        // unfinished.
        tables.collectCheckpointedKeyspaces()
                .forEach((id, keyspace) -> keyspaces.put(id, sealKeyspace(keyspace, tables.getHorizon(id, horizon))));
        CompletableFuture<Map<Integer, Manifest.KeyspaceEntry>> entries = tasks.submitTask(
                tasks.pools().flushes,
                () -> tasks.callThrottled(tasks.pools()::areFlushesUrgent, () -> flushKeyspaces(keyspaces)));
        lastFlush = entries;
        return entries;
    }

    private void start(long timestamp, Horizon horizon) {
        lastStartNanos = System.nanoTime();
        intervalNanos = INTERVAL_NANOS / 2 + ThreadLocalRandom.current().nextLong(INTERVAL_NANOS);
        earlyFlushCount = 0;
        // Draining comes first: a run that is released afterwards may still be listed by this checkpoint.
        List<Run> garbage = tasks.directory().drainGarbage();
        Catalog catalog = tables.getCatalog();
        List<StaleCommit> staleCommits = tables.listStaleCommits();
        int version = tables.getManifestVersion();
        CompletableFuture<Map<Integer, Manifest.KeyspaceEntry>> flush = startFlush(horizon);
        List<Manifest.RangeEntry> ranges = stages.listRanges();
        List<CompletableFuture<Manifest.StageEntry>> stageEntries = stages.captureAll();
        // No pin spans the two tasks: only a later checkpoint can delete the runs that this one lists.
        lastCheckpoint = flush.thenCompose(keyspaceEntries ->
                tasks.submitTask(tasks.pools().getCheckpointPool(), () -> {
                    Manifest manifest = new Manifest(
                            durableManifest.partition(),
                            timestamp,
                            catalog,
                            horizon,
                            keyspaceEntries,
                            awaitStages(stageEntries),
                            version,
                            staleCommits,
                            ranges);
                    publishManifest(manifest);
                    tasks.directory().scheduleDeletion(garbage);
                    return manifest;
                }));
    }

    /** The lock keeps background tasks from adding their layer in between. */
    private static SealedKeyspace sealKeyspace(Keyspace keyspace, Horizon horizon) {
        synchronized (keyspace) {
            return new SealedKeyspace(
                    keyspace,
                    horizon,
                    keyspace.getCoverage().getCompleteSince(),
                    keyspace.getDeletions().listAll(),
                    keyspace.sealMemtable());
        }
    }

    private static List<Manifest.StageEntry> awaitStages(List<CompletableFuture<Manifest.StageEntry>> entries) {
        try {
            return entries.stream().map(CompletableFuture::join).toList();
        } catch (CompletionException e) {
            throw e.getCause() instanceof CancellationException cancellation ? cancellation : e;
        }
    }

    private static Map<Integer, Manifest.KeyspaceEntry> flushKeyspaces(Map<Integer, SealedKeyspace> keyspaces) {
        Map<Integer, Manifest.KeyspaceEntry> entries = new HashMap<>();
        keyspaces.forEach((id, captured) -> {
            List<Manifest.LayerEntry> layers = new ArrayList<>();
            for (Layer layer : captured.layers()) {
                Layer stored = layer instanceof Memtable memtable
                        ? captured.keyspace().flushMemtable(memtable, captured.horizon())
                        : layer;
                if (stored.getEntryCount() > 0) {
                    layers.add(Manifest.LayerEntry.describeLayer(stored));
                }
            }
            if (captured.completeSince() != Coverage.NONE) {
                entries.put(id, new Manifest.KeyspaceEntry(captured.completeSince(), layers, captured.deletions()));
            }
        });
        return entries;
    }

    private void publishManifest(Manifest manifest) throws IOException {
        DiskSpace space = tasks.directory().getSpace();
        for (long runId : manifest.collectRunIds()) {
            Objects.requireNonNull(tasks.directory().findRun(runId)).sync(space, tasks.pools()::mayPaceWriteBack);
        }
        retainedCheckpoints.replaceManifest(manifest, space);
        durableManifest = manifest;
    }
}
