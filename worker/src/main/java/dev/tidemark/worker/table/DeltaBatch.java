package dev.tidemark.worker.table;

import dev.tidemark.core.Bytes;
import dev.tidemark.worker.store.DeltaBuffer;
import dev.tidemark.worker.store.DeltaRuns;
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
 * @param runs by the id of their {@link DeltaTarget}; the holder of the batch owns them
 */
public record DeltaBatch(int level, Map<Integer, Run> runs) {
    private static final int MERGE_WIDTH = 8;

    /** Sorts the deltas that the updates in {@code chunks} cause in {@code targets}, which belong to {@code table}, into new runs. */
    public static DeltaBatch write(
            RunDirectory directory, StoredTable table, List<DeltaTarget> targets, List<Bytes> chunks) {
        Map<Integer, Run> runs = new HashMap<>();
        DeltaBuffer deltas =
                new DeltaBuffer(chunks.stream().mapToInt(Bytes::getLength).sum());
        for (DeltaTarget target : targets) {
            deltas.clear();
            target.writeDeltas(new ChunkCursor(table, chunks), deltas);
            runs.put(
                    target.getId(),
                    DeltaRuns.writeBuffer(directory, target.getKeyspace().getOptions(), deltas));
        }
        return new DeltaBatch(0, runs);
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

    /** Returns the run of each batch for {@code targetId}, or null if one was written before that target existed. */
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
