package dev.tidemark.worker;

import dev.tidemark.commit.change.RowLocalWrite;
import dev.tidemark.commit.format.ControlRecord;
import dev.tidemark.commit.format.RowChange;
import dev.tidemark.commit.protocol.WorkerProtocol;
import dev.tidemark.core.KeyCodec;
import dev.tidemark.core.Row;
import dev.tidemark.core.SqlType;
import dev.tidemark.core.Update;
import dev.tidemark.dataflow.source.ReadSpec;
import dev.tidemark.sql.catalog.Catalog;
import dev.tidemark.sql.catalog.ColumnDefinition;
import dev.tidemark.sql.catalog.SystemTables;
import dev.tidemark.sql.catalog.TableDefinition;
import dev.tidemark.sql.catalog.TableKind;
import dev.tidemark.sql.expression.Expression;
import dev.tidemark.sql.plan.Accumulation;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/** The tables of the tests: {@code items (id, category, amount, label)} and an accumulation table. */
public final class TestSchema {
    public static final int ITEMS_ID = SystemTables.FIRST_USER_ID;
    public static final int TOTALS_ID = ITEMS_ID + 1;
    public static final int FIRST_FREE_ID = ITEMS_ID + 2;
    public static final int ID = 0;
    public static final int CATEGORY = 1;
    public static final int AMOUNT = 2;
    public static final int LABEL = 3;

    /** Counts the items and sums their amounts by category. */
    public static final Accumulation AMOUNT_BY_CATEGORY =
            new Accumulation(null, List.of(createColumn(CATEGORY)), List.of(createColumn(AMOUNT)));

    /** Groups the items by category, amount and 12 copies of the label. */
    public static final Accumulation REPEATED_LABELS = new Accumulation(
            null,
            Stream.concat(
                            Stream.of(createColumn(CATEGORY), createColumn(AMOUNT)),
                            Collections.nCopies(12, new Expression.Column(LABEL, SqlType.TEXT)).stream())
                    .toList(),
            List.of());

    public static final List<ColumnDefinition> ITEM_COLUMNS = List.of(
            ColumnDefinition.of("id", SqlType.INT8).withNotNull(true),
            ColumnDefinition.of("category", SqlType.INT8),
            ColumnDefinition.of("amount", SqlType.INT8),
            ColumnDefinition.of("label", SqlType.TEXT));

    public static final TableDefinition TOTALS =
            defineTable(TOTALS_ID, TableKind.ACCUMULATION, ITEM_COLUMNS.subList(0, 3), List.of(), List.of());

    private TestSchema() {}

    public static Expression createColumn(int index) {
        return new Expression.Column(index, SqlType.INT8);
    }

    public static TableDefinition defineItems(
            List<ColumnDefinition> columns,
            List<TableDefinition.Index> indexes,
            List<TableDefinition.LocalAccumulation> accumulations) {
        return defineTable(ITEMS_ID, TableKind.BASE, columns, indexes, accumulations);
    }

    /** Returns the items table with one index, on {@code column}. */
    public static TableDefinition defineIndexedItems(int column) {
        var index = new TableDefinition.Index(FIRST_FREE_ID, "index", List.of(column));
        return defineItems(ITEM_COLUMNS, List.of(index), List.of());
    }

    /** Returns the request for one page of a DELETE of the rows that {@code spec} selects from {@code table}. */
    public static WorkerProtocol.ReadRequest createDeleteRequest(
            TableDefinition table, ReadSpec spec, WorkerProtocol.PartitionCursor cursor, long timestamp) {
        List<Expression> columns = IntStream.range(0, table.columns().size())
                .<Expression>mapToObj(index ->
                        new Expression.Column(index, table.columns().get(index).type()))
                .toList();
        Expression noRow = new Expression.Constant(null, SqlType.RECORD);
        Expression output = new Expression.Tuple(
                List.of(new Expression.Tuple(columns, SqlType.RECORD), noRow, noRow), SqlType.RECORD);
        RowLocalWrite write = new RowLocalWrite(List.of(new RowLocalWrite.Step(output, false)), table, 0);
        return new WorkerProtocol.ReadRequest(spec, List.of(cursor), null, timestamp, false, columns.size(), write);
    }

    public static ControlRecord createCatalogChange(TableDefinition... userTables) {
        Map<Integer, TableDefinition> tables = new HashMap<>(Catalog.INITIAL.tables());
        Arrays.stream(userTables).forEach(table -> tables.put(table.id(), table));
        return new ControlRecord.CatalogChanged(
                new Catalog(1, Integer.MAX_VALUE, tables, Map.of(), Map.of(), Map.of()));
    }

    /** Returns an item whose other columns follow from {@code id}. */
    public static Row createItem(long id) {
        return Row.of(id, id % 10, id, "item " + id);
    }

    public static List<RowChange> createInsertions(long fromId, long toId) {
        return LongStream.range(fromId, toId)
                .mapToObj(id -> new RowChange(KeyCodec.encode(id), null, createItem(id)))
                .toList();
    }

    public static List<RowChange> createDeletions(long fromId, long toId) {
        return LongStream.range(fromId, toId)
                .mapToObj(id -> new RowChange(KeyCodec.encode(id), createItem(id), null))
                .toList();
    }

    public static List<Update> createUpdates(long fromId, long toId, long diff) {
        return LongStream.range(fromId, toId)
                .mapToObj(id -> new Update(createItem(id), diff))
                .toList();
    }

    private static TableDefinition defineTable(
            int id,
            TableKind kind,
            List<ColumnDefinition> columns,
            List<TableDefinition.Index> indexes,
            List<TableDefinition.LocalAccumulation> accumulations) {
        String name = "table" + id;
        return new TableDefinition(
                id, name, kind, columns, List.of(ID), name, indexes, List.of(), List.of(), accumulations);
    }
}
