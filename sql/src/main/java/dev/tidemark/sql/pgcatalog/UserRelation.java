package dev.tidemark.sql.pgcatalog;

import dev.tidemark.core.Row;
import dev.tidemark.core.SqlType;
import dev.tidemark.sql.catalog.Catalog;
import dev.tidemark.sql.catalog.ColumnDefinition;
import dev.tidemark.sql.catalog.TableDefinition;
import dev.tidemark.sql.catalog.TableKind;
import dev.tidemark.sql.catalog.ViewDefinition;
import dev.tidemark.sql.expression.ExpressionPrinter;
import dev.tidemark.sql.function.ObjectIds;
import dev.tidemark.sql.value.Texts;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * A user's table, view or index as {@code pg_class} presents it.
 *
 * @param kind {@code pg_class.relkind}
 * @param columns the visible columns; the attribute number of each is its index plus 1
 * @param indexes the indexes on this relation
 */
record UserRelation(
        long oid, String name, String kind, List<ColumnDefinition> columns, List<Index> indexes, List<Check> checks) {
    /** {@code columns} are columns of the indexed relation. */
    record Index(long oid, String name, List<ColumnDefinition> columns, boolean isUnique, boolean isPrimary) {
        String formatColumns() {
            return columns.stream()
                    .map(column -> Texts.quoteIdentifier(column.name()))
                    .collect(Collectors.joining(", ", "(", ")"));
        }
    }

    record Check(String name, String predicateText) {}

    /** Returns the tables and views, each followed by its indexes. */
    static Stream<UserRelation> listRelations(Catalog catalog) {
        return Stream.concat(
                        catalog.tables().values().stream()
                                .filter(table -> table.kind() == TableKind.BASE)
                                .map(UserRelation::describeTable),
                        catalog.views().values().stream().map(UserRelation::describeView))
                .sorted(Comparator.comparingLong(UserRelation::oid))
                .flatMap(relation -> Stream.concat(
                        Stream.of(relation), relation.indexes.stream().map(UserRelation::describeIndex)));
    }

    /** Returns the attribute numbers of the columns of {@code index}. */
    Row getKey(Index index) {
        return CatalogTable.createRow(index.columns.stream().map(column -> columns.indexOf(column) + 1));
    }

    private static UserRelation describeTable(TableDefinition table) {
        List<ColumnDefinition> columns = table.columns();
        List<Index> indexes = new ArrayList<>();
        if (ObjectIds.hasDeclaredPrimaryKey(table)) {
            indexes.add(new Index(
                    ObjectIds.getPrimaryKeyOid(table),
                    table.primaryKeyName(),
                    table.primaryKey().stream().map(columns::get).toList(),
                    true,
                    true));
        }
        for (TableDefinition.Index index : table.indexes()) {
            indexes.add(convertIndex(
                    index,
                    columns,
                    table.uniqueConstraints().stream()
                            .anyMatch(constraint -> constraint.name().equals(index.name()))));
        }
        List<Check> checks = table.checks().stream()
                .map(check -> new Check(
                        check.name(),
                        ExpressionPrinter.printExpression(
                                check.predicate(),
                                column -> Texts.quoteIdentifier(
                                        columns.get(column).name()))))
                .toList();
        return new UserRelation(
                table.id(),
                table.name(),
                "r",
                columns.stream().filter(column -> !column.hidden()).toList(),
                indexes,
                checks);
    }

    private static UserRelation describeView(ViewDefinition view) {
        List<SqlType> types = view.plan().types();
        List<ColumnDefinition> columns = IntStream.range(0, view.columnNames().size())
                .mapToObj(index -> ColumnDefinition.of(view.columnNames().get(index), types.get(index)))
                .toList();
        return new UserRelation(
                view.id(),
                view.name(),
                view.materialized() ? "m" : "v",
                columns,
                view.indexes().stream()
                        .map(index -> convertIndex(index, columns, false))
                        .toList(),
                List.of());
    }

    private static Index convertIndex(TableDefinition.Index index, List<ColumnDefinition> columns, boolean isUnique) {
        return new Index(
                index.id(),
                index.name(),
                index.columns().stream().map(columns::get).toList(),
                isUnique,
                false);
    }

    private static UserRelation describeIndex(Index index) {
        return new UserRelation(
                index.oid,
                index.name,
                "i",
                index.columns.stream()
                        .map(column -> ColumnDefinition.of(column.name(), column.type()))
                        .toList(),
                List.of(),
                List.of());
    }
}
