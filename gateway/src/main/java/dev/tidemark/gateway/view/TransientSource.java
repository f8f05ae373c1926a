package dev.tidemark.gateway.view;

import com.google.common.base.Verify;
import com.google.common.collect.ContiguousSet;
import com.google.common.collect.Lists;
import dev.tidemark.commit.change.Updates;
import dev.tidemark.core.Bytes;
import dev.tidemark.core.Cancellation;
import dev.tidemark.core.Row;
import dev.tidemark.core.Update;
import dev.tidemark.dataflow.source.Cursors;
import dev.tidemark.dataflow.source.DataSource;
import dev.tidemark.dataflow.source.KeyCondition;
import dev.tidemark.dataflow.source.ReadSpec;
import dev.tidemark.dataflow.source.RowSelector;
import dev.tidemark.dataflow.source.UpdateCursor;
import dev.tidemark.sql.catalog.Catalog;
import dev.tidemark.sql.catalog.ColumnDefinition;
import dev.tidemark.sql.catalog.Publications;
import dev.tidemark.sql.catalog.TableDefinition;
import dev.tidemark.sql.logical.Relations;
import dev.tidemark.sql.plan.Plan;
import dev.tidemark.sql.plan.Plans;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Shows a dataflow the rows that a transaction has inserted and deleted. A commit timestamp can have several states, so the dataflow has
 * timestamps of its own, which count the states. One thread uses it.
 */
final class TransientSource implements DataSource {
    private final DataSource committed;
    private final Catalog catalog;
    private final Set<Integer> selfJoinedIds = new HashSet<>();
    private State previous;
    private State current;
    private long dataflowTimestamp = 1;

    /** The tables at {@code commitTimestamp} with further updates, by table id. */
    private record State(long commitTimestamp, Map<Integer, List<Update>> updatesByTableId) {}

    TransientSource(DataSource committed, Catalog catalog, Plan plan, long startTimestamp) {
        this.committed = committed;
        this.catalog = catalog;
        current = new State(startTimestamp, Map.of());
        previous = current;
        Set<Integer> scannedIds = new HashSet<>();
        Plans.visitNodes(plan, node -> {
            if (node instanceof Plan.Scan scan && !scannedIds.add(scan.tableId())) {
                selfJoinedIds.add(scan.tableId());
            }
        });
    }

    /** Returns the tables of {@code plan} whose rows it neither aggregates nor ranks, which would give results that no commit has had. */
    static Set<Integer> selectTables(Plan plan) {
        Set<Integer> tableIds = Plans.collectTableIds(plan);
        Plans.visitNodes(plan, node -> {
            if (node instanceof Plan.Aggregate || node instanceof Plan.TopK || node instanceof Plan.Ordinal) {
                tableIds.removeAll(Plans.collectTableIds(node));
            }
        });
        return tableIds;
    }

    long getDataflowTimestamp() {
        return dataflowTimestamp;
    }

    /** Moves to the tables at {@code commitTimestamp} with {@code updatesByTableId}, and returns the new dataflow timestamp. */
    long advanceState(long commitTimestamp, Map<Integer, List<Update>> updatesByTableId) {
        previous = current;
        current = new State(commitTimestamp, updatesByTableId);
        return ++dataflowTimestamp;
    }

    /**
     * Returns the updates of the states that show {@code storedRows}, which has the versions of each row in order. A table that the plan reads
     * twice never has two rows with one key: each state has the next version of every row, in place of any committed one.
     */
    List<Map<Integer, List<Update>>> listStates(Map<Integer, List<Row>> storedRows) {
        Map<Integer, Collection<List<Row>>> versionsByTableId = new HashMap<>();
        Map<Integer, List<Update>> commonUpdates = new HashMap<>();
        storedRows.forEach((tableId, stored) -> {
            TableDefinition table = catalog.getTable(tableId);
            List<Row> rows = Lists.transform(stored, row -> resizeRow(row, table.columns()));
            List<Update> updates = new ArrayList<>();
            commonUpdates.put(tableId, updates);
            if (!selfJoinedIds.contains(tableId)) {
                rows.forEach(row -> updates.add(new Update(row, 1)));
                return;
            }
            List<Integer> addedKey = Publications.listKeyColumns(table);
            List<Integer> key = addedKey.isEmpty() ? table.primaryKey() : addedKey;
            Map<Bytes, List<Row>> versionsByKey = rows.stream()
                    .collect(Collectors.groupingBy(
                            row -> Publications.encodeVisibleKey(table, row), LinkedHashMap::new, Collectors.toList()));
            versionsByTableId.put(tableId, versionsByKey.values());
            committed
                    .read(
                            ReadSpec.of(tableId, new KeyCondition.Equal(key, Set.copyOf(versionsByKey.keySet()))),
                            current.commitTimestamp())
                    .drain(update -> updates.add(new Update(update.row(), -update.diff())));
        });
        int stateCount = versionsByTableId.values().stream()
                .flatMap(Collection::stream)
                .mapToInt(List::size)
                .reduce(1, Math::max);
        return Lists.transform(ContiguousSet.closedOpen(0, stateCount).asList(), index -> {
            Map<Integer, List<Update>> state = new HashMap<>(commonUpdates);
            versionsByTableId.forEach((tableId, rows) -> state.merge(
                    tableId,
                    rows.stream()
                            .map(versions -> new Update(versions.get(Math.min(index, versions.size() - 1)), 1))
                            .toList(),
                    Relations::concat));
            return state;
        });
    }

    @Override
    public UpdateCursor read(ReadSpec spec, long timestamp) {
        State state = getState(timestamp);
        List<Update> updates = selectUpdates(state, spec, 1);
        UpdateCursor rows = committed.read(spec, state.commitTimestamp());
        if (!(spec.reduction() instanceof ReadSpec.Accumulate)
                && updates.stream().anyMatch(update -> update.diff() < 0)) {
            // A read has no retractions.
            Set<Row> hiddenRows = updates.stream()
                    .filter(update -> update.diff() < 0)
                    .map(Update::row)
                    .collect(Collectors.toSet());
            rows = Cursors.mapUpdates(rows, new Cancellation(), (update, output) -> {
                if (!hiddenRows.contains(update.row())) {
                    output.add(update);
                }
            });
            updates = updates.stream().filter(update -> update.diff() > 0).toList();
        }
        return appendUpdates(rows, spec, updates);
    }

    @Override
    public UpdateCursor readChanges(ReadSpec spec, long afterTimestamp, long timestamp) {
        State from = getState(afterTimestamp);
        State to = getState(timestamp);
        return appendUpdates(
                from.commitTimestamp() == to.commitTimestamp()
                        ? Cursors.EMPTY
                        : committed.readChanges(spec, from.commitTimestamp(), to.commitTimestamp()),
                spec,
                Cursors.consolidate(Relations.concat(selectUpdates(from, spec, -1), selectUpdates(to, spec, 1))));
    }

    private State getState(long timestamp) {
        Verify.verify(
                timestamp == dataflowTimestamp || timestamp == dataflowTimestamp - 1,
                "state %s is read at state %s",
                timestamp,
                dataflowTimestamp);
        return timestamp == dataflowTimestamp ? current : previous;
    }

    private static List<Update> selectUpdates(State state, ReadSpec spec, int sign) {
        if (!(state.updatesByTableId().get(spec.tableId()) instanceof List<Update> updates)) {
            return List.of();
        }
        RowSelector selector = RowSelector.compile(spec);
        return updates.stream()
                .filter(update -> selector.matches(update.row()))
                .map(update -> new Update(update.row(), sign * update.diff()))
                .toList();
    }

    private static UpdateCursor appendUpdates(UpdateCursor cursor, ReadSpec spec, List<Update> updates) {
        return updates.isEmpty()
                ? cursor
                : Cursors.concatenate(List.of(cursor, UpdateCursor.of(Updates.accumulate(spec, updates))));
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
