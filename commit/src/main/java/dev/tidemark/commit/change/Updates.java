package dev.tidemark.commit.change;

import com.google.common.base.Verify;
import dev.tidemark.commit.format.RowChange;
import dev.tidemark.core.Bytes;
import dev.tidemark.core.Row;
import dev.tidemark.core.Update;
import dev.tidemark.dataflow.source.Accumulator;
import dev.tidemark.dataflow.source.AdditiveRows;
import dev.tidemark.dataflow.source.Cursors;
import dev.tidemark.dataflow.source.KeyCondition;
import dev.tidemark.dataflow.source.PackedRows;
import dev.tidemark.dataflow.source.ReadSpec;
import dev.tidemark.sql.catalog.TableDefinition;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Operations on lists of updates. */
public final class Updates {
    private Updates() {}

    /** Applies the accumulation of {@code spec}, if it has one, to updates that the spec selects. */
    public static List<Update> accumulate(ReadSpec spec, List<Update> updates) {
        if (updates.isEmpty() || !(spec.reduction() instanceof ReadSpec.Accumulate accumulate)) {
            return updates;
        }
        Accumulator accumulator = new Accumulator(accumulate);
        updates.forEach(update -> accumulator.add(update.row(), update.diff()));
        return accumulator.drain();
    }

    /** Returns {@code rows}, the result of {@code spec}, after {@code changes}, to which {@link #accumulate} was applied. */
    public static List<Update> applyChanges(ReadSpec spec, List<Update> rows, List<Update> changes) {
        if (spec.reduction() instanceof ReadSpec.Packed(ReadSpec.Columns columns)) {
            return PackedRows.applyChanges(rows, changes, columns);
        }
        List<Update> all = new ArrayList<>(rows);
        all.addAll(changes);
        if (spec.reduction() instanceof ReadSpec.Accumulate accumulate) {
            return sumAdditiveRows(all, accumulate.accumulation().keys().size());
        }
        List<Update> result = Cursors.consolidate(all);
        result.forEach(update -> Verify.verify(update.diff() == 1, "row has multiplicity %s", update.diff()));
        return result;
    }

    /** Adds the sides of {@code change} that {@code selector} accepts to {@code updates}, as a retraction and an insertion. */
    public static void addMatches(RowChange change, Predicate<Row> selector, List<Update> updates) {
        Row oldRow = change.oldRow();
        Row newRow = change.newRow();
        if (oldRow != null && selector.test(oldRow)) {
            updates.add(new Update(oldRow, -1));
        }
        if (newRow != null && selector.test(newRow)) {
            updates.add(new Update(newRow, 1));
        }
    }

    /** Returns the keys of {@code spec} if it selects by equality on the whole primary key of {@code table}. */
    public static @Nullable Set<Bytes> findPrimaryKeys(ReadSpec spec, TableDefinition table) {
        return spec.condition() instanceof KeyCondition.Equal equal
                        && equal.columns().equals(table.primaryKey())
                ? equal.keys()
                : null;
    }

    /** Sums the rows with identical keys. Like an {@link Accumulator}, it keeps apart 1.0 and 1.00. */
    static List<Update> sumAdditiveRows(List<Update> updates, int keyWidth) {
        Map<Row, Row> rowsByKey = new LinkedHashMap<>();
        for (Update update : updates) {
            Row row = update.row();
            rowsByKey.merge(row.slice(0, keyWidth), row, (left, right) -> AdditiveRows.add(left, right, keyWidth));
        }
        return rowsByKey.values().stream().map(row -> new Update(row, 1)).toList();
    }
}
