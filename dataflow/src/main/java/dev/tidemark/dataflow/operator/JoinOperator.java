package dev.tidemark.dataflow.operator;

import com.google.common.collect.Iterators;
import com.google.common.collect.Lists;
import com.google.common.collect.PeekingIterator;
import dev.tidemark.core.Bytes;
import dev.tidemark.core.Row;
import dev.tidemark.core.Update;
import dev.tidemark.dataflow.source.Cursors;
import dev.tidemark.dataflow.source.UpdateBatch;
import dev.tidemark.dataflow.source.UpdateCursor;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Deque;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Streams left rows past the right rows that they need.
 *
 * <p>The change of a join is (old left) join (right changes) plus (left changes) join (new right). The second term is the
 * same as a load. The first finds the old left rows in memory or, once they are too many, by a look-up at the old
 * timestamp.
 */
final class JoinOperator implements Operator {
    /** The most batches of left rows whose right rows are read at the same time. */
    private static final int MAX_OPEN_PROBES = 8;

    /** The most right changes whose left rows are read together. */
    private static final int MAX_SLICE_SIZE = 4 * Cursors.BATCH_SIZE;

    private static final int MAX_OPEN_SLICES = 4;

    private final JoinNode node;
    private final JoinMatcher matcher;
    private final Execution execution;
    private final Operator left;
    private final JoinRightState right;

    /** The left rows, or null if they are looked up or never needed. */
    private @Nullable RowIndex leftRows;

    /** Whether the left input is tracked whole. A look-up would also return rows whose keys the parent never loaded. */
    private boolean mayDropLeftRows;

    JoinOperator(JoinNode node, Execution execution) {
        this.node = node;
        this.matcher = node.matcher();
        this.execution = execution;
        this.left = node.left().start(execution);
        this.right = new JoinRightState(node.right(), matcher, execution);
        if (execution.isLive() && !node.rightConstant()) {
            leftRows = new RowIndex(matcher.getLeftKeys(), RowIndex.Storage.ENCODED, execution);
        }
    }

    @Override
    public UpdateCursor loadRows(@Nullable List<Row> keys, long timestamp) {
        mayDropLeftRows = keys == null;
        ProbeQueue probes = new ProbeQueue(left.loadRows(keys, timestamp), timestamp);
        if (node.opensRightEarly() && keys == null) {
            probes.pending.add(new Probe(List.of(), List.of(), right.requestAllRows(timestamp)));
        }
        return probes.openOutput();
    }

    @Override
    public void resume() {
        left.resume();
        leftRows = null;
        right.switchToLookups();
    }

    @Override
    public UpdateCursor advance(long afterTimestamp, long timestamp) {
        ChangeSlices slices = new ChangeSlices(
                execution.sortUpdates(
                        right.openChanges(afterTimestamp, timestamp),
                        matcher.getRightKeys().columns()),
                afterTimestamp,
                timestamp);
        return Cursors.concatenate(List.of(
                Cursors.flatten(slices::pollOutput, slices::close),
                new ProbeQueue(left.advance(afterTimestamp, timestamp), timestamp).openOutput()));
    }

    private void keepLeftRow(Bytes key, Update update) {
        if (leftRows == null) {
            return;
        }
        leftRows.add(key, update);
        if (mayDropLeftRows
                && leftRows.getEntryCount() > execution.getLimits().maxJoinRowCount()
                && node.leftLookup().get().indexed()) {
            leftRows.close();
            leftRows = null;
        }
    }

    /** Left updates, their keys, and the read of their right rows. */
    private record Probe(List<Update> updates, List<@Nullable Bytes> keys, JoinRightState.Request request) {}

    /** Joins left updates in order, and reads the right rows of later batches meanwhile. */
    private final class ProbeQueue {
        private UpdateCursor input;
        private boolean inputSorted;
        private final long timestamp;
        private final Deque<Probe> pending = new ArrayDeque<>(2);
        private Iterator<List<Update>> batches = Collections.emptyIterator();
        private boolean inputEnded;
        private long lastBatchBytes;

        /** Grows from 1, so that a LIMIT above the join does not pay for much read-ahead. */
        private int openProbeLimit = 1;

        ProbeQueue(UpdateCursor input, long timestamp) {
            this.input = input;
            this.timestamp = timestamp;
        }

        UpdateCursor openOutput() {
            return Cursors.flatten(this::joinNextProbe, () -> {
                input.close();
                pending.forEach(probe -> probe.request().close());
            });
        }

        private @Nullable UpdateCursor joinNextProbe() {
            fillQueue();
            Probe probe = pending.poll();
            if (probe == null) {
                return null;
            }
            openProbeLimit = Math.min(MAX_OPEN_PROBES, openProbeLimit + 1);
            RowIndex matches = probe.request().awaitRows();
            if (!inputSorted && right.prefersKeyOrder()) {
                pending.addFirst(probe);
                sortRemainingInput();
                return Cursors.EMPTY;
            }
            Iterator<@Nullable Bytes> keys = probe.keys().iterator();
            UpdateCursor output = execution.mapUpdates(UpdateCursor.of(probe.updates()), (update, rows) -> {
                Bytes key = keys.next();
                if (key != null) {
                    keepLeftRow(key, update);
                }
                matcher.joinRow(update, key, matches, execution.getContext(), rows);
            });
            return Cursors.withCloseAction(output, probe.request()::close);
        }

        /** Turns the rest of the join into a merge, which reads the spilled right rows once. */
        private void sortRemainingInput() {
            List<UpdateCursor> remaining = new ArrayList<>();
            for (Probe probe : pending) {
                // The right input already counts these rows as loaded.
                probe.request().awaitRows();
                probe.request().close();
                remaining.add(UpdateCursor.of(probe.updates()));
            }
            pending.clear();
            batches.forEachRemaining(batch -> remaining.add(UpdateCursor.of(batch)));
            remaining.add(inputEnded ? Cursors.withCloseAction(Cursors.EMPTY, input::close) : input);
            input = execution.sortUpdates(
                    Cursors.concatenate(remaining), matcher.getLeftKeys().columns());
            inputSorted = true;
            inputEnded = false;
        }

        private void fillQueue() {
            while (pending.size() < openProbeLimit && (pending.isEmpty() || mayReadAhead()) && hasNextBatch()) {
                if (right.isOverLimit()) {
                    if (!pending.isEmpty()) {
                        return;
                    }
                    right.changeStrategy(timestamp);
                }
                pending.add(startProbe(batches.next()));
            }
        }

        /** The batches in the queue are counted in no context, so it holds several only while they are small and memory is not scarce. */
        private boolean mayReadAhead() {
            return lastBatchBytes <= 2L * UpdateBatch.MAX_BYTES
                    && !execution.getLimits().memory().isScarce();
        }

        private boolean hasNextBatch() {
            while (!batches.hasNext() && !inputEnded) {
                List<Update> batch = input.next();
                inputEnded = batch == null;
                if (batch != null) {
                    lastBatchBytes = UpdateBatch.estimateHeapBytes(batch);
                    batches = Lists.partition(batch, Cursors.BATCH_SIZE).iterator();
                }
            }
            return batches.hasNext();
        }

        private Probe startProbe(List<Update> updates) {
            List<@Nullable Bytes> keys = new ArrayList<>(updates.size());
            List<Row> matchable = new ArrayList<>(updates.size());
            for (Update update : updates) {
                Bytes key = matcher.encodeLeftKey(update.row());
                keys.add(key);
                if (key != null) {
                    matchable.add(update.row());
                }
            }
            return new Probe(updates, keys, right.requestMatches(matchable, timestamp));
        }
    }

    /** Changes of the right input, with one sample row for each key. */
    private record Slice(RowIndex changes, Map<Bytes, Row> samples) {}

    /**
     * Splits the right changes, which are sorted by key, into slices and joins each with the old left rows. All changes of
     * a key are in one slice, unless the join is an inner join.
     */
    private final class ChangeSlices {
        private final UpdateCursor input;
        private final long afterTimestamp;
        private final long timestamp;
        private final PeekingIterator<Update> changes;
        private final Deque<UpdateCursor> openOutputs = new ArrayDeque<>(1);

        ChangeSlices(UpdateCursor input, long afterTimestamp, long timestamp) {
            this.input = input;
            this.changes = Cursors.iterateUpdates(input);
            this.afterTimestamp = afterTimestamp;
            this.timestamp = timestamp;
        }

        /** Returns the output of the next slice. The left rows of later slices are read while the caller drains it. */
        @Nullable
        UpdateCursor pollOutput() {
            while (openOutputs.size() < MAX_OPEN_SLICES) {
                UpdateCursor output = joinNextSlice();
                if (output == null) {
                    break;
                }
                openOutputs.add(output);
            }
            return openOutputs.poll();
        }

        private @Nullable UpdateCursor joinNextSlice() {
            if (!changes.hasNext()) {
                return null;
            }
            Slice slice = readSlice();
            boolean hasUnknownKey = slice.samples().remove(JoinKeys.UNKNOWN_KEY) != null;
            JoinRightState.Request request =
                    right.requestCurrentRows(List.copyOf(slice.samples().values()), timestamp);
            RowIndex current = request.awaitRows();
            slice.samples()
                    .keySet()
                    .removeIf(key -> !matcher.mayAffectOutput(slice.changes().getBucket(key), current.getBucket(key)));
            UpdateCursor output = execution.mapUpdates(
                    hasUnknownKey ? openAllLeftRows() : openLeftRows(slice.samples()),
                    (update, rows) ->
                            matcher.joinRightChanges(update, slice.changes(), current, execution.getContext(), rows));
            return Cursors.withCloseAction(output, () -> {
                request.close();
                slice.changes().close();
            });
        }

        private Slice readSlice() {
            Slice slice = new Slice(matcher.createRightIndex(execution), new LinkedHashMap<>());
            int sliceSize = Math.min(MAX_SLICE_SIZE, execution.getLimits().maxJoinKeyCount());
            for (int changeCount = 0; changes.hasNext(); changeCount++) {
                Bytes key = matcher.getRightKeys().encodeKey(changes.peek().row());
                if (changeCount > sliceSize
                        && !(matcher.testsExistence() && slice.samples().containsKey(key))) {
                    break;
                }
                Update update = changes.next();
                if (key != null) {
                    slice.changes().add(key, update);
                    slice.samples().putIfAbsent(key, update.row());
                    right.applyChange(key, update);
                }
            }
            return slice;
        }

        private UpdateCursor openLeftRows(Map<Bytes, Row> samples) {
            if (leftRows != null) {
                return openKeptRows(leftRows, samples.keySet());
            }
            return samples.isEmpty()
                    ? Cursors.EMPTY
                    : node.leftLookup()
                            .get()
                            .lookUpRows(
                                    List.copyOf(samples.values()), matcher.getRightKeys(), afterTimestamp, execution);
        }

        private UpdateCursor openAllLeftRows() {
            return leftRows == null
                    ? node.leftLookup().get().evaluate(null, afterTimestamp, execution)
                    : openKeptRows(leftRows, Collections.singleton(null));
        }

        private static UpdateCursor openKeptRows(RowIndex index, Set<? extends @Nullable Bytes> keys) {
            return Cursors.fromIterator(Iterators.concat(Iterators.transform(keys.iterator(), index::iterateRows)));
        }

        void close() {
            input.close();
            openOutputs.forEach(UpdateCursor::close);
        }
    }
}
