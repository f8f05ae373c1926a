package dev.tidemark.sql.optimizer;

import dev.tidemark.core.SqlType;
import dev.tidemark.sql.expression.Expression;
import dev.tidemark.sql.expression.Expressions;
import dev.tidemark.sql.expression.Intrinsics;
import dev.tidemark.sql.expression.Sleep;
import dev.tidemark.sql.plan.Probe;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * What one run of the planner knows about the data and the parameters, and what else it would need to know. The plan is a
 * function of the statement, the catalog and these results. Counts only rank equivalent plans, so wrong ones cost only time.
 * One thread uses it.
 */
public final class Statistics {
    private static final int MAX_CONDITION_COUNT = 32;
    private static final int MAX_COUNT_PROBE_COUNT = 64;
    private static final double RETURNED_ROW_COUNT = 64;

    private final Map<Probe, Long> results;
    private final int parameterCount;
    private final boolean isEnabled;
    private final boolean hasCounts;
    private final Set<Probe> conditionProbes = new LinkedHashSet<>();

    /** The counts that were asked for, and those of them that are needed even without {@link #hasAlternatives}. */
    private final Set<Probe> countProbes = new LinkedHashSet<>();

    private final Set<Probe> requiredProbes = new LinkedHashSet<>();
    private boolean hasAlternatives;

    private Statistics(Map<Probe, Long> results, int parameterCount, boolean isEnabled) {
        this.results = results;
        this.parameterCount = parameterCount;
        this.isEnabled = isEnabled;
        this.hasCounts = results.keySet().stream().anyMatch(Probe.RowCount.class::isInstance);
    }

    /** Returns statistics for a plan that is stored or runs indefinitely, and so depends on the catalog alone. */
    public static Statistics createDisabled() {
        return new Statistics(Map.of(), 0, false);
    }

    /** Returns statistics for one execution of a statement that has {@code parameterCount} parameters of its own. */
    public static Statistics create(Map<Probe, Long> results, int parameterCount) {
        return new Statistics(results, parameterCount, true);
    }

    /** Returns the probes whose results could change the plan. Conditions come first, because they decide which counts matter. */
    public List<Probe> listMissingProbes() {
        List<Probe> conditions = conditionProbes.stream()
                .filter(probe -> !results.containsKey(probe))
                .toList();
        return !conditions.isEmpty()
                ? conditions
                : (hasAlternatives ? countProbes : requiredProbes)
                        .stream().filter(probe -> !results.containsKey(probe)).toList();
    }

    boolean isEnabled() {
        return isEnabled;
    }

    /** Returns whether tables have been measured. Otherwise all count as large. */
    boolean hasCounts() {
        return hasCounts;
    }

    /** Returns the size of the largest table that was measured. */
    double getMaxRowCount() {
        return results.entrySet().stream()
                .filter(result -> result.getKey() instanceof Probe.RowCount)
                .mapToDouble(Map.Entry::getValue)
                .reduce(1, Math::max);
    }

    /** Records that the best plan depends on the counts. */
    void noteAlternatives() {
        hasAlternatives = true;
    }

    /** Returns the result of {@code probe}, or null if it is not known. */
    @Nullable
    Double findCount(Probe probe) {
        // The RETURNING rows of a write in WITH cannot be counted before it runs, but they fit in memory.
        if (probe instanceof Probe.RowCount count && count.tableId() < 0) {
            return RETURNED_ROW_COUNT;
        }
        if (probe instanceof Probe.RowsPerKey perKey
                ? perKey.tableId() < 0
                : probe instanceof Probe.EarlyMatch match && match.tableId() < 0) {
            return null;
        }
        if (isEnabled && countProbes.size() < MAX_COUNT_PROBE_COUNT) {
            countProbes.add(probe);
        }
        return results.get(probe) instanceof Long count && count >= 0 ? Double.valueOf(count) : null;
    }

    /** As {@link #findCount}, for a count that decides between two plans by itself. */
    public @Nullable Double requireCount(Probe probe) {
        Double count = findCount(probe);
        if (countProbes.contains(probe)) {
            requiredProbes.add(probe);
        }
        return count;
    }

    /** Returns the approximate value of a LIMIT or OFFSET, or null if it is not known. */
    @Nullable
    Double findLimit(Expression limit) {
        if (limit instanceof Expression.Constant constant) {
            return constant.value() instanceof Long count ? Double.valueOf(Math.max(count, 0)) : null;
        }
        return readsOnlyParameters(limit) ? findCount(new Probe.Value(limit)) : null;
    }

    /** Returns the constant that {@code condition} is throughout this execution, or else {@code condition}. */
    Expression resolveCondition(Expression condition) {
        if (!isEnabled || condition instanceof Expression.Constant || !readsOnlyParameters(condition)) {
            return condition;
        }
        Probe probe = new Probe.Value(condition);
        long value = results.getOrDefault(probe, Probe.UNKNOWN);
        if (conditionProbes.size() < MAX_CONDITION_COUNT) {
            conditionProbes.add(probe);
        }
        return value == Probe.UNKNOWN
                ? condition
                : new Expression.Constant(value == Probe.NULL ? null : value == 1, SqlType.BOOLEAN);
    }

    /** The hidden parameters of a locking clause, the settings and the time are not fixed when the plan is chosen. */
    private boolean readsOnlyParameters(Expression expression) {
        return !Expressions.containsNode(
                expression,
                node -> node instanceof Expression.Parameter parameter
                        ? parameter.index() < 0 || parameter.index() >= parameterCount
                        : node instanceof Expression.Column
                                || Intrinsics.readsContext(node)
                                || Intrinsics.readsTimeOrSeed(node)
                                || Sleep.isCall(node));
    }
}
