package dev.tidemark.sql.view;

import dev.tidemark.sql.plan.Plan;
import dev.tidemark.sql.plan.Plans;
import dev.tidemark.sql.plan.SortKey;
import java.util.ArrayList;
import java.util.List;
import java.util.function.UnaryOperator;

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

    /** Returns the targets by which the joins and top-k operators of {@code plan} look rows up. */
    static List<Target> listLookups(Plan plan) {
        List<Target> targets = new ArrayList<>();
        if (plan instanceof Plan.Join join) {
            targets.addAll(traceColumns(
                    join.left(),
                    join.keys().stream().map(Plan.JoinKey::leftColumn).toList()));
            targets.addAll(traceColumns(
                    join.right(),
                    join.keys().stream().map(Plan.JoinKey::rightColumn).toList()));
        } else if (plan instanceof Plan.TopK topK) {
            List<Integer> leadingSortColumn =
                    topK.order().stream().limit(1).map(SortKey::column).toList();
            targets.addAll(traceColumns(
                    topK.input(), topK.groupColumns().isEmpty() ? leadingSortColumn : topK.groupColumns()));
        }
        if (!(plan instanceof Plan.ViewScan)) {
            Plans.getInputs(plan).forEach(input -> targets.addAll(listLookups(input)));
        }
        return targets;
    }

    private static List<Integer> mapPrefix(List<Integer> columns, UnaryOperator<Integer> mapping) {
        return columns.stream()
                .map(mapping)
                .takeWhile(column -> column >= 0)
                .distinct()
                .toList();
    }
}
