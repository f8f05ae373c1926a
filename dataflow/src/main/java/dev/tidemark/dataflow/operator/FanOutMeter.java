package dev.tidemark.dataflow.operator;

import com.google.common.base.Suppliers;
import dev.tidemark.core.Bytes;
import dev.tidemark.core.KeyCodec;
import dev.tidemark.core.Row;
import dev.tidemark.core.SqlException;
import dev.tidemark.dataflow.Environment;
import dev.tidemark.dataflow.FanOut;
import dev.tidemark.sql.expression.Evaluator;
import dev.tidemark.sql.expression.Expressions;
import dev.tidemark.sql.expression.StatementContext;
import dev.tidemark.sql.function.ExpressionCompiler;
import dev.tidemark.sql.plan.Plan;
import dev.tidemark.sql.plan.Plans;
import it.unimi.dsi.fastutil.ints.Int2LongMap;
import it.unimi.dsi.fastutil.ints.Int2LongOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Counts the retractions of one join input in one catch-up, and the rows that they are paired with, for {@link Environment#reportFanOut}. */
final class FanOutMeter {
    private static final int MIN_MATCHES_PER_RETRACTION = 4;

    /** Bounds each collection. Further keys are ignored. */
    private static final int MAX_KEY_COUNT = 1 << 15;

    private final int maxKeyCount;

    /** A key is represented by its hash, because no result depends on the counts. */
    private final Int2LongOpenHashMap retractionCounts = new Int2LongOpenHashMap(0);

    private final Int2LongOpenHashMap matchCounts = new Int2LongOpenHashMap(0);
    private final IntSet fanOutKeyHashes = new IntOpenHashSet(0);
    private final IntSet thresholdKeyHashes = new IntOpenHashSet(0);
    private boolean hasSkippedMatches;

    /** The meter counts nothing unless {@code isEnabled}. */
    FanOutMeter(boolean isEnabled) {
        maxKeyCount = isEnabled ? MAX_KEY_COUNT : 0;
    }

    void countRetraction(Bytes key) {
        if (retractionCounts.size() < maxKeyCount || retractionCounts.containsKey(key.hashCode())) {
            retractionCounts.addTo(key.hashCode(), 1);
        }
    }

    /** Counts matches if {@code key} has a retraction. A pair that the join's residual rejects counts too, because evaluating it takes time. */
    void countMatches(@Nullable Bytes key, long count) {
        if (key != null && retractionCounts.containsKey(key.hashCode())) {
            matchCounts.addTo(key.hashCode(), count);
        }
    }

    /** Notes that {@link JoinThresholds} have selected the matches of the changes of {@code key}, so that its counts omit the others. */
    void recordSkippedMatches(Bytes key) {
        if (retractionCounts.containsKey(key.hashCode())) {
            hasSkippedMatches = true;
            if (thresholdKeyHashes.size() < maxKeyCount) {
                thresholdKeyHashes.add(key.hashCode());
            }
        }
    }

    /** Reports the keys of {@code input} whose retractions the join has multiplied, and resets the counts. */
    void finishCatchUp(Plan input, JoinKeys keys, Environment environment) {
        long matchCount = 0;
        long newKeyMatchCount = 0;
        for (Int2LongMap.Entry entry : matchCounts.int2LongEntrySet()) {
            int keyHash = entry.getIntKey();
            if (entry.getLongValue() > MIN_MATCHES_PER_RETRACTION * retractionCounts.get(keyHash)) {
                matchCount += entry.getLongValue();
                newKeyMatchCount += fanOutKeyHashes.contains(keyHash) ? 0 : entry.getLongValue();
                if (fanOutKeyHashes.size() < maxKeyCount) {
                    fanOutKeyHashes.add(keyHash);
                }
            }
        }
        retractionCounts.clear();
        matchCounts.clear();
        if (matchCount > 0) {
            environment.reportFanOut(new FanOut(
                    input,
                    matchCount,
                    newKeyMatchCount,
                    createSelectors(input, keys, fanOutKeyHashes, environment.getContext())));
        }
        if (hasSkippedMatches) {
            hasSkippedMatches = false;
            environment.reportFanOut(new FanOut(
                    input, 0, 0, createSelectors(input, keys, thresholdKeyHashes, environment.getContext())));
        }
    }

    private static Map<Integer, Predicate<Row>> createSelectors(
            Plan input, JoinKeys keys, IntSet keyHashes, StatementContext context) {
        Predicate<Row> hasFanOutKey = createKeySelector(input, keys.columns(), keyHashes);
        Map<Integer, Predicate<Row>> selectors = new TreeMap<>();
        Plans.visitNodes(input, node -> {
            if (node instanceof Plan.Scan scan) {
                selectors.merge(scan.tableId(), hasFanOutKey.and(createFilterSelector(scan, context)), Predicate::or);
            }
        });
        return selectors;
    }

    /** Selects all rows, unless {@code plan} only filters and projects a table, of which {@code keyColumns} are copies. */
    private static Predicate<Row> createKeySelector(Plan plan, List<Integer> keyColumns, IntSet keyHashes) {
        if (keyColumns.contains(-1)) {
            return _ -> true;
        }
        return switch (plan) {
            case Plan.Scan _ ->
                row -> keyHashes.contains(
                        KeyCodec.encodeColumns(row, keyColumns).hashCode());
            case Plan.Filter _, Plan.Project _ ->
                createKeySelector(
                        Plans.getInputs(plan).getFirst(),
                        keyColumns.stream()
                                .map(column -> Plans.findInputColumn(plan, column))
                                .toList(),
                        keyHashes);
            default -> _ -> true;
        };
    }

    /** A row for which the filter fails is selected. */
    private static Predicate<Row> createFilterSelector(Plan.Scan scan, StatementContext context) {
        Supplier<Evaluator> filter = Suppliers.memoize(
                () -> ExpressionCompiler.compile(Objects.requireNonNullElse(scan.filter(), Expressions.TRUE)));
        return row -> {
            try {
                return filter.get().isTrue(row, context);
            } catch (SqlException e) {
                e.throwIfAbort();
                return true;
            }
        };
    }
}
