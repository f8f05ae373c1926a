package dev.tidemark.sql.view;

import dev.tidemark.sql.plan.Plan;
import dev.tidemark.sql.plan.Plans;
import dev.tidemark.sql.plan.SortKey;
import java.util.ArrayList;
import java.util.List;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Follows output columns of a plan down to the table or view fragment that an index must order by them. */
final class KeyTracer {
    /** Some columns of the table or fragment {@code relationId}. */
    record Target(int relationId, boolean isFragment, List<Integer> columns) {}

    private KeyTracer() {}

    /** Returns the targets of the longest prefix of {@code columns} that one relation supplies; a union has several. */
    static List<Target> traceColumns(Plan plan, List<Integer> columns) {
        if (columns.isEmpty()) {
            return List.of();
        }
        return switch (plan) {
            case Plan.Scan scan -> List.of(new Target(scan.tableId(), false, columns));
            case Plan.ViewScan scan -> {
                List<Integer> keys = mapPrefix(columns, column -> Plans.findInputColumn(scan, column));
                yield keys.isEmpty() ? List.of() : List.of(new Target(scan.fragmentId(), true, keys));
            }
            case Plan.Join join -> {
                int leftWidth = join.left().types().size();
                yield columns.getFirst() < leftWidth
                        ? traceColumns(join.left(), mapPrefix(columns, column -> column < leftWidth ? column : -1))
                        : traceColumns(join.right(), mapPrefix(columns, column -> column - leftWidth));
            }
            default -> {
                List<Integer> mapped = mapPrefix(columns, column -> Plans.findInputColumn(plan, column));
                yield Plans.getInputs(plan).stream()
                        .flatMap(input -> traceColumns(input, mapped).stream())
                        .toList();
            }
        };
    }

    /**
     * Returns the targets by which the operators of {@code plan} look rows up. For a join, one indexed key column is enough.
     *
     * @param resumed whether the plan advances without state, so that joins also look up their left input, and the
     *     changed groups of other fragments are read by key
     */
    static List<Target> listLookups(Plan plan, boolean resumed) {
        List<Target> targets = new ArrayList<>();
        if (plan instanceof Plan.ViewScan scan) {
            return resumed
                    ? traceAnyColumn(scan, IntStream.range(0, scan.groupWidth()).boxed())
                    : targets;
        }
        if (plan instanceof Plan.Join join) {
            targets.addAll(traceAnyColumn(join.right(), join.keys().stream().map(Plan.JoinKey::rightColumn)));
            targets.addAll(
                    resumed
                            ? traceAnyColumn(join.left(), join.keys().stream().map(Plan.JoinKey::leftColumn))
                            : List.of());
        } else if (plan instanceof Plan.TopK topK) {
            Stream<Integer> sortColumn = topK.order().stream().limit(1).map(SortKey::column);
            targets.addAll(traceColumns(
                    topK.input(),
                    Stream.concat(topK.groupColumns().stream(), sortColumn)
                            .distinct()
                            .toList()));
        }
        Plans.getInputs(plan).forEach(input -> targets.addAll(listLookups(input, resumed)));
        return targets;
    }

    /** Returns the targets of the first of {@code columns} that has any. */
    static List<Target> traceAnyColumn(Plan plan, Stream<Integer> columns) {
        return columns.map(column -> traceColumns(plan, List.of(column)))
                .filter(targets -> !targets.isEmpty())
                .findFirst()
                .orElse(List.of());
    }

    private static List<Integer> mapPrefix(List<Integer> columns, UnaryOperator<Integer> mapping) {
        return columns.stream()
                .map(mapping)
                .takeWhile(column -> column >= 0)
                .distinct()
                .toList();
    }
}
