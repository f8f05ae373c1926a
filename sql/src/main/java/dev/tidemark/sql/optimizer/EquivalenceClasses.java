package dev.tidemark.sql.optimizer;

import dev.tidemark.sql.expression.ComparisonOperator;
import dev.tidemark.sql.expression.Expression;
import dev.tidemark.sql.expression.Expression.Column;
import dev.tidemark.sql.expression.Expression.Comparison;
import dev.tidemark.sql.logical.ColumnSets;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** The sets of columns that the predicates of an inner join make equal. */
final class EquivalenceClasses {
    private final Map<Column, List<Column>> classesByMember = new LinkedHashMap<>();

    /** Absorbs {@code predicate} and returns true if it equates two different columns. */
    boolean addEquality(Expression predicate) {
        if (!(predicate instanceof Comparison comparison)
                || comparison.operator() != ComparisonOperator.EQUAL
                || !(ColumnSets.findPlainColumn(comparison.left()) instanceof Column left)
                || !(ColumnSets.findPlainColumn(comparison.right()) instanceof Column right)
                || left.equals(right)) {
            return false;
        }
        List<Column> members = classesByMember.computeIfAbsent(left, _ -> new ArrayList<>(List.of(left)));
        if (!members.contains(right)) {
            for (Column member : getMembers(right)) {
                members.add(member);
                classesByMember.put(member, members);
            }
        }
        return true;
    }

    /** Returns the columns that equal {@code column}, itself included. */
    List<Column> getMembers(Column column) {
        return classesByMember.getOrDefault(column, List.of(column));
    }

    List<List<Column>> getClasses() {
        return classesByMember.entrySet().stream()
                .filter(entry -> entry.getValue().getFirst().equals(entry.getKey()))
                .map(Map.Entry::getValue)
                .toList();
    }
}
