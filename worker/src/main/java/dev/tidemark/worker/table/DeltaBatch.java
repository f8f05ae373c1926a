package dev.tidemark.worker.table;

import dev.tidemark.core.Bytes;
import dev.tidemark.worker.store.DeltaBuffer;
import dev.tidemark.worker.store.DeltaRuns;
import dev.tidemark.worker.store.DeltaSorter;
import dev.tidemark.worker.store.Run;
import dev.tidemark.worker.store.RunDirectory;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * The deltas that some updates of a table cause, as one run for each target keyspace.
 *
 * @param level how many merges the updates have been through
 * @param runs by the id of their {@link DeltaTarget}; the holder of the batch owns them. A derived keyspace that
 *     has none catches up after the commit.
 */
public record DeltaBatch(int level, Map<Integer, Run> runs) {
    private static final int MERGE_WIDTH = 8;

    // A derived keyspace that needs more than this for each byte of the chunks is left out, because the apply thread
    // waits for sorting when that falls behind, and at the commit.
    private static final int MAX_DELTA_BYTES_PER_BYTE = 8;
    private static final int MAX_NANOS_PER_BYTE = 150;

    /** Smaller chunks get the budget of this size. */
    private static final int MIN_BUDGETED_BYTES = 512 << 10;

    /** The deltas of narrow rows take up to this many times the size of their chunks while they are sorted. */
    private static final int MAX_BUFFER_FACTOR = 4;

    /** Sorts the deltas that the updates in {@code chunks} cause in {@code targets}, which belong to {@code table}, into new runs. */
    public static DeltaBatch write(
            RunDirectory directory, StoredTable table, List<DeltaTarget> targets, List<Bytes> chunks) {
        Map<Integer, Run> runs = new HashMap<>();
        int chunkBytes = chunks.stream().mapToInt(Bytes::getLength).sum();
        long budgetedBytes = Math.max(chunkBytes, MIN_BUDGETED_BYTES);
        DeltaBuffer buffer = new DeltaBuffer(chunkBytes);
        for (DeltaTarget target : targets) {
            List<Bytes> updates = target instanceof SecondaryIndex index
                            && runs.get(table.getId()) instanceof Run rows
                            && UpdatePairs.areFrequent(chunks, rows)
                    ? List.of(UpdatePairs.selectUpdates(table, rows, index))
                    : chunks;
            DeltaSorter deltas = new DeltaSorter(
                    directory, target.getKeyspace().getOptions(), buffer, MAX_BUFFER_FACTOR * budgetedBytes);
            DerivationBudget budget =
                    new DerivationBudget(MAX_DELTA_BYTES_PER_BYTE * budgetedBytes, MAX_NANOS_PER_BYTE * budgetedBytes);
            if (tryWriteDeltas(target, new ChunkCursor(table, updates), deltas, budget)) {
                runs.put(target.getId(), deltas.finishSingleRun());
            } else {
                deltas.discardRuns();
            }
        }
        return new DeltaBatch(0, runs);
    }

    private static boolean tryWriteDeltas(
            DeltaTarget target, ChunkCursor updates, DeltaSorter deltas, DerivationBudget budget) {
        try {
            return target.tryWriteDeltas(updates, deltas, budget);
        } catch (RuntimeException | StackOverflowError e) {
            DerivationFailures.throwIfStorageFailure(e);
            // The catch-up can wait for the memory of a computed value, unlike the commit, and reports other failures.
            return false;
        }
    }

    /** Returns batches of one level that should be merged, or none. This keeps the number of batches logarithmic. */
    public static List<DeltaBatch> selectMergeInputs(List<DeltaBatch> batches) {
        return batches.stream().collect(Collectors.groupingBy(DeltaBatch::level)).values().stream()
                .filter(group -> group.size() >= MERGE_WIDTH)
                .findFirst()
                .orElse(List.of());
    }

    /** Writes the sum of {@code inputs} for those of {@code targets} that all of them cover. */
    public static DeltaBatch merge(RunDirectory directory, List<DeltaTarget> targets, List<DeltaBatch> inputs) {
        Map<Integer, Run> runs = new HashMap<>();
        for (DeltaTarget target : targets) {
            List<Run> inputRuns = collectRuns(inputs, target.getId());
            if (inputRuns != null) {
                runs.put(
                        target.getId(),
                        DeltaRuns.merge(directory, target.getKeyspace().getOptions(), inputRuns));
            }
        }
        return new DeltaBatch(inputs.getFirst().level() + 1, runs);
    }

    /** Returns the run of each batch for {@code targetId}, or null if one lacks it. */
    public static @Nullable List<Run> collectRuns(List<DeltaBatch> batches, int targetId) {
        List<Run> result = new ArrayList<>(batches.size());
        for (DeltaBatch batch : batches) {
            Run run = batch.runs().get(targetId);
            if (run == null) {
                return null;
            }
            result.add(run);
        }
        return result;
    }

    public long getByteCount() {
        return runs.values().stream().mapToLong(Run::getByteCount).sum();
    }

    public void releaseRuns(RunDirectory directory) {
        directory.releaseRuns(runs.values());
    }
}
