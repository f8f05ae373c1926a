package dev.tidemark.gateway.read;

import com.google.common.collect.Iterators;
import dev.tidemark.commit.change.RowLocalWrite;
import dev.tidemark.core.Bytes;
import dev.tidemark.core.KeyCodec;
import dev.tidemark.core.Row;
import dev.tidemark.dataflow.source.Cursors;
import dev.tidemark.dataflow.source.KeyCondition;
import dev.tidemark.dataflow.source.ReadSpec;
import dev.tidemark.dataflow.source.UpdateCursor;
import dev.tidemark.sql.catalog.TableDefinition;
import dev.tidemark.sql.expression.ComparisonOperator;
import dev.tidemark.sql.expression.Expression;
import dev.tidemark.sql.expression.Expressions;
import dev.tidemark.sql.plan.Accumulation;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.Iterator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * A read of so many keys of an index that no request should carry them all, because each page of each partition would decode them.
 *
 * @param spec selects the same rows as the original, with a filter that no longer repeats the list
 */
record LongKeyList(ReadSpec spec, KeyCondition.Equal condition) {
    private static final int MAX_KEYS_PER_READ = 8192;

    /** Returns null unless {@code spec} has more than twice {@link #MAX_KEYS_PER_READ} keys, and its result is the union of those of any parts of them. */
    static @Nullable LongKeyList find(ReadSpec spec, TableDefinition table) {
        if (!(spec.condition() instanceof KeyCondition.Equal condition)
                || condition.keys().size() <= 2 * MAX_KEYS_PER_READ
                // A request has only the primary keys of its partitions, and each part of another list would scan the
                // table.
                || condition.columns().equals(table.primaryKey())
                || !table.hasCompleteKey(condition.columns())) {
            return null;
        }
        ListRemover remover = new ListRemover(condition);
        ReadSpec.Reduction reduction = spec.reduction();
        if (reduction instanceof ReadSpec.Accumulate(Accumulation sums, var stored, var summary) && stored == null) {
            reduction = new ReadSpec.Accumulate(
                    new Accumulation(
                            remover.removeOptionalLists(sums.filter()),
                            sums.keys(),
                            sums.sums(),
                            sums.extremeKeyCount()),
                    null,
                    summary);
        } else if (reduction != null && !(reduction instanceof ReadSpec.Columns)) {
            return null;
        }
        return new LongKeyList(
                new ReadSpec(spec.tableId(), condition, remover.removeOptionalLists(spec.filter()), reduction),
                condition);
    }

    /** Returns reads of up to {@link #MAX_KEYS_PER_READ} keys each, which it creates on demand. */
    Iterator<ReadSpec> divideRead() {
        return Iterators.transform(
                Iterators.partition(condition.keys().iterator(), MAX_KEYS_PER_READ),
                keys -> spec.withCondition(new KeyCondition.Equal(condition.columns(), new LinkedHashSet<>(keys))));
    }

    /** Returns the equivalent of {@code write}, for the rows of {@link #spec}, whose first filter does not repeat the list. */
    RowLocalWrite simplifyWrite(RowLocalWrite write) {
        List<RowLocalWrite.Step> steps = new ArrayList<>(write.steps());
        // After a projection, the columns are no longer those of the table.
        if (!steps.isEmpty() && steps.getFirst().isFilter()) {
            steps.set(
                    0,
                    new RowLocalWrite.Step(
                            new ListRemover(condition)
                                    .removeLists(steps.getFirst().expression()),
                            true));
        }
        return new RowLocalWrite(steps, write.target(), write.minReferencedBytes());
    }

    /** Returns the results of {@link #divideRead} in turn, which {@code opener} reads. */
    UpdateCursor readParts(Function<ReadSpec, UpdateCursor> opener) {
        Iterator<ReadSpec> parts = divideRead();
        return Cursors.flatten(() -> parts.hasNext() ? opener.apply(parts.next()) : null, () -> {});
    }

    /** Replaces the tests of membership that every row with one of the keys passes. */
    private static final class ListRemover {
        private final KeyCondition.Equal condition;
        private final Map<Row, Boolean> coveringLists = new IdentityHashMap<>();

        ListRemover(KeyCondition.Equal condition) {
            this.condition = condition;
        }

        @Nullable
        Expression removeOptionalLists(@Nullable Expression filter) {
            return filter == null ? null : removeLists(filter);
        }

        Expression removeLists(Expression filter) {
            return Expressions.rewrite(filter, node -> isImplied(node) ? Expressions.TRUE : node);
        }

        private boolean isImplied(Expression node) {
            return node instanceof Expression.AnyComparison any
                    && any.operator() == ComparisonOperator.EQUAL
                    && condition.columns().equals(List.of(Expressions.findColumn(any.left())))
                    && any.array() instanceof Expression.Constant constant
                    && constant.value() instanceof Row elements
                    && coveringLists.computeIfAbsent(elements, this::containsAllKeys);
        }

        private boolean containsAllKeys(Row elements) {
            Set<Bytes> keys = HashSet.newHashSet(elements.getWidth());
            for (Object element : elements.getValues()) {
                if (element != null) {
                    keys.add(KeyCodec.encode(element));
                }
            }
            return keys.containsAll(condition.keys());
        }
    }
}
