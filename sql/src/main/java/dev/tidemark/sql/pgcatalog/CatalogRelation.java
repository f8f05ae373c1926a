package dev.tidemark.sql.pgcatalog;

import com.google.common.base.Ascii;
import com.google.common.base.Strings;
import com.google.common.collect.Streams;
import dev.tidemark.core.Row;
import dev.tidemark.core.SqlType;
import dev.tidemark.sql.catalog.Catalog;
import dev.tidemark.sql.catalog.ColumnDefinition;
import dev.tidemark.sql.catalog.SequenceDefinition;
import dev.tidemark.sql.catalog.Sequences;
import dev.tidemark.sql.catalog.SystemObject;
import dev.tidemark.sql.catalog.TableDefinition;
import dev.tidemark.sql.catalog.TableKind;
import dev.tidemark.sql.catalog.ViewDefinition;
import dev.tidemark.sql.expression.Expression;
import dev.tidemark.sql.expression.Expressions;
import dev.tidemark.sql.function.ExpressionPrinter;
import dev.tidemark.sql.function.ObjectIds;
import dev.tidemark.sql.function.SequenceFunctions;
import dev.tidemark.sql.plan.AggregateCall;
import dev.tidemark.sql.plan.SortKey;
import dev.tidemark.sql.value.Texts;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A table, view, index or sequence as {@code pg_class} presents it.
 *
 * @param kind {@code pg_class.relkind}
 * @param columns the visible columns; the attribute number of each is its index plus 1
 * @param indexes the indexes on this relation
 * @param storedColumns all columns, by position
 */
record CatalogRelation(
        long oid,
        String name,
        String kind,
        List<ColumnDefinition> columns,
        List<Index> indexes,
        List<Check> checks,
        List<ColumnDefinition> storedColumns) {
    CatalogRelation(
            long oid,
            String name,
            String kind,
            List<ColumnDefinition> columns,
            List<Index> indexes,
            List<Check> checks) {
        this(oid, name, kind, columns, indexes, checks, columns);
    }

    @Nullable
    String formatDefault(ColumnDefinition column) {
        return column.defaultValue() == null ? null : formatPredicate(column.defaultValue(), storedColumns);
    }

    /**
     * @param columns columns of the indexed relation
     * @param keys the direction of each of {@code columns}, or empty if all ascend
     */
    record Index(
            long oid,
            String name,
            List<ColumnDefinition> columns,
            boolean isUnique,
            boolean isConstraint,
            boolean isPrimary,
            List<AggregateCall.Ordering> keys,
            @Nullable String predicateText) {
        /** Returns the text of the key at {@code position}. An expression is a hidden column that has its text as its name. */
        String formatKey(int position) {
            ColumnDefinition column = columns.get(position);
            return column.hidden() ? column.name() : Texts.quoteIdentifier(column.name());
        }

        /** Returns the value of {@code pg_index.indexprs}. */
        @Nullable
        String formatExpressions() {
            return Strings.emptyToNull(columns.stream()
                    .filter(ColumnDefinition::hidden)
                    .map(ColumnDefinition::name)
                    .collect(Collectors.joining(", ")));
        }

        String formatColumns() {
            return IntStream.range(0, columns.size())
                    .mapToObj(position -> formatKey(position)
                            + (keys.isEmpty()
                                    ? ""
                                    : SortKey.formatDirection(
                                            keys.get(position).descending(),
                                            keys.get(position).nullsFirst())))
                    .collect(Collectors.joining(", ", "(", ")"));
        }

        /** Returns the element of {@code pg_index.indoption} for the column at {@code position}. */
        long getOptionBits(int position) {
            return keys.isEmpty()
                    ? 0
                    : (keys.get(position).descending() ? 1 : 0)
                            + (keys.get(position).nullsFirst() ? 2 : 0);
        }
    }

    record Check(String name, String predicateText, List<ColumnDefinition> columns) {}

    /** Returns the tables, views and sequences, each followed by its indexes. */
    static Stream<CatalogRelation> listRelations(Catalog catalog) {
        Map<Integer, SequenceDefinition> sequences = Sequences.listSequences(catalog);
        return Streams.concat(
                        catalog.tables().values().stream()
                                .filter(table -> table.kind() == TableKind.BASE)
                                .map(table -> describeTable(table, sequences)),
                        catalog.views().values().stream().map(CatalogRelation::describeView),
                        sequences.values().stream().map(CatalogRelation::describeSequence))
                .sorted(Comparator.comparingLong(CatalogRelation::oid))
                .flatMap(relation -> Stream.concat(
                        Stream.of(relation), relation.indexes.stream().map(CatalogRelation::describeIndex)));
    }

    /** Returns the built-in relations as views. Tools such as jOOQ detect features by looking for them. */
    static Stream<CatalogRelation> listSystemRelations(List<SystemObject.Table> tables) {
        return tables.stream()
                .map(table -> new CatalogRelation(
                        ObjectIds.getSystemRelationOid(table, tables.indexOf(table)),
                        table.name(),
                        "v",
                        table.columns().stream()
                                .map(column -> ColumnDefinition.of(column.name(), column.type()))
                                .toList(),
                        List.of(),
                        List.of()));
    }

    long getSchemaOid() {
        return ObjectIds.getSchemaOid(oid);
    }

    Row getAttributeNumbers(List<ColumnDefinition> keyColumns) {
        return CatalogTable.createRow(keyColumns.stream().map(column -> columns.indexOf(column) + 1));
    }

    private static CatalogRelation describeSequence(SequenceDefinition sequence) {
        return new CatalogRelation(sequence.id(), sequence.getName(), "S", List.of(), List.of(), List.of());
    }

    /** ORMs recognize a serial column by its default. */
    private static CatalogRelation describeTable(TableDefinition table, Map<Integer, SequenceDefinition> sequences) {
        List<ColumnDefinition> columns = table.columns().stream()
                .map(column ->
                        column.serial() && sequences.get(column.sequenceId()) instanceof SequenceDefinition sequence
                                ? column.withDefault(SequenceFunctions.createCall(sequence))
                                : column)
                .toList();
        List<Index> indexes = new ArrayList<>();
        if (ObjectIds.hasDeclaredPrimaryKey(table)) {
            indexes.add(new Index(
                    ObjectIds.getPrimaryKeyOid(table),
                    table.primaryKeyName(),
                    table.primaryKey().stream().map(columns::get).toList(),
                    true,
                    true,
                    true,
                    List.of(),
                    null));
        }
        for (TableDefinition.Index index : table.indexes()) {
            indexes.add(convertIndex(index, columns, table.uniqueConstraints()));
        }
        List<Check> checks = table.checks().stream()
                .map(check -> new Check(
                        check.name(),
                        formatPredicate(check.predicate(), columns),
                        Expressions.collectColumns(check.predicate()).stream()
                                .mapToObj(columns::get)
                                .toList()))
                .toList();
        return new CatalogRelation(
                table.id(),
                table.name(),
                "r",
                columns.stream().filter(column -> !column.hidden()).toList(),
                indexes,
                checks,
                columns);
    }

    private static CatalogRelation describeView(ViewDefinition view) {
        List<SqlType> types = view.plan().types();
        List<ColumnDefinition> columns = IntStream.range(0, view.columnNames().size())
                .mapToObj(index -> ColumnDefinition.of(view.columnNames().get(index), types.get(index)))
                .toList();
        return new CatalogRelation(
                view.id(),
                view.name(),
                view.materialized() ? "m" : "v",
                columns,
                view.indexes().stream()
                        .map(index -> convertIndex(index, columns, List.of()))
                        .toList(),
                List.of());
    }

    private static Index convertIndex(
            TableDefinition.Index index,
            List<ColumnDefinition> columns,
            List<TableDefinition.UniqueConstraint> constraints) {
        Optional<TableDefinition.UniqueConstraint> constraint = constraints.stream()
                .filter(candidate -> candidate.name().equals(index.name()))
                .findFirst();
        return new Index(
                index.id(),
                index.name(),
                index.isComputed()
                        ? index.listComputedKeys().stream()
                                .map(key -> describeKey(key, columns))
                                .toList()
                        : index.columns().stream().map(columns::get).toList(),
                constraint.isPresent(),
                constraint.filter(unique -> !unique.indexOnly()).isPresent(),
                constraint.filter(TableDefinition.UniqueConstraint::primary).isPresent(),
                index.keys(),
                index.predicate() == null ? null : formatPredicate(index.predicate(), columns));
    }

    private static ColumnDefinition describeKey(Expression key, List<ColumnDefinition> columns) {
        return key instanceof Expression.Column column
                ? columns.get(column.index())
                : ColumnDefinition.createHidden(
                        ExpressionPrinter.printIndexKey(
                                key,
                                position -> Texts.quoteIdentifier(
                                        columns.get(position).name())),
                        key.type());
    }

    private static String formatPredicate(Expression predicate, List<ColumnDefinition> columns) {
        return ExpressionPrinter.printExpression(
                predicate, column -> Texts.quoteIdentifier(columns.get(column).name()));
    }

    private static CatalogRelation describeIndex(Index index) {
        return new CatalogRelation(
                index.oid,
                index.name,
                "i",
                index.columns.stream()
                        .map(column -> ColumnDefinition.of(
                                column.hidden() ? nameExpression(column.name()) : column.name(), column.type()))
                        .toList(),
                List.of(),
                List.of());
    }

    /** The attribute of an index for the expression {@code text} has the name of its function. */
    private static String nameExpression(String text) {
        return text.startsWith("(") ? "expr" : Ascii.toLowerCase(text.substring(0, text.indexOf('(')));
    }
}
