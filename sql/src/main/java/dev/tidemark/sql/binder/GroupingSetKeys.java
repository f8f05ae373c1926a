package dev.tidemark.sql.binder;

import dev.tidemark.sql.expression.Expression;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.SequencedSet;
import java.util.TreeSet;

/**
 * Keeps apart the equal keys of grouping sets that name different outputs, as in {@code SELECT a, a ... GROUPING SETS ((1), (2))}. As in
 * PostgreSQL, any other copy of such a key stands for the one that is first in the select list, but in GROUPING for the first in GROUP BY.
 */
final class GroupingSetKeys {
    /** {@code outputIndex} is -1 unless {@code value} is an output that may equal another key. */
    record Key(Expression value, int outputIndex) {}

    /** The indexes of the outputs that equal keys name, in the order of GROUP BY. */
    private final Map<Expression, SequencedSet<Integer>> outputIndexesByKey = new HashMap<>();

    private final Map<Expression, Expression> firstOutputsByRepeatedKey = new HashMap<>();

    /** {@code original} is the same for all keys that are equal to the output at {@code outputIndex}. */
    void addKey(Expression original, int outputIndex) {
        outputIndexesByKey.computeIfAbsent(original, _ -> new LinkedHashSet<>()).add(outputIndex);
    }

    /** Returns {@code outputs} with a different expression for each key, and tells {@code grouping} which ones GROUPING names. */
    List<Expression> separateOutputs(List<Expression> outputs, Grouping grouping) {
        List<Expression> separated = new ArrayList<>(outputs);
        for (SequencedSet<Integer> indexes : outputIndexesByKey.values()) {
            TreeSet<Integer> sortedIndexes = new TreeSet<>(indexes);
            Expression first = outputs.get(sortedIndexes.removeFirst());
            int markerCount = 0;
            for (int index : sortedIndexes) {
                Expression key = GroupedPredicates.Marker.markRepeatedKey(outputs.get(index), ++markerCount);
                separated.set(index, key);
                firstOutputsByRepeatedKey.put(key, first);
            }
            grouping.setGroupingArgument(first, separated.get(indexes.getFirst()));
        }
        return separated;
    }

    /** Returns the expression that ORDER BY sorts by if it names {@code output}. */
    Expression resolveSortKey(Expression output) {
        return firstOutputsByRepeatedKey.getOrDefault(output, output);
    }
}
