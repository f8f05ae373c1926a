package dev.tidemark.commit.change;

import com.google.common.math.LongMath;
import dev.tidemark.core.Limits;
import dev.tidemark.core.Row;
import dev.tidemark.core.SqlError;
import dev.tidemark.core.SqlState;
import dev.tidemark.core.Update;
import dev.tidemark.core.memory.MemoryContext;
import dev.tidemark.dataflow.source.AdditiveRows;
import dev.tidemark.dataflow.source.CorrectedCopy;
import dev.tidemark.dataflow.source.Cursors;
import dev.tidemark.dataflow.source.DataSource;
import dev.tidemark.dataflow.source.PackedRows;
import dev.tidemark.dataflow.source.ReadShortcut;
import dev.tidemark.dataflow.source.ReadSpec;
import dev.tidemark.dataflow.source.UpdateCursor;
import dev.tidemark.sql.catalog.Catalog;
import dev.tidemark.sql.catalog.TableDefinition;
import dev.tidemark.sql.catalog.TableKind;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The tables as one statement of a transaction sees them: committed rows plus the changes of the earlier statements.
 *
 * @param current those changes at {@code currentTimestamp}
 * @param previous those changes at the timestamp from which the statement is catching up
 */
record OverlaySource(DataSource committed, Catalog catalog, long currentTimestamp, Overlay current, Overlay previous)
        implements DataSource {
    @Override
    public UpdateCursor read(ReadSpec spec, long timestamp) {
        TableDefinition table = getReadableTable(spec);
        List<Update> ownUpdates = (timestamp == currentTimestamp ? current : previous).selectUpdates(spec, table);
        if (ownUpdates.isEmpty()) {
            return committed.read(spec, timestamp);
        }
        if (spec.reduction() instanceof ReadSpec.Accumulate) {
            return addToGroups(committed.read(spec, timestamp), spec, ownUpdates);
        }
        Set<Row> retractedRows = new HashSet<>();
        List<Update> insertions = new ArrayList<>();
        for (Update update : ownUpdates) {
            if (update.diff() < 0) {
                retractedRows.add(update.row());
            } else {
                insertions.add(update);
            }
        }
        return new AdjustedCursor(
                committed.read(extendLimit(spec, retractedRows.size()), timestamp), retractedRows, insertions);
    }

    @Override
    public UpdateCursor read(ReadSpec spec, long timestamp, ReadShortcut shortcut) {
        Overlay ownChanges = timestamp == currentTimestamp ? current : previous;
        if (shortcut.premises().stream()
                .anyMatch(premise -> !ownChanges
                        .selectUpdates(premise, getReadableTable(premise))
                        .isEmpty())) {
            return read(spec, timestamp);
        }
        List<Update> ownUpdates = ownChanges.selectUpdates(spec, getReadableTable(spec));
        if (ownUpdates.isEmpty()) {
            return committed.read(spec, timestamp, shortcut);
        }
        return spec.reduction() instanceof ReadSpec.Accumulate
                ? addToGroups(committed.read(spec, timestamp, shortcut), spec, ownUpdates)
                : read(spec, timestamp);
    }

    @Override
    public List<Update> readPacked(ReadSpec spec, ReadSpec.Columns columns, long timestamp) {
        List<Update> ownUpdates =
                (timestamp == currentTimestamp ? current : previous).selectUpdates(spec, getReadableTable(spec));
        List<Update> packed = committed.readPacked(spec, columns, timestamp);
        return ownUpdates.isEmpty() ? packed : PackedRows.applyChanges(packed, ownUpdates, columns);
    }

    @Override
    public UpdateCursor readChanges(ReadSpec spec, long afterTimestamp, long timestamp) {
        TableDefinition table = getReadableTable(spec);
        List<Update> ownUpdates = current.selectUpdates(spec, table);
        previous.selectUpdates(spec, table).forEach(update -> ownUpdates.add(new Update(update.row(), -update.diff())));
        UpdateCursor changes = committed.readChanges(spec, afterTimestamp, timestamp);
        return ownUpdates.isEmpty()
                ? changes
                : new AdjustedCursor(changes, Set.of(), Updates.accumulate(spec, Cursors.consolidate(ownUpdates)));
    }

    @Override
    public @Nullable DataSource openViewSource(long timestamp) {
        DataSource viewSource = committed.openViewSource(timestamp);
        Overlay ownChanges = timestamp == currentTimestamp ? current : previous;
        return viewSource == null
                ? null
                : new OverlaySource(viewSource, catalog, timestamp, ownChanges, new Overlay(MemoryContext.UNTRACKED));
    }

    @Override
    public @Nullable CorrectedCopy findSharedCopy(int copyId, long timestamp, CorrectedCopy.Corrector corrector) {
        return committed.findSharedCopy(copyId, timestamp - 1, corrector);
    }

    private TableDefinition getReadableTable(ReadSpec spec) {
        TableDefinition table = catalog.getTable(spec.tableId());
        if (!current.isReadable(table.id())
                && !(committed instanceof SpilledWrites.Source spilled && spilled.coversTable(table.id()))) {
            throw SqlError.of(
                            SqlState.PROGRAM_LIMIT_EXCEEDED,
                            "cannot read "
                                    + (table.kind() == TableKind.SYSTEM
                                            ? "a new or rewritten table"
                                            : "table \"" + table.name() + "\"")
                                    + " in a transaction that has written more than "
                                    + Limits.MAX_READABLE_WRITE_ROWS + " rows or " + Limits.MAX_READABLE_WRITE_BYTES
                                    + " bytes")
                    .withHint("Commit the large write first.")
                    .toException();
        }
        return table;
    }

    /** An overlay does not change while a statement reads it. */
    @Override
    public boolean isThreadSafe() {
        return committed.isThreadSafe();
    }

    /**
     * Adds {@code ownUpdates} to the additive rows of {@code spec}. The groups that they change come last, as sums, so that no operator
     * evaluates an expression for a row that the transaction has retracted.
     */
    private static UpdateCursor addToGroups(UpdateCursor additiveRows, ReadSpec spec, List<Update> ownUpdates) {
        int keyWidth = ((ReadSpec.Accumulate) Objects.requireNonNull(spec.reduction()))
                .accumulation()
                .keys()
                .size();
        Map<Row, Row> sums = new LinkedHashMap<>();
        Updates.accumulate(spec, ownUpdates)
                .forEach(update -> sums.put(update.row().slice(0, keyWidth), update.row()));
        Set<Row> changedKeys = new HashSet<>(sums.keySet());
        UpdateCursor unchangedGroups = Cursors.create(
                () -> {
                    List<Update> batch = additiveRows.next();
                    if (batch == null) {
                        return null;
                    }
                    List<Update> unchanged = new ArrayList<>(batch.size());
                    for (Update update : batch) {
                        Row key = update.row().slice(0, keyWidth);
                        if (changedKeys.contains(key)) {
                            sums.merge(key, update.row(), (left, right) -> AdditiveRows.add(left, right, keyWidth));
                        } else {
                            unchanged.add(update);
                        }
                    }
                    return unchanged;
                },
                additiveRows::close);
        return Cursors.concatenate(List.of(
                unchangedGroups,
                Cursors.defer(
                        Cursors.EMPTY,
                        () -> Cursors.fromIterator(sums.values().stream()
                                .map(row -> new Update(row, 1))
                                .iterator()))));
    }

    private static ReadSpec extendLimit(ReadSpec spec, int rowCount) {
        return spec.reduction() instanceof ReadSpec.TopRows top
                ? spec.withReduction(top.withLimit(LongMath.saturatedAdd(top.limit(), rowCount)))
                : spec;
    }

    /** Omits some rows of a cursor and appends others. */
    private static final class AdjustedCursor implements UpdateCursor {
        private final UpdateCursor base;
        private final Set<Row> omittedRows;
        private final UpdateCursor appended;
        private boolean baseFinished;

        AdjustedCursor(UpdateCursor base, Set<Row> omittedRows, List<Update> appendedUpdates) {
            this.base = base;
            this.omittedRows = omittedRows;
            this.appended = UpdateCursor.of(appendedUpdates);
        }

        @Override
        public @Nullable List<Update> next() {
            List<Update> batch = baseFinished ? null : base.next();
            if (batch == null) {
                baseFinished = true;
                return appended.next();
            }
            return omittedRows.isEmpty()
                    ? batch
                    : batch.stream()
                            .filter(update -> !omittedRows.contains(update.row()))
                            .toList();
        }

        @Override
        public void close() {
            base.close();
        }
    }
}
