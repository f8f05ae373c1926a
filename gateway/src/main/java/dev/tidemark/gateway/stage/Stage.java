package dev.tidemark.gateway.stage;

import com.google.common.base.Verify;
import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ContiguousSet;
import com.google.common.collect.Iterables;
import com.google.common.collect.LinkedHashMultimap;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.Lists;
import com.google.common.collect.SetMultimap;
import com.google.common.primitives.Longs;
import dev.tidemark.commit.change.ChunkBuffers;
import dev.tidemark.commit.change.EncodedChanges;
import dev.tidemark.commit.change.ReadSet;
import dev.tidemark.commit.change.TableUpdate;
import dev.tidemark.commit.change.WriteExpansion;
import dev.tidemark.commit.disk.ChangeSize;
import dev.tidemark.commit.format.ChunkData;
import dev.tidemark.commit.format.ChunkReference;
import dev.tidemark.commit.format.ControlRecord;
import dev.tidemark.commit.format.KeyBounds;
import dev.tidemark.commit.format.RowRange;
import dev.tidemark.commit.format.Topology;
import dev.tidemark.commit.protocol.CommitRequest;
import dev.tidemark.commit.protocol.RangeCount;
import dev.tidemark.commit.protocol.SequencerRequest;
import dev.tidemark.commit.protocol.SequencerResponse;
import dev.tidemark.commit.protocol.WorkerProtocol;
import dev.tidemark.core.Bytes;
import dev.tidemark.core.Cancellation;
import dev.tidemark.core.Row;
import dev.tidemark.core.SqlError;
import dev.tidemark.core.SqlException;
import dev.tidemark.core.SqlState;
import dev.tidemark.core.Update;
import dev.tidemark.core.memory.MemoryContext;
import dev.tidemark.dataflow.source.Cursors;
import dev.tidemark.dataflow.source.ReadSpec;
import dev.tidemark.dataflow.source.UpdateCursor;
import dev.tidemark.gateway.cluster.ClusterClient;
import dev.tidemark.gateway.cluster.SequencerClient;
import dev.tidemark.gateway.read.ClusterSource;
import dev.tidemark.sql.catalog.Catalog;
import dev.tidemark.sql.catalog.TableDefinition;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Streams the updates of one large transaction into the log, invisible until it commits. Each method takes its updates before it
 * waits, and a chunk stays queued until the log has it, so an exception loses nothing. Not thread-safe.
 */
public final class Stage {

    /** The chunks in flight suffice for this rate at the log's latency, within the next two bounds. */
    private static final long TARGET_BYTES_PER_SECOND = 500_000_000;

    private static final int MIN_WINDOW_CHUNK_COUNT = 6;
    private static final int MAX_WINDOW_CHUNK_COUNT = 32;

    /** Once the keys staged since a validation exceed the stage's updates divided by this, the next one checks the whole stage. */
    private static final int UNVALIDATED_SHARE_DIVISOR = 4;

    /** Up to this size, a preparation would delay the stage by more than its commit delays the workers. */
    private static final int MAX_UNPREPARED_CHUNK_COUNT = 4;

    /** A stage that has been prepared is large, so a further round trip is cheap. It leaves only a chunk divided by this to its commit. */
    private static final int UNPREPARED_REST_DIVISOR = 8;

    /** References are sent once they stand for this many chunks. */
    private static final int REFERENCED_CHUNKS_PER_REQUEST = 4;

    /** The log does not limit the rate of references, so the stage waits for the workers after this many chunks for each partition. */
    private static final int REFERENCED_CHUNKS_PER_WAIT = 8;

    /** A throttled stage makes up for this much delay, because the chunks of all partitions fill at about the same time. */
    private static final long MAX_THROTTLE_CREDIT_NANOS = TimeUnit.MILLISECONDS.toNanos(50);

    /** With many partitions and tables, the chunks are sent before they are full. */
    private static final int MAX_BUFFERED_BYTES = 16 << 20;

    /** The throttle counts this many times the bytes of a write that workers evaluate. Their scans outrun any client, and load every replica. */
    private static final int EVALUATED_BYTE_WEIGHT = 3;

    /** Tables are validated concurrently while that takes at most this many requests. */
    private static final int MAX_OPEN_VALIDATION_COUNT = 128;

    private static final int UNVALIDATED_KEY_BYTES = 64;
    private static final int RESERVATION_STEP_BYTES = 1 << 16;

    private final StageClient stages;
    private final ClusterClient cluster;
    private final MemoryContext memory;
    private final SequencerClient sequencer;
    private final Supplier<Cancellation> cancellation;
    private final long id;
    private final int partitionCount;
    private final int chunkBytes;
    private final ChunkBuffers buffers;
    /** The chunks that have left {@link #buffers}, with one element for each request that is not sent yet. */
    private final Queue<List<ChunkData>> unsentChunks = new ArrayDeque<>();

    private final Queue<PendingChunk> pendingChunks = new ArrayDeque<>();
    private final ReadSet newKeys;
    private final ChangedKeyCollector changedKeys = new ChangedKeyCollector();
    private final Map<Integer, TableDefinition> newKeyTables = new TreeMap<>();
    private final SetMultimap<Integer, Integer> newKeyPartitionsByTableId = LinkedHashMultimap.create();
    /** The keys that have gained a row since {@link #validatedTimestamp}, unless that is 0. */
    private final ListMultimap<TablePartition, Bytes> unvalidatedKeys = ArrayListMultimap.create();

    /** The rest of those keys. */
    private final SpilledKeys spilledKeys = new SpilledKeys();

    private final List<ChunkReference> unsentReferences = new ArrayList<>();
    private final Set<Integer> unverifiedPartitions = new TreeSet<>();
    private @Nullable StagePreparation lastProgressCheck;
    private ChangeSize size = ChangeSize.ZERO;
    private long uncheckedReferencedBytes;
    private volatile int chunkCount;
    private long chunkTimestamp;
    private long validatedTimestamp;
    private long unpreparedBytes;
    private long nextSendNanos;
    private boolean inSecondPart;
    private boolean isPrepared;
    private int byteWeight = 1;
    private long peakBufferedBytes;
    private long pendingBytes;
    private long minLatencyNanos = Long.MAX_VALUE;
    private long unvalidatedBytes;
    private long updateCount;

    private record TablePartition(int tableId, int partition) {}

    private record PendingChunk(
            SequencerRequest.AppendChunk request,
            CompletableFuture<SequencerResponse> call,
            long sizeBytes,
            long sendNanos) {}

    /** {@code id} is that of an open stage without chunks. */
    public Stage(StageClient stages, long id, Supplier<Cancellation> cancellation, MemoryContext parentMemory) {
        this.id = id;
        this.stages = stages;
        cluster = stages.cluster();
        memory = parentMemory.createChild();
        newKeys = new ReadSet(parentMemory);
        sequencer = cluster.sequencer();
        this.cancellation = cancellation;
        nextSendNanos = cluster.platform().getNanos();
        partitionCount = cluster.snapshots().getSnapshot().topology().getPartitionCount();
        chunkBytes = stages.limits().chunkBytes();
        buffers = new ChunkBuffers(partitionCount, chunkBytes);
    }

    public long getId() {
        return id;
    }

    /** Returns how many chunks have been sent. Any thread may call this method. */
    public int getChunkCount() {
        return chunkCount;
    }

    public void add(TableUpdate update, Catalog catalog) {
        if (update.isNewKey()) {
            newKeys.addKey(newKeyTables.computeIfAbsent(update.tableId(), catalog::getTable), update.key());
            newKeyPartitionsByTableId.put(update.tableId(), Topology.getPartition(update.key(), partitionCount));
        }
        updateCount++;
        if (validatedTimestamp != 0 && update.diff() > 0) {
            addUnvalidatedKey(update);
        }
        changedKeys.addUpdate(update, catalog);
        ChunkData chunk = buffers.add(update);
        if (chunk != null) {
            unsentChunks.add(List.of(chunk));
        }
        sendChunks();
        limitMemory();
    }

    /**
     * Adds the result of a worker. The next validation checks the whole stage, because its keys are not known.
     *
     * @param scan the read whose rows the worker has evaluated
     */
    public void addChanges(EncodedChanges changes, ReadSpec scan, Catalog catalog) {
        changes.keyBounds()
                .keySet()
                .forEach(tableId -> changedKeys.addEvaluatedChanges(tableId, changes, scan, catalog));
        byteWeight = EVALUATED_BYTE_WEIGHT;
        changes.newKeyBounds()
                .forEach((tableId, bounds) ->
                        newKeys.addKeyRange(newKeyTables.computeIfAbsent(tableId, catalog::getTable), bounds));
        changes.chunks().stream()
                .filter(chunk -> changes.newKeyBounds().containsKey(chunk.tableId()))
                .forEach(chunk -> newKeyPartitionsByTableId.put(chunk.tableId(), chunk.partition()));
        requireFullValidation();
        updateCount += changes.rowCount();
        buffers.addChanges(changes, chunk -> unsentChunks.add(List.of(chunk)));
        if (changes.reference() != null) {
            addReference(changes.reference());
        }
        sendChunks();
        limitMemory();
    }

    /**
     * Makes this stage, which is empty, delete the rows of {@code range}, and waits until the workers are ready to commit that.
     *
     * @param firstRows some of those rows, from which it estimates their size
     * @return their number at {@code timestamp}, or null if the workers should not delete them as a range, which leaves the stage empty
     */
    public @Nullable Long tryDeleteRange(
            ClusterSource source, int tableId, RowRange range, long timestamp, List<Row> firstRows) {
        Verify.verify(chunkCount == 0 && buffers.getKeyBounds().isEmpty(), "stage %s has updates before its range", id);
        List<RangeCount> counts = source.countRange(tableId, range, timestamp);
        if (counts == null) {
            return null;
        }
        long[] rowCounts = new long[partitionCount];
        KeyBounds primaryKeys = null;
        for (RangeCount count : counts) {
            rowCounts[count.partition()] += count.rowCount();
            primaryKeys = count.primaryKeys() == null ? primaryKeys : KeyBounds.unite(primaryKeys, count.primaryKeys());
        }
        Verify.verify(primaryKeys != null, "the workers count no rows in a range from which they have returned some");
        long rowCount = Arrays.stream(rowCounts).sum();
        changedKeys.addUnknownKeys(tableId);
        buffers.addChanges(
                new EncodedChanges(List.of(), null, Map.of(tableId, primaryKeys), Map.of(), rowCount, List.of()),
                _ -> {});
        size = new ChangeSize(0, rowCount * firstRows.getFirst().getEncoded().length, rowCount);
        startRequest(
                List.of(),
                List.of(),
                new ControlRecord.RangeStaged(id, tableId, range, timestamp, primaryKeys, Longs.asList(rowCounts)),
                0);
        awaitChunks(0);
        awaitRangePreparation(source);
        return rowCount;
    }

    /** The first replica of a partition may be ready long before the others, because each worker prepares its partitions in turn. */
    private void awaitRangePreparation(ClusterSource source) {
        long startNanos = cluster.platform().getNanos();
        if (startPreparation(true).awaitMajorities(cancellation.get())) {
            return;
        }
        awaitFirstReplicas(source, ContiguousSet.closedOpen(0, partitionCount));
        long durationSeconds = TimeUnit.NANOSECONDS.toSeconds(cluster.platform().getNanos() - startNanos);
        for (long count = 0; count < 2 * durationSeconds; count++) {
            if (startPreparation(true).awaitMajorities(cancellation.get())) {
                return;
            }
        }
    }

    private void awaitFirstReplicas(ClusterSource source, Set<Integer> partitions) {
        source.startStageCheck(
                        WorkerProtocol.PREPARE_STAGE,
                        partitions,
                        partition -> new WorkerProtocol.PrepareStage(id, chunkTimestamp, partition, true))
                .drain(_ -> {});
    }

    private void addReference(ChunkReference reference) {
        unsentReferences.add(reference);
        size = size.addReference(reference);
        unverifiedPartitions.add(reference.partition());
        if (sumReferencedBytes(unsentReferences) >= (long) REFERENCED_CHUNKS_PER_REQUEST * chunkBytes) {
            sendReferences();
        }
        uncheckedReferencedBytes += reference.rows().byteCount();
        if (uncheckedReferencedBytes >= (long) REFERENCED_CHUNKS_PER_WAIT * chunkBytes * partitionCount) {
            uncheckedReferencedBytes = 0;
            awaitChunks(0);
            if (lastProgressCheck != null) {
                lastProgressCheck.awaitWorkers(cancellation.get());
            }
            lastProgressCheck = startPreparation(false);
        }
    }

    /**
     * Appends all references, and waits until a replica of each of their partitions has derived the chunks. It must be called while the
     * history at their timestamp is held.
     *
     * @throws SqlException XX001 if any replica reports a wrong checksum. The stage must then not commit.
     */
    public void verifyReferences(ClusterSource source) {
        if (unverifiedPartitions.isEmpty()) {
            return;
        }
        sendReferences();
        flushChunks(0);
        // All replicas derive their last chunks at the same time.
        StagePreparation preparation = startPreparation(true);
        awaitFirstReplicas(source, unverifiedPartitions);
        unverifiedPartitions.clear();
        markPrepared();
        if (!preparation.awaitWorkers(cancellation.get())) {
            // Its timeout has counted from before the first replica was ready.
            startPreparation(true).awaitWorkers(cancellation.get());
        }
    }

    private void markPrepared() {
        unpreparedBytes = 0;
        isPrepared = true;
    }

    private StagePreparation startPreparation(boolean includesPartialBatches) {
        return StagePreparation.sendRequest(
                stages.workers(), new WorkerProtocol.PrepareStage(id, chunkTimestamp, null, includesPartialBatches));
    }

    private void sendReferences() {
        if (unsentReferences.isEmpty()) {
            return;
        }
        // Only the replicas of its partition spend time on a reference, so the permitted rate grows with the number of
        // workers.
        Topology topology = cluster.snapshots().getSnapshot().topology();
        waitForThrottle(sumReferencedBytes(unsentReferences)
                * topology.replicas().getFirst().size()
                / Math.max(1, topology.listNodes(Topology.Role.WORKER).size()));
        startRequest(List.of(), List.copyOf(unsentReferences), null, 0);
        unsentReferences.clear();
        awaitChunks(computeWindowBytes());
    }

    private static long sumReferencedBytes(List<ChunkReference> references) {
        return references.stream()
                .mapToLong(reference -> reference.rows().byteCount())
                .sum();
    }

    private void limitMemory() {
        if (buffers.getBufferedBytes() > MAX_BUFFERED_BYTES) {
            flushChunks(0);
        }
        // The arrays of the buffers grow by doubling, and keep their size.
        peakBufferedBytes = Math.max(peakBufferedBytes, buffers.getBufferedBytes());
        long changeBytes = 3 * peakBufferedBytes
                + pendingBytes
                + unvalidatedBytes
                + changedKeys.getHeapBytes()
                - memory.getUsedBytes();
        if (Math.abs(changeBytes) >= RESERVATION_STEP_BYTES) {
            long freedBytes = changeBytes > 0 && memory.isUnderPressure() ? changedKeys.discardLargeHashes() : 0;
            memory.reserveBytes(changeBytes - freedBytes);
        }
    }

    /** Returns reads that cover every key that the stage inserts. */
    public ReadSet getNewKeyReads() {
        return newKeys;
    }

    /** Returns the 23505 error that committing right after {@code timestamp} would cause, if any. */
    @Nullable
    public SqlError validateChanges(ClusterSource source, long timestamp) {
        if (newKeyTables.isEmpty()) {
            return null;
        }
        flushChunks(0);
        for (List<TableDefinition> tables :
                Iterables.partition(newKeyTables.values(), Math.max(1, MAX_OPEN_VALIDATION_COUNT / partitionCount))) {
            if (findDuplicate(source, tables, timestamp) instanceof SqlError error) {
                return error;
            }
        }
        validatedTimestamp = timestamp;
        clearUnvalidatedKeys();
        return restoreSpilledKeys() ? validateChanges(source, timestamp) : null;
    }

    /** Returns whether another validation must follow. */
    private boolean restoreSpilledKeys() {
        try {
            while (spilledKeys.getKeyCount() > 0 && hasRoomForUnvalidatedKey()) {
                spilledKeys.pollKeys(this::retainUnvalidatedKey);
            }
            return !unvalidatedKeys.isEmpty();
        } catch (SqlException _) {
            requireFullValidation();
            return true;
        }
    }

    /** Frees the temporary file, if there is one. */
    public void releaseResources() {
        requireFullValidation();
    }

    /** Validates {@code tables} concurrently, and returns the error of the first that has one. */
    private @Nullable SqlError findDuplicate(ClusterSource source, List<TableDefinition> tables, long timestamp) {
        List<UpdateCursor> validations = new ArrayList<>();
        try {
            tables.forEach(table -> validations.add(startValidation(source, table.id(), timestamp)));
            for (int index = 0; index < tables.size(); index++) {
                Iterator<Update> duplicates = Cursors.iterateUpdates(validations.get(index));
                if (duplicates.hasNext()) {
                    return WriteExpansion.createUniqueViolation(
                            tables.get(index), duplicates.next().row());
                }
            }
            return null;
        } finally {
            validations.forEach(UpdateCursor::close);
        }
    }

    /** It skips the partitions in which neither the table nor its staged rows have changed since the last validation. */
    private UpdateCursor startValidation(ClusterSource source, int tableId, long timestamp) {
        Set<Integer> partitions = new TreeSet<>(newKeyPartitionsByTableId.get(tableId));
        if (validatedTimestamp != 0 && source.isKnownUnchanged(tableId, validatedTimestamp, timestamp)) {
            partitions.removeIf(partition -> !unvalidatedKeys.containsKey(new TablePartition(tableId, partition)));
        }
        return partitions.isEmpty()
                ? Cursors.EMPTY
                : source.startStageCheck(
                        WorkerProtocol.VALIDATE_STAGE,
                        partitions,
                        partition -> new WorkerProtocol.ValidateStage(
                                id,
                                partition,
                                validatedTimestamp,
                                timestamp,
                                chunkTimestamp,
                                tableId,
                                List.copyOf(unvalidatedKeys.get(new TablePartition(tableId, partition)))));
    }

    /**
     * Flushes, and waits until the workers have sorted the chunks, so that the commit does not stall their frontiers.
     *
     * @param isRetry whether the stage has had a mismatch. It then leaves more unsorted, because a wait could outlast its reservation.
     */
    public void prepareCommit(boolean isRetry) {
        boolean leavesLittle = isPrepared && !isRetry;
        int maxRestBytes = chunkBytes / UNPREPARED_REST_DIVISOR;
        flushChunks(leavesLittle ? maxRestBytes : chunkBytes / 2);
        if (unpreparedBytes > (leavesLittle ? maxRestBytes : (long) MAX_UNPREPARED_CHUNK_COUNT * chunkBytes)) {
            markPrepared();
            startPreparation(true).awaitWorkers(cancellation.get());
        }
    }

    /** Makes all further updates those of a second transaction, which commits at the timestamp after the first. */
    public void beginSecondPart() {
        if (!inSecondPart) {
            flushChunks(0);
            inSecondPart = true;
        }
    }

    public CommitRequest.StageCommit createCommit(boolean hasTwoTransactions) {
        if (hasTwoTransactions) {
            beginSecondPart();
        }
        flushChunks(chunkBytes / 2);
        return new CommitRequest.StageCommit(
                id, chunkCount, buffers.getKeyBounds(), buffers.copyChunks(), changedKeys.listChangedKeys());
    }

    private void clearUnvalidatedKeys() {
        unvalidatedKeys.clear();
        unvalidatedBytes = 0;
    }

    private void addUnvalidatedKey(TableUpdate update) {
        if (hasRoomForUnvalidatedKey()) {
            retainUnvalidatedKey(update.key(), update.tableId());
            return;
        }
        try {
            spilledKeys.addKey(update.tableId(), update.key());
            if (unvalidatedKeys.size() + spilledKeys.getKeyCount() > updateCount / UNVALIDATED_SHARE_DIVISOR) {
                requireFullValidation();
            }
        } catch (SqlException _) {
            // The stage must take the update even if the temporary file fails.
            requireFullValidation();
        }
    }

    private boolean hasRoomForUnvalidatedKey() {
        return unvalidatedKeys.size() < stages.limits().getMaxValidatedKeyCount()
                && unvalidatedBytes < 2L * MAX_BUFFERED_BYTES;
    }

    private void retainUnvalidatedKey(Bytes key, int tableId) {
        unvalidatedKeys.put(new TablePartition(tableId, Topology.getPartition(key, partitionCount)), key);
        unvalidatedBytes += UNVALIDATED_KEY_BYTES + key.getLength();
    }

    private void requireFullValidation() {
        clearUnvalidatedKeys();
        validatedTimestamp = 0;
        spilledKeys.close();
    }

    /** Waits until the updates are in the log, apart from up to {@code maxBufferedBytes}. Those travel in the commit request, which saves a round. */
    private void flushChunks(int maxBufferedBytes) {
        if (buffers.getBufferedBytes() > maxBufferedBytes) {
            List<ChunkData> chunks = buffers.copyChunks();
            int chunksPerRequest = (int) Math.max(1, (long) chunkBytes * chunks.size() / buffers.getBufferedBytes());
            buffers.clear();
            unsentChunks.addAll(Lists.partition(chunks, chunksPerRequest));
        }
        sendChunks();
        awaitChunks(0);
    }

    private void sendChunks() {
        while (!unsentChunks.isEmpty()) {
            long byteCount = unsentChunks.element().stream()
                    .mapToLong(chunk -> chunk.updates().getLength())
                    .sum();
            waitForThrottle(byteCount);
            startRequest(unsentChunks.element(), List.of(), null, byteCount);
            unsentChunks.remove();
            awaitChunks(computeWindowBytes());
        }
    }

    private void startRequest(
            List<ChunkData> chunks,
            List<ChunkReference> references,
            ControlRecord.@Nullable RangeStaged range,
            long byteCount) {
        size = size.addChunks(chunks);
        SequencerRequest.AppendChunk request =
                new SequencerRequest.AppendChunk(id, chunkCount, chunks, references, inSecondPart, size, range);
        pendingChunks.add(new PendingChunk(
                request,
                sequencer.startCall(request),
                byteCount,
                cluster.platform().getNanos()));
        chunkCount = request.sequence() + 1;
        unpreparedBytes += byteCount;
        pendingBytes += byteCount;
    }

    private long computeWindowBytes() {
        long latencyBytes = minLatencyNanos == Long.MAX_VALUE || memory.isUnderPressure()
                ? 0
                : TARGET_BYTES_PER_SECOND / 1000 * minLatencyNanos / TimeUnit.MILLISECONDS.toNanos(1);
        return Math.clamp(
                latencyBytes, (long) MIN_WINDOW_CHUNK_COUNT * chunkBytes, (long) MAX_WINDOW_CHUNK_COUNT * chunkBytes);
    }

    /** Waits until the earlier chunks have taken their time, and then accounts for {@code byteCount} further bytes. */
    private void waitForThrottle(long byteCount) {
        long nowNanos = cluster.platform().getNanos();
        if (nextSendNanos - nowNanos > 0) {
            cluster.platform().sleep(nextSendNanos - nowNanos, cancellation.get());
        }
        nextSendNanos = Math.max(nextSendNanos, nowNanos - MAX_THROTTLE_CREDIT_NANOS)
                + stages.throttle().getSendNanos(byteWeight * byteCount, nowNanos);
    }

    /** A refusal for lack of disk space may be old, so the chunk is then sent once more. */
    private SequencerResponse.Done finishChunk(PendingChunk chunk) {
        try {
            return sequencer.finishCall(chunk.call(), chunk.request(), cancellation.get());
        } catch (SqlException e) {
            if (e.getState() != SqlState.DISK_FULL) {
                throw e;
            }
            return sequencer.sendRequest(chunk.request(), cancellation.get());
        }
    }

    /** A window that is not 0 has room for one chunk of any size. */
    private void awaitChunks(long windowBytes) {
        while (windowBytes == 0 ? !pendingChunks.isEmpty() : pendingBytes > windowBytes && pendingChunks.size() > 1) {
            PendingChunk chunk = pendingChunks.element();
            chunkTimestamp = Math.max(chunkTimestamp, finishChunk(chunk).timestamp());
            pendingBytes -= pendingChunks.remove().sizeBytes();
            minLatencyNanos = Math.min(minLatencyNanos, cluster.platform().getNanos() - chunk.sendNanos());
        }
    }
}
