package dev.tidemark.commit.sequencer;

import dev.tidemark.core.Bytes;
import dev.tidemark.core.Row;
import dev.tidemark.core.WorkBudget;
import dev.tidemark.dataflow.source.KeyCondition;
import dev.tidemark.dataflow.source.ReadSpec;
import dev.tidemark.dataflow.source.RowSelector;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * The rows of one table that a reservation covers: at least those that its reads select. The cost of testing a row has a bound
 * that does not depend on the reads.
 *
 * @param reads empty if the whole table is covered
 */
record ReservedReads(List<Read> reads) {
    /** With more reads, those by equality lose their filters and are merged. If more remain, the whole table is covered. */
    private static final int MAX_READ_COUNT = 32;

    private static final int STEPS_PER_FILTER = 256;
    private static final int MAX_STEPS_PER_ROW = 4 * STEPS_PER_FILTER;

    private record Read(KeyCondition condition, RowSelector selector) {}

    /** Compiles {@code specs}, which are not empty and read one table. */
    static ReservedReads compileReads(List<ReadSpec> specs) {
        List<ReadSpec> merged = specs.size() <= MAX_READ_COUNT ? specs : mergeEqualityReads(specs);
        return new ReservedReads(
                merged.size() <= MAX_READ_COUNT
                        ? merged.stream().map(ReservedReads::compileRead).toList()
                        : List.of());
    }

    boolean coversWholeTable() {
        return reads.isEmpty();
    }

    /** Returns whether a read selects {@code row}, or cannot reject it cheaply and without a failure. */
    boolean coversRow(Row row) {
        WorkBudget budget = new WorkBudget(Math.min(STEPS_PER_FILTER * reads.size(), MAX_STEPS_PER_ROW));
        try {
            for (Read read : reads) {
                if (read.condition().matches(row)
                        && budget.run(() -> read.selector().matchesFilter(row))) {
                    return true;
                }
            }
            return coversWholeTable();
        } catch (RuntimeException | StackOverflowError _) {
            // The holder's gateway evaluates the same filter, and reports its failure.
            return true;
        }
    }

    private static Read compileRead(ReadSpec spec) {
        try {
            return new Read(spec.condition(), new WorkBudget(STEPS_PER_FILTER).run(() -> RowSelector.compile(spec)));
        } catch (RuntimeException | StackOverflowError _) {
            return new Read(spec.condition(), RowSelector.compile(spec.condition(), null));
        }
    }

    private static List<ReadSpec> mergeEqualityReads(List<ReadSpec> specs) {
        List<ReadSpec> merged = new ArrayList<>();
        Map<List<Integer>, Set<Bytes>> keysByColumns = new HashMap<>();
        for (ReadSpec spec : specs) {
            if (spec.condition() instanceof KeyCondition.Equal equal) {
                keysByColumns
                        .computeIfAbsent(equal.columns(), _ -> new HashSet<>())
                        .addAll(equal.keys());
            } else {
                merged.add(spec);
            }
        }
        int tableId = specs.getFirst().tableId();
        keysByColumns.forEach(
                (columns, keys) -> merged.add(ReadSpec.of(tableId, new KeyCondition.Equal(columns, keys))));
        return merged;
    }
}
