package dev.tidemark.dataflow.operator;

import dev.tidemark.core.Bytes;
import dev.tidemark.core.KeyCodec;
import dev.tidemark.core.Row;
import dev.tidemark.dataflow.source.Cursors;
import dev.tidemark.dataflow.source.UpdateCursor;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * One input of a join, compiled for loading by some of the join's keys.
 *
 * @param keyPositions the positions among the join's keys of the node's key columns; empty if it can only load all rows
 * @param indexed whether a look-up costs only what it returns, so that look-ups can replace state
 * @param resumable whether the input's changes can be computed without loading it
 * @param streaming whether loading all rows yields the first without computing the others
 * @param correlatedNode the same input, for loading at least the rows that can match some rows of the other input
 */
record JoinInput(
        Node node,
        List<Integer> keyPositions,
        boolean indexed,
        boolean resumable,
        boolean streaming,
        @Nullable Node correlatedNode) {
    JoinInput withCorrelatedNode(Node newNode) {
        return new JoinInput(node, keyPositions, indexed, resumable, streaming, newNode);
    }

    /**
     * Returns, at {@code timestamp}, at least the rows that can match {@code probes}, which are rows of the join input
     * with {@code probeKeys}. It keeps no state after the cursor is closed.
     */
    UpdateCursor lookUpRows(List<Row> probes, JoinKeys probeKeys, long timestamp, Execution execution) {
        if (keyPositions.isEmpty()) {
            return evaluate(null, timestamp, execution);
        }
        List<Row> keys = probes.stream()
                .map(probe -> probeKeys.extractValues(probe, keyPositions))
                .toList();
        return keys.isEmpty() ? Cursors.EMPTY : evaluate(keys, timestamp, execution);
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
