package dev.tidemark.dataflow.operator;

import com.google.common.collect.Iterators;
import com.google.common.collect.Lists;
import com.google.common.collect.Maps;
import com.google.common.collect.PeekingIterator;
import com.google.common.collect.RangeSet;
import dev.tidemark.core.Bytes;
import dev.tidemark.core.Row;
import dev.tidemark.core.Update;
import dev.tidemark.dataflow.source.Cursors;
import dev.tidemark.dataflow.source.UpdateBatch;
import dev.tidemark.dataflow.source.UpdateCursor;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Deque;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Streams left rows past the right rows that they need.
 *
 * <p>The change of a join is (old left) join (right changes) plus (left changes) join (new right). The second term is the
 * same as a load. The first finds the old left rows in memory or, once they are too many, by a look-up at the old
 * timestamp. In both terms, a replaced row is joined only with the rows that it {@linkplain JoinThresholds affects}.
 */
final class JoinOperator implements Operator {
    /** The most batches of left rows whose right rows are read at the same time. */
    private static final int MAX_OPEN_PROBES = 8;

    /** The most right changes whose left rows are read together. */
    private static final int MAX_SLICE_SIZE = 4 * Cursors.BATCH_SIZE;

    private static final int MAX_OPEN_SLICES = 4;

    /** The buffer of left changes holds the memory of a sort run divided by this. */
    private static final int LEFT_BUFFER_DIVISOR = 4;

    private static final int BUFFERED_CHANGE_BYTES = 256;

    private final JoinNode node;
    private final JoinMatcher matcher;
    private final Execution execution;
    private final Operator left;
    private final JoinRightState right;
    private final SpilledMatches spilledMatches;
    private final FanOutMeter leftFanOut;
    private final FanOutMeter rightFanOut;

    /** The left rows, or null if they are looked up or never needed. */
    private @Nullable RowIndex leftRows;

    /** Whether the left input is tracked whole. A look-up would also return rows whose keys the parent never loaded. */
    private boolean mayDropLeftRows;

    /** Whether a look-up can return left rows whose changes do not arrive, so that {@link #leftOperands} must not keep them. */
    private volatile boolean missesLeftChanges;

    /** The left rows for the thresholds of right rows, and the reverse. Each is created at the first change of the other input. */
    private @Nullable OperandIndex leftOperands;

    private @Nullable OperandIndex rightOperands;

    JoinOperator(JoinNode node, Execution execution) {
        this.node = node;
        this.matcher = node.matcher();
        this.execution = execution;
        this.left = node.left().start(execution);
        this.right = new JoinRightState(node.right(), matcher, execution, this::indexRightRow);
        this.spilledMatches = new SpilledMatches(matcher, execution);
        this.leftFanOut = new FanOutMeter(node.isWrite());
        this.rightFanOut = new FanOutMeter(node.isWrite());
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
    public KeyTracker resumeByKeys(LookupTrackers joins) {
        leftRows = null;
        right.resumeByKeys(joins);
        KeyTracker tracker = left.resumeByKeys(joins);
        missesLeftChanges = tracker != KeyTracker.NONE;
        return !missesLeftChanges
                ? tracker
                : keys -> {
                    tracker.trackKeys(keys);
                    if (keys == null) {
                        missesLeftChanges = false;
                    }
                };
    }

    @Override
    public UpdateCursor advance(long afterTimestamp, long timestamp) {
        ChangeSlices slices = new ChangeSlices(
                execution.sortUpdates(
                        right.openChanges(afterTimestamp, timestamp),
                        matcher.getRightKeys().columns()),
                afterTimestamp,
                timestamp);
        UpdateCursor leftChanges = left.advance(afterTimestamp, timestamp);
        UpdateCursor output = Cursors.concatenate(List.of(
                Cursors.flatten(slices::pollOutput, slices::close),
                Cursors.defer(leftChanges, () -> joinLeftChanges(Cursors.iterateUpdates(leftChanges), timestamp))));
        return Cursors.withCloseAction(output, () -> {
            leftFanOut.finishCatchUp(node.plan().left(), matcher.getLeftKeys(), execution.getEnvironment());
            rightFanOut.finishCatchUp(node.plan().right(), matcher.getRightKeys(), execution.getEnvironment());
        });
    }

    private UpdateCursor joinLeftChanges(PeekingIterator<Update> changes, long timestamp) {
        if (rightOperands == null
                && changes.hasNext()
                && node.leftThresholds().get() instanceof JoinThresholds thresholds) {
            rightOperands = new OperandIndex(thresholds, matcher.getRightKeys(), execution);
        }
        OperandIndex operands = rightOperands;
        if (operands == null) {
            return new ProbeQueue(Cursors.fromIterator(changes), timestamp).openOutput();
        }
        Execution memory = execution.createChild(false);
        Map<Bytes, RowBucket> changesByKey = bufferLeftChanges(changes, memory);
        Map<Bytes, List<RangeSet<Bytes>>> rangesByKey = new LinkedHashMap<>();
        Map<Bytes, List<Update>> replacements = new LinkedHashMap<>();
        List<Update> otherChanges = new ArrayList<>();
        changesByKey.forEach((key, bucket) -> {
            List<RangeSet<Bytes>> ranges = operands.findAffectedRanges(key, bucket);
            if (ranges == null) {
                otherChanges.addAll(bucket.getEntries());
            } else {
                rangesByKey.put(key, ranges);
                replacements.put(key, bucket.getEntries());
                bucket.getEntries().forEach(update -> keepLeftRow(key, update));
                leftFanOut.recordSkippedMatches(key);
            }
        });
        UpdateCursor remaining = Cursors.fromIterator(Iterators.concat(otherChanges.iterator(), changes));
        return Cursors.withCloseAction(
                Cursors.concatenate(List.of(
                        joinLeftReplacements(replacements, rangesByKey, operands, timestamp),
                        new ProbeQueue(remaining, timestamp).openOutput())),
                memory::close);
    }

    /** Consolidates the left changes of an inner join by key, up to the first error row or the limit on {@code memory}. */
    private Map<Bytes, RowBucket> bufferLeftChanges(PeekingIterator<Update> changes, Execution memory) {
        Map<Bytes, RowBucket> changesByKey = new LinkedHashMap<>();
        long remainingBytes = execution.getLimits().sortRunBytes() / LEFT_BUFFER_DIVISOR;
        while (remainingBytes > 0
                && changes.hasNext()
                && !matcher.getLeftKeys().isError(changes.peek().row())) {
            Update update = changes.next();
            Bytes key = matcher.encodeLeftKey(update.row());
            if (key != null) {
                RowBucket bucket = changesByKey.computeIfAbsent(key, _ -> new RowBucket());
                int previousSize = bucket.getEntries().size();
                bucket.add(update);
                long byteCount = (bucket.getEntries().size() - previousSize)
                        * (BUFFERED_CHANGE_BYTES + Execution.estimateBytes(update.row()));
                remainingBytes -= byteCount;
                memory.reserveBytes(byteCount);
                if (bucket.isEmpty()) {
                    changesByKey.remove(key);
                }
            }
        }
        return changesByKey;
    }

    /** Joins the left changes of each key with the right rows in its ranges. No request for right rows may be open. */
    private UpdateCursor joinLeftReplacements(
            Map<Bytes, List<Update>> changesByKey,
            Map<Bytes, List<RangeSet<Bytes>>> rangesByKey,
            OperandIndex operands,
            long timestamp) {
        if (right.isCorrelated()) {
            List<Row> rows = changesByKey.values().stream()
                    .flatMap(List::stream)
                    .map(Update::row)
                    .toList();
            for (List<Row> batch : Lists.partition(rows, Cursors.BATCH_SIZE)) {
                try (JoinRightState.Request request = right.requestMatches(batch, timestamp)) {
                    request.awaitRows();
                }
            }
        }
        Map<Bytes, Row> samples =
                Maps.transformValues(changesByKey, updates -> updates.getFirst().row());
        UpdateCursor affectedRows = operands.openAffectedRows(rangesByKey, keys -> {
            Iterator<List<Bytes>> batches = Iterators.partition(keys.iterator(), Cursors.BATCH_SIZE);
            return Cursors.flatten(
                    () -> batches.hasNext() ? openRightRows(batches.next(), samples, timestamp) : null, () -> {});
        });
        return execution.mapUpdates(affectedRows, (match, output) -> {
            Bytes key = matcher.getRightKeys().encodeKey(match.row());
            for (Update change : Objects.requireNonNull(changesByKey.get(key))) {
                leftFanOut.countMatches(key, change.diff() < 0 ? 1 : 0);
                matcher.joinPair(change, match, execution, output);
            }
        });
    }

    /** Returns the right rows with {@code keys}, for each of which {@code samples} has a left row. */
    private UpdateCursor openRightRows(List<Bytes> keys, Map<Bytes, Row> samples, long timestamp) {
        JoinRightState.Request request =
                right.requestMatches(keys.stream().map(samples::get).toList(), timestamp);
        return Cursors.withCloseAction(
                Cursors.defer(Cursors.EMPTY, () -> openKeptRows(request.awaitRows(), keys)), request::close);
    }

    private static UpdateCursor openKeptRows(RowIndex index, Collection<? extends @Nullable Bytes> keys) {
        return Cursors.fromIterator(Iterators.concat(Iterators.transform(keys.iterator(), index::iterateRows)));
    }

    private void closeRequest(JoinRightState.Request request) {
        request.close();
        if (request.temporary()) {
            spilledMatches.clearCache();
        }
    }

    private void indexRightRow(Update update) {
        if (rightOperands != null) {
            rightOperands.applyUpdate(matcher.getRightKeys().encodeKey(update.row()), update);
        }
    }

    private void keepLeftRow(Bytes key, Update update) {
        if (update.diff() < 0) {
            leftFanOut.countRetraction(key);
        }
        if (leftOperands != null) {
            leftOperands.applyUpdate(key, update);
        }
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
            this.input = execution.admitLargeRows(input);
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
            UpdateCursor output = matcher.needsStreaming(matches)
                    ? Cursors.fromIterator(Iterators.concat(Iterators.transform(
                            probe.updates().iterator(),
                            update -> joinSpilledRows(update, trackLeftRow(update, keys, matches), matches))))
                    : execution.mapUpdates(
                            UpdateCursor.of(probe.updates()),
                            (update, rows) -> matcher.joinRow(
                                    update, trackLeftRow(update, keys, matches), matches, execution, rows));
            return Cursors.withCloseAction(output, () -> closeRequest(probe.request()));
        }

        private Iterator<Update> joinSpilledRows(Update update, @Nullable Bytes key, RowIndex matches) {
            Iterator<Update> candidates = key == null
                    ? Collections.emptyIterator()
                    : Iterators.transform(spilledMatches.iterateCandidates(update.row(), key, matches), candidate -> {
                        leftFanOut.countMatches(key, update.diff() < 0 ? 1 : 0);
                        return candidate;
                    });
            return matcher.iterateOutput(update, key, matches, candidates, execution);
        }

        /** Keeps {@code update} under the next of {@code keys}, and returns that key. */
        private @Nullable Bytes trackLeftRow(Update update, Iterator<@Nullable Bytes> keys, RowIndex matches) {
            Bytes key = keys.next();
            if (key != null) {
                keepLeftRow(key, update);
                if (update.diff() < 0 && !matches.isSpilled()) {
                    leftFanOut.countMatches(
                            key, matches.getBucket(key).getEntries().size());
                }
            }
            return key;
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
                    spilledMatches.clearCache();
                    right.changeStrategy(timestamp);
                }
                pending.add(startProbe(batches.next()));
            }
        }

        /** The batches in the queue are counted in no context, so it holds several only while they are small and memory is not scarce. */
        private boolean mayReadAhead() {
            return lastBatchBytes <= 2L * UpdateBatch.MAX_BYTES
                    && !execution.getLimits().memory().isUnderPressure();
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
            UpdateCursor output = matcher.needsStreaming(slice.changes())
                    ? joinSpilledSlice(slice, current, hasUnknownKey)
                    : joinResidentSlice(slice, current, hasUnknownKey);
            return Cursors.withCloseAction(output, () -> {
                closeRequest(request);
                slice.changes().close();
            });
        }

        private UpdateCursor joinResidentSlice(Slice slice, RowIndex current, boolean hasUnknownKey) {
            slice.samples()
                    .keySet()
                    .removeIf(
                            key -> !matcher.mayAffectOutput(key, slice.changes().getBucket(key), current));
            return execution.mapUpdates(
                    hasUnknownKey ? openAllLeftRows() : openAffectedLeftRows(slice), (update, rows) -> {
                        if (countLeftRow(update) instanceof Bytes key) {
                            long matchChange = matcher.joinPairs(update, key, slice.changes(), execution, rows);
                            matcher.addExistenceChange(
                                    update, key, matchChange, current, spilledMatches, execution, rows);
                        }
                    });
        }

        /** The changes of one key of {@code slice} may exceed the memory. */
        private UpdateCursor joinSpilledSlice(Slice slice, RowIndex current, boolean hasUnknownKey) {
            UpdateCursor oldLeftRows = hasUnknownKey ? openAllLeftRows() : openLeftRows(slice.samples());
            SpilledMatches spilledChanges = new SpilledMatches(matcher, execution);
            Iterator<Update> output =
                    Iterators.concat(Iterators.transform(Cursors.iterateUpdates(oldLeftRows), update -> {
                        execution.getEnvironment().getCancellation().throwIfCancelled();
                        if (!(countLeftRow(update) instanceof Bytes key)) {
                            return Collections.<Update>emptyIterator();
                        }
                        return matcher.iteratePairs(
                                update,
                                slice.changes(),
                                spilledChanges.iterateCandidates(update.row(), key, slice.changes()),
                                execution,
                                (rows, matchChange) -> matcher.addExistenceChange(
                                        update, key, matchChange, current, spilledMatches, execution, rows));
                    }));
            return Cursors.withCloseAction(Cursors.fromIterator(output), () -> {
                oldLeftRows.close();
                spilledChanges.clearCache();
            });
        }

        /** Counts {@code update} as a match of the right retractions of its key, and returns that key. */
        private @Nullable Bytes countLeftRow(Update update) {
            Bytes key = matcher.encodeLeftKey(update.row());
            rightFanOut.countMatches(key, 1);
            return key;
        }

        private Slice readSlice() {
            spilledMatches.clearCache();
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
                    indexRightRow(update);
                    if (update.diff() < 0) {
                        rightFanOut.countRetraction(key);
                    }
                }
            }
            return slice;
        }

        private UpdateCursor openAffectedLeftRows(Slice slice) {
            if (leftOperands == null
                    && !missesLeftChanges
                    && node.rightThresholds().get() instanceof JoinThresholds thresholds) {
                leftOperands = new OperandIndex(thresholds, matcher.getLeftKeys(), execution);
            }
            OperandIndex operands = leftOperands;
            if (operands == null) {
                return openLeftRows(slice.samples());
            }
            Map<Bytes, List<RangeSet<Bytes>>> rangesByKey = new LinkedHashMap<>();
            for (Bytes key : slice.samples().keySet()) {
                List<RangeSet<Bytes>> ranges =
                        operands.findAffectedRanges(key, slice.changes().getBucket(key));
                if (ranges != null) {
                    rangesByKey.put(key, ranges);
                    rightFanOut.recordSkippedMatches(key);
                }
            }
            return Cursors.concatenate(List.of(
                    openLeftRows(Maps.filterKeys(slice.samples(), key -> !rangesByKey.containsKey(key))),
                    operands.openAffectedRows(
                            rangesByKey, keys -> openLeftRows(Maps.filterKeys(slice.samples(), keys::contains)))));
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

        void close() {
            input.close();
            openOutputs.forEach(UpdateCursor::close);
        }
    }
}
