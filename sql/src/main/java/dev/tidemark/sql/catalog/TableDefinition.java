package dev.tidemark.sql.catalog;

import dev.tidemark.core.Bytes;
import dev.tidemark.core.Row;
import dev.tidemark.core.SqlType;
import dev.tidemark.core.codec.KeyCodec;
import dev.tidemark.sql.expression.Expression;
import dev.tidemark.sql.plan.Accumulation;
import java.util.List;

/** A stored table, hash-partitioned by its primary key. Ids are unique among all catalog objects and never reused. */
public record TableDefinition(
        int id,
        String name,
        TableKind kind,
        List<ColumnDefinition> columns,
        List<Integer> primaryKey,
        String primaryKeyName,
        List<Index> indexes,
        List<UniqueConstraint> uniqueConstraints,
        List<CheckConstraint> checks,
        List<LocalAccumulation> accumulations) {
    /** An ordered index that each replica derives from its own rows. */
    public record Index(int id, String name, List<Integer> columns) {}

    /** A constraint whose keys are stored in the {@link TableKind#UNIQUE_KEYS} table {@code keyTableId}. */
    public record UniqueConstraint(String name, List<Integer> columns, int keyTableId) {}

    /** A predicate that no row may make false. */
    public record CheckConstraint(String name, Expression predicate) {}

    /** Partial aggregates that each replica maintains over its own rows, for a materialized view. */
    public record LocalAccumulation(int id, Accumulation accumulation) {}

    public Bytes encodePrimaryKey(Row row) {
        return KeyCodec.encodeColumns(row, primaryKey);
    }

    public List<SqlType> getColumnTypes() {
        return columns.stream().map(ColumnDefinition::type).toList();
    }
}
