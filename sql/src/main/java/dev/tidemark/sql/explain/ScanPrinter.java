package dev.tidemark.sql.explain;

import static dev.tidemark.sql.explain.ExplainNode.formatExpression;
import static dev.tidemark.sql.explain.ExplainNode.formatList;

import com.google.common.collect.Lists;
import dev.tidemark.core.Row;
import dev.tidemark.sql.catalog.ColumnDefinition;
import dev.tidemark.sql.catalog.TableDefinition;
import dev.tidemark.sql.expression.Expression;
import dev.tidemark.sql.expression.Expression.Constant;
import dev.tidemark.sql.function.ExpressionPrinter;
import dev.tidemark.sql.logical.Relations;
import dev.tidemark.sql.optimizer.LateralAccess;
import dev.tidemark.sql.physical.TableRead;
import dev.tidemark.sql.plan.AccessPath;
import dev.tidemark.sql.plan.SortKey;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Describes the reads of tables: the index, the keys or range in it, and the filter. */
final class ScanPrinter {
    private ScanPrinter() {}

    /** {@code order} is that in which the read stops early if an index provides it; empty if it reads all its rows. */
    static ExplainNode describeRead(TableRead read, List<SortKey> order) {
        if (read.path() instanceof AccessPath.Computed(List<Expression> keys, AccessPath keyPath)
                && read.keyColumns().isEmpty()) {
            boolean isLookup = keyPath.getColumns().equals(keyPath.getEqualityColumns());
            return describeComputedRead(read, isLookup ? "Key lookup" : "Range scan", keys, keyPath);
        }
        List<String> details = formatAccessPath(read.path(), listNames(read), List.of());
        List<Integer> orderedColumns = order.isEmpty() ? List.of() : read.findOrderedColumns(order);
        if (!read.keyColumns().isEmpty()) {
            return createNode(
                    read, "Join lookup", orderedColumns.isEmpty() ? read.findLookupColumns() : orderedColumns, details);
        }
        if (!orderedColumns.isEmpty()) {
            return createNode(read, "Ordered scan", orderedColumns, details);
        }
        List<Integer> columns = read.path().getColumns();
        return createNode(
                read, columns.equals(read.path().getEqualityColumns()) ? "Key lookup" : "Range scan", columns, details);
    }

    static ExplainNode describeComputedRead(TableRead read, String method, List<Expression> keys, AccessPath keyPath) {
        String indexName = read.table().listComputedIndexes().stream()
                .filter(index -> index.listComputedKeys().equals(keys))
                .map(TableDefinition.Index::name)
                .findFirst()
                .orElse("no index");
        List<String> keyNames =
                Lists.transform(keys, key -> ExpressionPrinter.printIndexKey(key, listNames(read)::get));
        return describeRows(
                read,
                method + " on " + read.table().name() + " using " + indexName,
                formatAccessPath(keyPath, keyNames, List.of()),
                List.of());
    }

    static ExplainNode describeLateralRead(LateralAccess access) {
        TableRead read = new TableRead(access.table(), new AccessPath.Full(), null, List.of(), access.tableWidth());
        return createNode(read, "Join lookup", access.keyColumns(), List.of());
    }

    /** The expressions of {@code paths} read the columns {@code leftNames}. */
    static ExplainNode describeCorrelatedRead(TableRead read, List<AccessPath> paths, List<String> leftNames) {
        List<String> details = new ArrayList<>();
        for (int index = 0; index < paths.size(); index++) {
            if (index > 0) {
                details.add("Or using " + findIndexName(read, paths.get(index).getColumns()));
            }
            details.addAll(formatAccessPath(paths.get(index), listNames(read), leftNames));
        }
        return createNode(read, "Join lookup", paths.getFirst().getColumns(), details);
    }

    private static ExplainNode createNode(
            TableRead read, String method, List<Integer> indexColumns, List<String> details) {
        String tableName = read.table().name();
        return describeRows(
                read,
                indexColumns.isEmpty()
                        ? "Full scan on " + tableName
                        : method + " on " + tableName + " using " + findIndexName(read, indexColumns),
                Relations.concat(details, describeNarrowing(read, indexColumns)),
                List.of());
    }

    /** Returns a line if the filter narrows each key of the read by the next column of its index. */
    private static List<String> describeNarrowing(TableRead read, List<Integer> indexColumns) {
        int position = read.findKeyPosition(indexColumns);
        List<Integer> key =
                position < 0 ? List.of() : read.table().listKeyOrders().get(position);
        List<Integer> fixedColumns =
                read.keyColumns().isEmpty() ? read.path().getEqualityColumns() : read.findLookupColumns();
        boolean hasRange = read.keyColumns().isEmpty()
                && read.path() instanceof AccessPath.Range range
                && !range.isUnbounded()
                && range.columns().size() > fixedColumns.size();
        return !hasRange
                        && !indexColumns.isEmpty()
                        && fixedColumns.size() < key.size()
                        && read.isRestricted(key.get(fixedColumns.size()))
                ? List.of("Range: "
                        + read.table()
                                .columns()
                                .get(key.get(fixedColumns.size()))
                                .name() + ", from the filter")
                : List.of();
    }

    /** Returns an operator that has the columns and the filter of {@code read}. */
    static ExplainNode describeRows(TableRead read, String title, List<String> details, List<ExplainNode> inputs) {
        ExplainNode node = new ExplainNode(
                title,
                details,
                inputs,
                Lists.transform(listNames(read), name -> read.table().name() + "." + name));
        return read.filter() == null
                ? node
                : node.withDetail("Filter: " + formatExpression(listNames(read), read.filter()));
    }

    private static List<String> listNames(TableRead read) {
        return Lists.transform(read.table().columns().subList(0, read.width()), ColumnDefinition::name);
    }

    /** Returns no line or one. {@code operandNames} are the columns that the expressions of {@code path} read. */
    private static List<String> formatAccessPath(AccessPath path, List<String> names, List<String> operandNames) {
        List<String> keyNames = Lists.transform(path.getColumns(), names::get);
        return switch (path) {
            case AccessPath.Full _, AccessPath.Computed _ -> List.of();
            case AccessPath.Range range
            when range.isUnbounded() ->
                keyNames.size() == 1
                        ? List.of()
                        : List.of("Range: " + keyNames.getLast() + ", for each " + keyNames.getFirst());
            case AccessPath.Equal equal ->
                List.of(IntStream.range(0, keyNames.size())
                        .mapToObj(index -> keyNames.get(index)
                                + formatCandidates(equal.candidates().get(index), operandNames))
                        .collect(Collectors.joining(" AND ", "Key: ", "")));
            case AccessPath.Range range ->
                List.of((range.prefix().size() == keyNames.size() ? "Key: " : "Range: ")
                        + formatRange(range, keyNames, operandNames));
        };
    }

    private static String formatCandidates(Expression array, List<String> operandNames) {
        return switch (array) {
            case Expression.Tuple tuple
            when tuple.elements().size() == 1 ->
                " = " + formatExpression(operandNames, tuple.elements().getFirst());
            case Constant constant
            when constant.value() instanceof Row row && row.getWidth() == 1 ->
                " = "
                        + formatExpression(
                                operandNames,
                                new Constant(row.get(0), array.type().toElementType()));
            default -> " = ANY (" + formatExpression(operandNames, array) + ")";
        };
    }

    private static String formatRange(AccessPath.Range range, List<String> keyNames, List<String> operandNames) {
        List<String> conditions = new ArrayList<>();
        for (Expression value : range.prefix()) {
            conditions.add(keyNames.get(conditions.size())
                    + (value instanceof Constant constant && constant.value() == null
                            ? " IS NULL"
                            : " = " + formatExpression(operandNames, value)));
        }
        List<String> boundedNames = keyNames.subList(range.prefix().size(), keyNames.size());
        if (range.lower() != null) {
            conditions.add(formatBound(range.lower(), ">", boundedNames, operandNames));
        }
        if (range.upper() != null) {
            conditions.add(formatBound(range.upper(), "<", boundedNames, operandNames));
        }
        if (range.textPrefix() != null) {
            conditions.add(boundedNames.getFirst() + " ^@ " + formatExpression(operandNames, range.textPrefix()));
        }
        return String.join(" AND ", conditions);
    }

    private static String formatBound(
            AccessPath.Bound bound, String operator, List<String> names, List<String> operandNames) {
        List<Expression> values = bound.listValues();
        return (values.size() == 1 ? "%s %s %s" : "(%s) %s (%s)")
                .formatted(
                        String.join(", ", names.subList(0, values.size())),
                        bound.includesEndpoint() ? operator + "=" : operator,
                        formatList(operandNames, values));
    }

    private static String findIndexName(TableRead read, List<Integer> columns) {
        TableDefinition table = read.table();
        int position = read.findKeyPosition(columns);
        return position < 0
                ? "no index"
                : position == 0
                        ? table.primaryKeyName()
                        : table.listCompleteIndexes().get(position - 1).name();
    }
}
