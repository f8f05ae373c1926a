package dev.tidemark.sql.plan;

import com.google.common.collect.Lists;
import dev.tidemark.core.Values;
import dev.tidemark.sql.expression.Expression;
import dev.tidemark.sql.expression.Expressions;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Turns many {@link ExtremeLookups} of small groups back into one aggregate, which reads each group once. The sequencer can apply any change to
 * that read, whereas a look-up carries only a few rows. See journal/bug-k112-view-with-several-maxima.md.
 */
public final class ExtremeMerger {
    private static final int MIN_LOOKUP_COUNT = 4;

    private ExtremeMerger() {}

    /** The join that adds the result of {@code call} for each of {@code groups}, an aggregate of a scan without any call. */
    private record Lookup(Plan.Join join, Plan.Aggregate groups, AggregateCall call) {}

    /** Returns an equivalent of {@code plan}. {@code hasSmallGroups} receives the table and the columns of the groups. */
    public static Plan mergeLookups(Plan plan, Predicate<Probe.RowsPerKey> hasSmallGroups) {
        List<Lookup> lookups = new ArrayList<>();
        Plan base = plan;
        while (matchLookup(base) instanceof Lookup lookup
                && (lookups.isEmpty()
                        || lookup.groups().equals(lookups.getFirst().groups()))) {
            lookups.addFirst(lookup);
            base = lookup.join().left();
        }
        if (lookups.size() >= MIN_LOOKUP_COUNT
                && hasSmallGroups.test(createProbe(lookups.getFirst().groups()))) {
            return joinAggregate(mergeLookups(base, hasSmallGroups), lookups);
        }
        return plan instanceof Plan.ViewScan
                ? plan
                : Plans.mapInputs(plan, input -> mergeLookups(input, hasSmallGroups));
    }

    private static Probe.RowsPerKey createProbe(Plan.Aggregate groups) {
        return new Probe.RowsPerKey(
                ((Plan.Scan) groups.input()).tableId(),
                List.copyOf(Lists.transform(groups.keys(), Expressions::findColumn)));
    }

    private static @Nullable Lookup matchLookup(Plan plan) {
        if (!(plan instanceof Plan.Join join && join.right() instanceof Plan.TopK firstRows)
                || firstRows.order().isEmpty()) {
            return null;
        }
        LinearPlan rows = LinearPlan.collapse(firstRows.input());
        if (!(rows.source() instanceof Plan.Scan)
                || rows.conjuncts().isEmpty()
                || rows.outputs().size() < 2
                || rows.outputs().stream()
                        .anyMatch(output -> Expressions.findColumn(output) < 0 || Values.canDiffer(output.type()))) {
            return null;
        }
        // The last output is the value, and the last conjunct excludes its NULLs.
        Expression value = rows.outputs().getLast();
        List<Expression> keys =
                List.copyOf(rows.outputs().subList(0, rows.outputs().size() - 1));
        List<Expression> conjuncts =
                rows.conjuncts().subList(0, rows.conjuncts().size() - 1);
        Plan.Aggregate groups =
                new Plan.Aggregate(new LinearPlan(rows.source(), conjuncts, keys).getFilteredSource(), keys, List.of());
        AggregateCall call = new AggregateCall(
                firstRows.order().getFirst().descending() ? "max" : "min", List.of(value), false, null, value.type());
        return join.equals(ExtremeLookups.joinFirstRows(join.left(), groups, call))
                ? new Lookup(join, groups, call)
                : null;
    }

    /** Returns the columns of {@code base}, and for each look-up its keys and its value. All of those are NULL if the value is. */
    private static Plan joinAggregate(Plan base, List<Lookup> lookups) {
        Plan.Aggregate groups = lookups.getFirst().groups();
        Plan.Join join = new Plan.Join(
                Plan.JoinKind.LEFT,
                base,
                new Plan.Aggregate(groups.input(), groups.keys(), List.copyOf(Lists.transform(lookups, Lookup::call))),
                lookups.getFirst().join().keys(),
                null);
        List<Expression> columns = LinearPlan.createColumns(join.types());
        int baseWidth = base.types().size();
        int firstValueColumn = baseWidth + groups.keys().size();
        List<Expression> outputs = new ArrayList<>(columns.subList(0, baseWidth));
        for (Expression value : columns.subList(firstValueColumn, columns.size())) {
            for (Expression key : columns.subList(baseWidth, firstValueColumn)) {
                outputs.add(new Expression.Case(
                        List.of(new Expression.IsNull(value)),
                        List.of(new Expression.Constant(null, key.type())),
                        key));
            }
            outputs.add(value);
        }
        return new Plan.Project(join, outputs);
    }
}
