package dev.tidemark.sql.function;

import java.util.ArrayList;
import java.util.List;
import java.util.function.BinaryOperator;
import org.jspecify.annotations.Nullable;

/** Combines any range of an array of values in logarithmic time. NULL is the neutral element. */
final class RangeAggregator {
    private final @Nullable Object[] values;
    private final BinaryOperator<Object> combiner;

    /** The results of the ranges that start at 0, by their length. They combine from left to right, as PostgreSQL does. */
    private final List<@Nullable Object> prefixes = new ArrayList<>();

    /** A segment tree, whose second half holds the values. It is built on first use. */
    private @Nullable Object @Nullable [] tree;

    RangeAggregator(@Nullable Object[] values, BinaryOperator<Object> combiner) {
        this.values = values;
        this.combiner = combiner;
        prefixes.add(null);
    }

    @Nullable
    Object combineRange(int startIndex, int endIndex) {
        if (startIndex == 0) {
            while (prefixes.size() <= endIndex) {
                prefixes.add(combineValues(prefixes.getLast(), values[prefixes.size() - 1]));
            }
            return prefixes.get(endIndex);
        }
        @Nullable Object[] nodes = tree != null ? tree : buildTree();
        Object left = null;
        Object right = null;
        for (int low = startIndex + values.length, high = endIndex + values.length; low < high; low /= 2, high /= 2) {
            left = low % 2 == 1 ? combineValues(left, nodes[low++]) : left;
            right = high % 2 == 1 ? combineValues(nodes[--high], right) : right;
        }
        return combineValues(left, right);
    }

    private @Nullable Object[] buildTree() {
        @Nullable Object[] nodes = new Object[2 * values.length];
        System.arraycopy(values, 0, nodes, values.length, values.length);
        for (int index = values.length - 1; index > 0; index--) {
            nodes[index] = combineValues(nodes[2 * index], nodes[2 * index + 1]);
        }
        tree = nodes;
        return nodes;
    }

    private @Nullable Object combineValues(@Nullable Object left, @Nullable Object right) {
        if (left == null || right == null) {
            return left == null ? right : left;
        }
        return combiner.apply(left, right);
    }
}
