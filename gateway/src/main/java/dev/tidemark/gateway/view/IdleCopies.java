package dev.tidemark.gateway.view;

import com.google.common.collect.Lists;
import dev.tidemark.core.Cancellation;
import dev.tidemark.core.Update;
import dev.tidemark.dataflow.source.KeyCondition;
import dev.tidemark.dataflow.source.ReadSpec;
import dev.tidemark.dataflow.source.UpdateCursor;
import dev.tidemark.gateway.cluster.HistoryHold;
import dev.tidemark.gateway.coordinator.Coordinator;
import dev.tidemark.gateway.read.ClusterSource;
import dev.tidemark.sql.catalog.Catalog;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;

/**
 * Watches the inputs of a gateway's stored copies that have stopped changing, in place of their maintainers. A check reads the changes of
 * each input table once, however many copies depend on it, and one transaction advances the progress of many copies.
 *
 * <p>The invariant is that a watched copy equals its definition at {@link Copy#verifiedTimestamp}. That timestamp advances only over a range
 * in which no input table has changed, and progress is set only to it. Whenever that is in doubt, the copy returns to its maintainer.
 */
final class IdleCopies {
    /** Keeps a transaction small. */
    private static final int MAX_BATCH_COPY_COUNT = 256;

    private final Coordinator coordinator;
    private final Cancellation cancellation;
    private final ProgressWriter writer;
    private final Queue<Copy> addedCopies = new ConcurrentLinkedQueue<>();
    private final List<Copy> copies = new ArrayList<>();
    private long lastCommitTimestamp;

    /** A stored copy that is handed over by its maintainer, which must not advance it until {@link #getResumption} completes. */
    static final class Copy {
        private final int id;
        private final long catalogVersion;
        private final Set<Integer> inputTableIds;
        private final HistoryHold hold;
        private final CompletableFuture<Boolean> resumption = new CompletableFuture<>();
        private long verifiedTimestamp;

        /** The timestamp of {@code hold} is the stored progress. The definition has the same rows at {@code verifiedTimestamp}. */
        Copy(int id, long catalogVersion, Set<Integer> inputTableIds, HistoryHold hold, long verifiedTimestamp) {
            this.id = id;
            this.catalogVersion = catalogVersion;
            this.inputTableIds = inputTableIds;
            this.hold = hold;
            this.verifiedTimestamp = verifiedTimestamp;
        }

        CompletableFuture<Boolean> getResumption() {
            return resumption;
        }

        /** Ends the watch. Any thread may call it. */
        void resumeMaintenance() {
            resumption.complete(true);
        }
    }

    private record TableRange(int tableId, long afterTimestamp) {}

    IdleCopies(Coordinator coordinator, Cancellation cancellation) {
        this.coordinator = coordinator;
        this.cancellation = cancellation;
        this.writer = new ProgressWriter(coordinator, cancellation);
    }

    /** Any thread may call it. */
    void addCopy(Copy copy) {
        addedCopies.add(copy);
    }

    /** Resumes the copies whose inputs have changed, and advances the others if their progress is {@code maxLagMicros} old. One thread calls it. */
    void checkInputs(long maxLagMicros) {
        for (Copy copy = addedCopies.poll(); copy != null; copy = addedCopies.poll()) {
            copies.add(copy);
        }
        copies.removeIf(copy -> copy.resumption.isDone());
        if (copies.isEmpty()) {
            return;
        }
        try {
            long timestamp = verifyCopies();
            if (timestamp - lastCommitTimestamp >= maxLagMicros) {
                lastCommitTimestamp = timestamp;
                Lists.partition(copies, MAX_BATCH_COPY_COUNT).forEach(batch -> advanceProgress(batch, timestamp));
            }
        } catch (RuntimeException | StackOverflowError e) {
            copies.forEach(Copy::resumeMaintenance);
            throw e;
        }
    }

    /** Keeps only the copies that are exact at the latest timestamp, and returns that. */
    private long verifyCopies() {
        long timestamp = coordinator.readLatestTimestamp(cancellation);
        Catalog catalog = coordinator.getCatalog();
        ClusterSource source = coordinator.openSource(cancellation).withCatalog(catalog);
        Map<TableRange, Boolean> changedRanges = new HashMap<>();
        for (Copy copy : copies) {
            if (copy.catalogVersion != catalog.version()
                    || timestamp < copy.verifiedTimestamp
                    || copy.inputTableIds.stream()
                            .anyMatch(tableId -> changedRanges.computeIfAbsent(
                                    new TableRange(tableId, copy.verifiedTimestamp),
                                    range -> hasChanges(source, range, timestamp)))) {
                copy.resumeMaintenance();
            } else {
                copy.verifiedTimestamp = timestamp;
            }
        }
        copies.removeIf(copy -> copy.resumption.isDone());
        return timestamp;
    }

    private static boolean hasChanges(ClusterSource source, TableRange range, long timestamp) {
        if (range.afterTimestamp() == timestamp) {
            return false;
        }
        try (UpdateCursor changes =
                source.readChanges(ReadSpec.of(range.tableId(), KeyCondition.ALL), range.afterTimestamp(), timestamp)) {
            List<Update> batch = changes.next();
            while (batch != null && batch.isEmpty()) {
                batch = changes.next();
            }
            return batch != null;
        }
    }

    private void advanceProgress(List<Copy> batch, long timestamp) {
        Map<Integer, Long> expectedByCopyId = new LinkedHashMap<>();
        batch.forEach(copy -> expectedByCopyId.put(copy.id, copy.hold.getTimestamp()));
        writer.compareAndSetAll(expectedByCopyId, timestamp);
        batch.forEach(copy -> copy.hold.moveTo(timestamp));
    }
}
