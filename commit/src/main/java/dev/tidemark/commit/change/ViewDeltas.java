package dev.tidemark.commit.change;

import com.google.common.collect.Iterables;
import dev.tidemark.commit.format.LogFormat;
import dev.tidemark.commit.format.RowChange;
import dev.tidemark.commit.protocol.SequencerRequest;
import dev.tidemark.core.Bytes;
import dev.tidemark.core.Multiset;
import dev.tidemark.core.Row;
import dev.tidemark.core.Update;
import dev.tidemark.dataflow.source.Accumulator;
import dev.tidemark.dataflow.source.KeyCondition;
import dev.tidemark.dataflow.source.ReadSpec;
import dev.tidemark.dataflow.source.UpdateCursor;
import dev.tidemark.sql.catalog.TableDefinition;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Computes what the changes of one or more transactions add to the immediate views. For a join of A and B that is
 * {@code ΔA ⋈ B + (A + ΔA) ⋈ ΔB}, where A and B are committed rows. Not thread-safe.
 */
public final class ViewDeltas {
    /** With more join keys, all changes of a table are read and filtered here. */
    private static final int MAX_SENT_KEY_COUNT = 1024;

    private final @Nullable ViewDeltas earlier;
    private final Consumer<TableUpdate> output;
    private final Map<Integer, State> states = new LinkedHashMap<>(4);
    private ImmediateViews views;

    /**
     * @param earlier has the changes that precede these, and gets no further ones
     * @param output receives additive rows
     */
    public ViewDeltas(ImmediateViews views, @Nullable ViewDeltas earlier, Consumer<TableUpdate> output) {
        this.views = views;
        this.earlier = earlier;
        this.output = output;
    }

    /** The tables that have changes so far must have the same views in {@code newViews}. */
    public void setViews(ImmediateViews newViews) {
        views = newViews;
        states.keySet().removeIf(tableId -> !views.isCopyTable(tableId));
    }

    public void addChange(int tableId, RowChange change) {
        Row oldRow = change.oldRow();
        Row newRow = change.newRow();
        for (ImmediateView view : views.listViews(tableId)) {
            int inputIndex = view.findInputIndex(tableId);
            if (oldRow != null && newRow != null && !view.isAffectedBy(inputIndex, oldRow, newRow)) {
                continue;
            }
            if (oldRow != null) {
                getState(view).addRow(inputIndex, oldRow, -1);
            }
            if (newRow != null) {
                getState(view).addRow(inputIndex, newRow, 1);
            }
        }
    }

    public void addUpdate(int tableId, Row row, long diff) {
        for (ImmediateView view : views.listViews(tableId)) {
            getState(view).addRow(view.findInputIndex(tableId), row, diff);
        }
    }

    public void addChunk(SequencerRequest.ChunkData chunk) {
        if (views.hasInput(chunk.tableId())) {
            LogFormat.readUpdates(chunk.updates(), (row, diff) -> addUpdate(chunk.tableId(), row, diff));
        }
    }

    /** Returns the number of distinct rows that await their look-up. */
    public int countPendingRows() {
        return states.values().stream().mapToInt(State::countPendingRows).sum();
    }

    /** Outputs the deltas of the changes since the last call. {@code lookup} reads committed rows, which must not have changed since then, except through {@link #advance}. */
    public void flush(Function<ReadSpec, UpdateCursor> lookup) {
        states.values().forEach(state -> state.flush(lookup));
    }

    /** Corrects the flushed deltas for the committed changes that {@code changeReader} returns. */
    public void advance(Function<ReadSpec, UpdateCursor> changeReader) {
        states.values().forEach(state -> state.advance(changeReader));
    }

    private State getState(ImmediateView view) {
        return states.computeIfAbsent(view.getTable().id(), _ -> new State(view));
    }

    private final class State {
        private final ImmediateView view;

        /** For each input of a join, the masked rows that await their look-up, and by join key those that have had it. */
        private final List<Multiset<Row>> pendingRows = new ArrayList<>(0);

        private final List<Map<Bytes, Multiset<Row>>> joinedRows = new ArrayList<>(0);
        private @Nullable Accumulator accumulator;

        State(ImmediateView view) {
            this.view = view;
            for (int index = 0; view.isJoin() && index < 2; index++) {
                pendingRows.add(new Multiset<>());
                joinedRows.add(new HashMap<>(2));
            }
        }

        int countPendingRows() {
            return pendingRows.stream().mapToInt(Multiset::getDistinctCount).sum();
        }

        void addRow(int inputIndex, Row row, long diff) {
            if (view.isJoin()) {
                pendingRows.get(inputIndex).add(view.maskRow(inputIndex, row), diff);
            } else {
                accumulateRow(row, diff);
            }
        }

        void flush(Function<ReadSpec, UpdateCursor> lookup) {
            for (int index = 0; index < pendingRows.size(); index++) {
                if (!pendingRows.get(index).isEmpty()) {
                    joinPendingRows(index, lookup);
                }
            }
            drainAccumulator();
        }

        void advance(Function<ReadSpec, UpdateCursor> changeReader) {
            for (int index = 0; index < joinedRows.size(); index++) {
                Map<Bytes, Multiset<Row>> rows = joinedRows.get(index);
                if (!rows.isEmpty()) {
                    ReadSpec spec = rows.size() > MAX_SENT_KEY_COUNT
                            ? ReadSpec.of(view.getInput(1 - index).tableId(), KeyCondition.ALL)
                            : view.createLookup(1 - index, Set.copyOf(rows.keySet()));
                    joinCommittedRows(index, rows, changeReader.apply(spec));
                }
            }
            drainAccumulator();
        }

        private void joinPendingRows(int inputIndex, Function<ReadSpec, UpdateCursor> lookup) {
            Map<Bytes, Multiset<Row>> rowsByKey = new HashMap<>(2);
            pendingRows.set(inputIndex, new Multiset<>()).forEach((row, diff) -> {
                Bytes key = view.encodeJoinKey(inputIndex, row);
                if (key != null) {
                    rowsByKey.computeIfAbsent(key, _ -> new Multiset<>()).add(row, diff);
                }
            });
            for (List<Bytes> keys :
                    Iterables.partition(rowsByKey.keySet(), Math.clamp(rowsByKey.size(), 1, MAX_SENT_KEY_COUNT))) {
                joinCommittedRows(
                        inputIndex, rowsByKey, lookup.apply(view.createLookup(1 - inputIndex, Set.copyOf(keys))));
            }
            State earlierState =
                    earlier == null ? null : earlier.states.get(view.getTable().id());
            rowsByKey.forEach((key, rows) -> {
                joinOwnRows(inputIndex, rows, joinedRows.get(1 - inputIndex).get(key));
                if (earlierState != null) {
                    joinOwnRows(
                            inputIndex,
                            rows,
                            earlierState.joinedRows.get(1 - inputIndex).get(key));
                }
                Multiset<Row> known = joinedRows.get(inputIndex).putIfAbsent(key, rows);
                if (known != null) {
                    rows.forEach(known::add);
                }
            });
        }

        private void joinCommittedRows(int inputIndex, Map<Bytes, Multiset<Row>> rowsByKey, UpdateCursor otherRows) {
            otherRows.drain(other -> {
                Bytes key = view.encodeJoinKey(1 - inputIndex, other.row());
                Multiset<Row> rows = key == null ? null : rowsByKey.get(key);
                if (rows != null) {
                    joinRow(inputIndex, rows, view.maskRow(1 - inputIndex, other.row()), other.diff());
                }
            });
        }

        private void joinOwnRows(int inputIndex, Multiset<Row> rows, @Nullable Multiset<Row> otherRows) {
            if (otherRows != null) {
                otherRows.forEach((other, otherDiff) -> joinRow(inputIndex, rows, other, otherDiff));
            }
        }

        private void joinRow(int inputIndex, Multiset<Row> rows, Row other, long otherDiff) {
            rows.forEach((row, diff) -> accumulateRow(
                    inputIndex == 0 ? row.concat(other) : other.concat(row), Math.multiplyExact(diff, otherDiff)));
        }

        private void accumulateRow(Row row, long diff) {
            if (accumulator == null) {
                accumulator = view.acquireAccumulator();
            }
            accumulator.add(row, diff);
            if (accumulator.isFull()) {
                drainAccumulator();
            }
        }

        private void drainAccumulator() {
            if (accumulator == null) {
                return;
            }
            List<Update> additions = accumulator.drain();
            view.releaseAccumulator(accumulator);
            accumulator = null;
            TableDefinition table = view.getTable();
            for (Update addition : additions) {
                output.accept(
                        new TableUpdate(table.id(), table.encodePrimaryKey(addition.row()), addition.row(), 1, false));
            }
        }
    }
}
