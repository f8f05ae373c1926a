package dev.tidemark.dataflow.operator;

import dev.tidemark.core.Row;
import dev.tidemark.dataflow.source.Accumulator;
import dev.tidemark.dataflow.source.DataSource;
import dev.tidemark.dataflow.source.KeyCondition;
import dev.tidemark.dataflow.source.ReadSpec;
import dev.tidemark.dataflow.source.UpdateCursor;
import dev.tidemark.sql.expression.Expression;
import dev.tidemark.sql.expression.Expressions;
import dev.tidemark.sql.expression.StatementContext;
import dev.tidemark.sql.plan.Accumulation;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * Reads a stored table. Without an accumulation, the caller evaluates the scan's filter again, because replicas skip it
 * for primary keys and pass the rows for which it fails.
 *
 * @param accumulation reduces the rows to additive rows on the replicas
 */
record ScanNode(TableAccess access, @Nullable Accumulation accumulation) implements Node {
    /** With more keys than this, filtering the table's changes locally is cheaper than sending the keys again. */
    private static final int MAX_RESENT_KEY_COUNT = 1024;

    @Override
    public Operator start(Execution execution) {
        return new ScanOperator(execution);
    }

    @Override
    public void collectInitialReads(StatementContext context, List<ReadSpec> reads) {
        KeyCondition condition = access.evaluateAccessPath(context);
        if (!(condition instanceof KeyCondition.All) && !AccessPathEvaluator.isEmpty(condition)) {
            reads.add(createSpec(condition, context));
        }
    }

    private ReadSpec createSpec(KeyCondition condition, StatementContext context) {
        ReadSpec spec = access.createSpec(condition, context);
        return accumulation == null
                ? spec
                : new ReadSpec(
                        spec.tableId(),
                        condition,
                        spec.filter(),
                        new ReadSpec.Accumulate(bindAccumulation(accumulation, context), null));
    }

    private static Accumulation bindAccumulation(Accumulation unbound, StatementContext context) {
        UnaryOperator<Expression> bind = expression -> Expressions.bindContext(expression, context);
        return new Accumulation(
                unbound.filter() == null ? null : bind.apply(unbound.filter()),
                unbound.keys().stream().map(bind).toList(),
                unbound.sums().stream().map(bind).toList());
    }

    private final class ScanOperator implements Operator {
        private final Execution execution;

        /** The read of all rows, if they are tracked. */
        private @Nullable ReadSpec completeSpec;

        /** The union of the loads by key. */
        private KeyCondition.@Nullable Equal trackedKeys;

        ScanOperator(Execution execution) {
            this.execution = execution;
        }

        @Override
        public UpdateCursor load(@Nullable List<Row> keys, long timestamp) {
            ReadSpec spec = keys == null ? trackAllRows() : trackKeys(keys);
            return AccessPathEvaluator.isEmpty(spec.condition())
                    ? Cursors.EMPTY
                    : getSource().read(spec, timestamp);
        }

        @Override
        public void resume() {
            trackAllRows();
        }

        @Override
        public UpdateCursor advance(long afterTimestamp, long timestamp) {
            ReadSpec spec = completeSpec;
            if (trackedKeys != null) {
                if (trackedKeys.keys().size() > MAX_RESENT_KEY_COUNT) {
                    return filterChangesLocally(trackedKeys, afterTimestamp, timestamp);
                }
                KeyCondition keys = new KeyCondition.Equal(trackedKeys.columns(), Set.copyOf(trackedKeys.keys()));
                spec = createSpec(keys, execution.getContext());
            }
            return spec == null || AccessPathEvaluator.isEmpty(spec.condition())
                    ? Cursors.EMPTY
                    : getSource().readChanges(spec, afterTimestamp, timestamp);
        }

        private ReadSpec trackAllRows() {
            completeSpec = createSpec(access.evaluateAccessPath(execution.getContext()), execution.getContext());
            return completeSpec;
        }

        private ReadSpec trackKeys(List<Row> keys) {
            KeyCondition.Equal lookup = access.createLookup(keys, execution.getContext());
            if (execution.isLive()) {
                if (trackedKeys == null) {
                    trackedKeys = new KeyCondition.Equal(lookup.columns(), new HashSet<>());
                }
                trackedKeys.keys().addAll(lookup.keys());
            }
            return createSpec(lookup, execution.getContext());
        }

        private UpdateCursor filterChangesLocally(KeyCondition keys, long afterTimestamp, long timestamp) {
            ReadSpec spec = access.createSpec(KeyCondition.ALL, execution.getContext());
            UpdateCursor changes =
                    execution.mapUpdates(getSource().readChanges(spec, afterTimestamp, timestamp), (update, output) -> {
                        if (keys.matches(update.row())) {
                            output.add(update);
                        }
                    });
            return accumulation == null
                    ? changes
                    : new Accumulator(bindAccumulation(accumulation, execution.getContext())).accumulate(changes);
        }

        private DataSource getSource() {
            return execution.getEnvironment().getSource();
        }
    }
}
