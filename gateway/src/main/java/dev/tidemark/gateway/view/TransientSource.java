package dev.tidemark.gateway.view;

import dev.tidemark.commit.change.Updates;
import dev.tidemark.core.Row;
import dev.tidemark.core.Update;
import dev.tidemark.dataflow.source.Cursors;
import dev.tidemark.dataflow.source.DataSource;
import dev.tidemark.dataflow.source.ReadSpec;
import dev.tidemark.dataflow.source.RowSelector;
import dev.tidemark.dataflow.source.UpdateCursor;
import dev.tidemark.sql.catalog.Catalog;
import dev.tidemark.sql.catalog.ColumnDefinition;
import dev.tidemark.sql.plan.Plan;
import dev.tidemark.sql.plan.Plans;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Shows a dataflow the rows that a transaction has inserted and deleted. Each commit timestamp has one <em>dataflow timestamp</em> for each
 * {@link Step}. One thread uses it.
 */
final class TransientSource implements DataSource {
    private static final int STEP_COUNT = Step.values().length;

    private final DataSource committed;
    private final Catalog catalog;
    private final Map<Integer, List<Row>> rowsByTableId = new HashMap<>();

    /** The states of the tables at one commit timestamp. A dataflow may skip the last two. */
    enum Step {
        COMMITTED,
        ROWS_ADDED,
        ROWS_REMOVED;

        long toDataflowTimestamp(long commitTimestamp) {
            return commitTimestamp * STEP_COUNT + ordinal();
        }
    }

    TransientSource(DataSource committed, Catalog catalog) {
        this.committed = committed;
        this.catalog = catalog;
    }

    /** Returns the tables of {@code plan} whose rows it neither aggregates nor ranks, which would give results that no commit has had. */
    static Set<Integer> selectTables(Plan plan) {
        Set<Integer> tableIds = Subscription.collectTableIds(plan);
        Plans.visitNodes(plan, node -> {
            if (node instanceof Plan.Aggregate || node instanceof Plan.TopK || node instanceof Plan.Ordinal) {
                tableIds.removeAll(Subscription.collectTableIds(node));
            }
        });
        return tableIds;
    }

    /** Sets the rows of the next {@link Step#ROWS_ADDED}, by table id. */
    void setRows(Map<Integer, List<Row>> storedRows) {
        rowsByTableId.clear();
        storedRows.forEach((tableId, rows) -> {
            List<ColumnDefinition> columns = catalog.getTable(tableId).columns();
            rowsByTableId.put(
                    tableId, rows.stream().map(row -> resizeRow(row, columns)).toList());
        });
    }

    @Override
    public UpdateCursor read(ReadSpec spec, long timestamp) {
        return addRows(committed.read(spec, timestamp / STEP_COUNT), spec, countRows(timestamp));
    }

    @Override
    public UpdateCursor readChanges(ReadSpec spec, long afterTimestamp, long timestamp) {
        return addRows(
                afterTimestamp / STEP_COUNT == timestamp / STEP_COUNT
                        ? Cursors.EMPTY
                        : committed.readChanges(spec, afterTimestamp / STEP_COUNT, timestamp / STEP_COUNT),
                spec,
                countRows(timestamp) - countRows(afterTimestamp));
    }

    /** Returns the multiplicity of each transient row at the dataflow's {@code timestamp}. */
    private static int countRows(long timestamp) {
        return timestamp % STEP_COUNT == Step.ROWS_ADDED.ordinal() ? 1 : 0;
    }

    private UpdateCursor addRows(UpdateCursor updates, ReadSpec spec, int diff) {
        if (diff == 0 || !(rowsByTableId.get(spec.tableId()) instanceof List<Row> rows)) {
            return updates;
        }
        List<Update> selected = rows.stream()
                .filter(RowSelector.compile(spec)::matches)
                .map(row -> new Update(row, diff))
                .toList();
        return Cursors.concatenate(List.of(updates, UpdateCursor.of(Updates.accumulate(spec, selected))));
    }

    /** Columns may have been added before or after the subscription was planned. */
    private static Row resizeRow(Row row, List<ColumnDefinition> columns) {
        @Nullable Object[] values = Arrays.copyOf(row.getValues(), columns.size());
        for (int index = row.getWidth(); index < values.length; index++) {
            values[index] = columns.get(index).missingValue();
        }
        return Row.of(values);
    }
}
