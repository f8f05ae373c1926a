package dev.tidemark.sql.syntax;

import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** A statement that reads or writes rows. Empty {@code columnNames} stand for all columns, and an empty {@code returning} for no such clause. */
public sealed interface DataStatement extends StatementNode {
    record Select(QueryNode query, @Nullable ExpressionNode asOf) implements DataStatement {}

    /** {@code source} is null for DEFAULT VALUES, and is read at the timestamp {@code asOf} if that is present. */
    record Insert(
            Target target,
            List<String> columnNames,
            boolean overridingSystemValue,
            @Nullable QueryNode source,
            @Nullable ExpressionNode asOf,
            @Nullable OnConflict onConflict)
            implements DataStatement {}

    record Update(
            Target target,
            List<Assignment> assignments,
            List<FromNode> from,
            @Nullable ExpressionNode where) implements DataStatement {}

    record Delete(
            Target target, List<FromNode> using, @Nullable ExpressionNode where) implements DataStatement {}

    record Merge(Target target, FromNode source, ExpressionNode condition, List<MergeClause> clauses)
            implements DataStatement {}

    /** A WHEN clause of MERGE. */
    record MergeClause(
            MergeMatch match,
            @Nullable ExpressionNode condition,
            MergeAction action,
            List<Assignment> assignments,
            @Nullable MergeInsert insert) {}

    /** {@code values} is empty for DEFAULT VALUES. */
    record MergeInsert(List<String> columnNames, boolean overridingSystemValue, List<ExpressionNode> values) {}

    /** The rows of the join that a {@link MergeClause} applies to. */
    enum MergeMatch {
        MATCHED,
        NOT_MATCHED_BY_TARGET,
        NOT_MATCHED_BY_SOURCE
    }

    /** What a {@link MergeClause} does. */
    enum MergeAction {
        INSERT,
        UPDATE,
        DELETE,
        NOTHING
    }

    record Truncate(List<QualifiedName> tables, boolean cascade) implements DataStatement {}

    /** SET CONSTRAINTS, which changes when the later writes of its transaction are checked. Empty {@code names} stand for ALL. */
    record SetConstraints(List<QualifiedName> names, boolean deferred) implements DataStatement {}

    record CopyIn(QualifiedName table, List<String> columnNames, Map<String, List<String>> options)
            implements DataStatement {}

    /** {@code wholeTable} is present if the statement names a relation without a list of columns. */
    record CopyOut(QueryNode query, @Nullable QualifiedName wholeTable, Map<String, List<String>> options)
            implements DataStatement {}

    record Explain(DataStatement statement, boolean analyze, boolean timing) implements DataStatement {}

    record Subscribe(
            QueryNode query,
            boolean snapshot,
            boolean progress,
            @Nullable ExpressionNode asOf,
            @Nullable ExpressionNode upTo,
            @Nullable String slotName)
            implements DataStatement {}

    /** The table of a write, with the clauses that all writes share. */
    record Target(
            List<QueryNode.CommonTable> commonTables,
            QualifiedName table,
            @Nullable String alias,
            List<QueryNode.SelectItem> returning) {
        public static Target of(QualifiedName table) {
            return new Target(List.of(), table, null, List.of());
        }
    }

    /** {@code isRow} marks the form {@code (a, b) = value}. */
    record Assignment(List<String> columnNames, boolean isRow, ExpressionNode value) {}

    /** {@code keys} and {@code indexPredicate} identify a unique index. DO NOTHING has no {@code assignments}. */
    record OnConflict(
            List<ExpressionNode> keys,
            @Nullable ExpressionNode indexPredicate,
            @Nullable String constraintName,
            List<Assignment> assignments,
            @Nullable ExpressionNode where) {}

    /** DECLARE. The cursor is {@code held} if it stays open after its transaction commits. */
    record Declare(String name, boolean held, QueryNode query) implements DataStatement {}
}
