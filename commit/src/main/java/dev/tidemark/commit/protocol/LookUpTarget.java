package dev.tidemark.commit.protocol;

import dev.tidemark.commit.protocol.LookUpProtocol.LookUp;
import dev.tidemark.core.Bytes;
import dev.tidemark.core.KeyCodec;
import dev.tidemark.core.Row;
import dev.tidemark.core.Update;
import dev.tidemark.dataflow.source.KeyCondition;
import dev.tidemark.dataflow.source.ReadSpec;
import dev.tidemark.dataflow.source.RowSelector;
import dev.tidemark.sql.catalog.TableDefinition;
import dev.tidemark.sql.expression.ComparisonOperator;
import dev.tidemark.sql.expression.Expression;
import dev.tidemark.sql.expression.Expressions;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A {@link ReadSpec} as one {@link LookUp} for each key of {@code condition}, and the {@code filter} and {@code columns} that
 * its caller applies to their rows.
 */
public record LookUpTarget(
        TableDefinition table,
        int keyspaceId,
        KeyCondition.Equal condition,
        @Nullable Expression filter,
        ReadSpec.@Nullable Columns columns) {
    /** More keys are cheaper in one request for each worker. */
    private static final int MAX_KEY_COUNT = 8;

    /** Returns null unless look-ups can answer {@code spec}, which reads {@code table}. */
    public static @Nullable LookUpTarget find(ReadSpec spec, TableDefinition table) {
        if (spec.reduction() instanceof ReadSpec.Accumulate accumulate) {
            return accumulate.stored() instanceof ReadSpec.StoredAccumulation stored
                            && stored.condition() instanceof KeyCondition.Equal equal
                            && hasFewKeys(equal)
                            && areFirstColumns(equal.columns())
                    ? new LookUpTarget(table, stored.accumulationId(), equal, stored.filter(), null)
                    : null;
        }
        ReadSpec.Columns columns = spec.reduction() instanceof ReadSpec.Columns selected ? selected : null;
        if ((spec.reduction() != null && columns == null)
                || !(spec.condition() instanceof KeyCondition.Equal equal)
                || !hasFewKeys(equal)) {
            return null;
        }
        Integer keyspaceId = findKeyspaceId(table, equal.columns(), spec.filter());
        return keyspaceId == null ? null : new LookUpTarget(table, keyspaceId, equal, spec.filter(), columns);
    }

    /** Returns whether each key has at most one row, in the partition of that key. */
    public boolean isByPrimaryKey() {
        return keyspaceId == table.id()
                && condition.columns().size() == table.primaryKey().size();
    }

    public LookUp createLookUp(Bytes key, Bytes partitions, long timestamp, long maxLagMicros) {
        return new LookUp(
                table.id(),
                keyspaceId,
                condition.columns().size(),
                key,
                partitions,
                timestamp,
                maxLagMicros,
                table.columns().size());
    }

    /** Returns the result of the read, given the {@code rows} of all its look-ups. */
    public List<Update> selectRows(List<Row> rows) {
        RowSelector selector =
                filter == null || rows.isEmpty() || repeatsKey(filter) ? null : RowSelector.compile(condition, filter);
        List<Update> updates = new ArrayList<>(rows.size());
        for (Row row : rows) {
            if (selector == null || selector.matchesFilter(row)) {
                updates.add(new Update(columns == null ? row : columns.projectRow(row), 1));
            }
        }
        return updates;
    }

    /** Returns whether {@code predicate} only compares the key column with the one key, which every row of the look-ups passes. */
    private boolean repeatsKey(Expression predicate) {
        return predicate instanceof Expression.Comparison comparison
                && comparison.operator() == ComparisonOperator.EQUAL
                && comparison.left() instanceof Expression.Column column
                && comparison.right() instanceof Expression.Constant constant
                && constant.value() != null
                && condition.columns().equals(List.of(column.index()))
                && condition.keys().size() == 1
                && condition.keys().contains(KeyCodec.encode(constant.value()));
    }

    private static boolean hasFewKeys(KeyCondition.Equal condition) {
        return !condition.columns().isEmpty()
                && !condition.keys().isEmpty()
                && condition.keys().size() <= MAX_KEY_COUNT;
    }

    private static boolean areFirstColumns(List<Integer> columns) {
        for (int index = 0; index < columns.size(); index++) {
            if (columns.get(index) != index) {
                return false;
            }
        }
        return true;
    }

    /** Returns null if no complete key starts with {@code columns}, or if {@code filter} may narrow the scan of a longer or partial one. */
    private static @Nullable Integer findKeyspaceId(
            TableDefinition table, List<Integer> columns, @Nullable Expression filter) {
        if (columns.equals(table.primaryKey())) {
            return table.id();
        }
        Integer keyspaceId = startsWith(table.primaryKey(), columns) ? table.id() : null;
        boolean hasNarrowerKey = keyspaceId != null;
        for (TableDefinition.Index index : table.indexes()) {
            if (index.predicate() != null) {
                hasNarrowerKey = true;
            } else if (startsWith(index.columns(), columns)) {
                keyspaceId = keyspaceId == null ? index.id() : keyspaceId;
                hasNarrowerKey |= index.columns().size() > columns.size();
            }
        }
        return hasNarrowerKey
                        && filter != null
                        && !Expressions.collectColumns(filter).stream().allMatch(columns::contains)
                ? null
                : keyspaceId;
    }

    private static boolean startsWith(List<Integer> keyColumns, List<Integer> columns) {
        return keyColumns.size() >= columns.size()
                && keyColumns.subList(0, columns.size()).equals(columns);
    }
}
