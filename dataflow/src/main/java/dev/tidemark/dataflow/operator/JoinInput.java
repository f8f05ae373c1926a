package dev.tidemark.dataflow.operator;

import dev.tidemark.core.Bytes;
import dev.tidemark.core.KeyCodec;
import dev.tidemark.core.Row;
import dev.tidemark.dataflow.source.Cursors;
import dev.tidemark.dataflow.source.UpdateCursor;
import dev.tidemark.sql.physical.PhysicalPlan;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** A compiled {@link PhysicalPlan.JoinSide}. {@code correlatedNode} is that of {@link PhysicalPlan.Join#correlatedRight}. */
record JoinInput(
        Node node,
        List<Integer> keyPositions,
        boolean indexed,
        boolean resumable,
        boolean streaming,
        @Nullable Node correlatedNode) {

    /**
     * Returns, at {@code timestamp}, at least the rows that can match {@code probes}, which are rows of the join input
     * with {@code probeKeys}. It keeps no state after the cursor is closed.
     */
    UpdateCursor lookUpRows(List<Row> probes, JoinKeys probeKeys, long timestamp, Execution execution) {
        if (keyPositions.isEmpty()) {
            return evaluate(null, timestamp, execution);
        }
        List<Row> keys = extractKeys(probes, probeKeys);
        return keys.isEmpty() ? Cursors.EMPTY : evaluate(keys, timestamp, execution);
    }

    /** Returns the load key of each of {@code probes}. */
    List<Row> extractKeys(List<Row> probes, JoinKeys probeKeys) {
        return probes.stream()
                .map(probe -> probeKeys.extractValues(probe, keyPositions))
                .toList();
    }

    UpdateCursor evaluate(@Nullable List<Row> keys, long timestamp, Execution execution) {
        return execution.evaluateOnce(node, keys, timestamp);
    }

    /** Returns the load keys of {@code probes} that {@code knownKeys} lacks, and adds them to it. */
    List<Row> collectNewKeys(List<Row> probes, JoinKeys probeKeys, Set<Bytes> knownKeys) {
        List<Row> keys = new ArrayList<>();
        for (Row probe : probes) {
            Row key = probeKeys.extractValues(probe, keyPositions);
            if (knownKeys.add(KeyCodec.encodeRow(key))) {
                keys.add(key);
            }
        }
        return keys;
    }
}
