package dev.tidemark.dataflow.operator;

import com.google.common.collect.Lists;
import dev.tidemark.core.Bytes;
import dev.tidemark.core.Row;
import dev.tidemark.core.Update;
import dev.tidemark.dataflow.DataflowLimits;
import dev.tidemark.dataflow.source.Cursors;
import dev.tidemark.dataflow.source.UpdateCursor;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Provides the right rows that batches of left rows need.
 *
 * <p>It starts by loading only the keys of the left rows, which keeps the read set narrow. After too many keys it loads
 * the whole input if that is small. Otherwise it stops keeping rows, and looks them up for each batch. Without
 * the indexes for that it loads the whole input however large it is, which may spill.
 *
 * <p>Look-ups for a dataflow that advances report their keys to a {@link KeyTracker}, and it reads the whole input only after too many for
 * that. It then neither reads nor catches up on the rows of other keys.
 */
final class JoinRightState {
    private static final int KEY_BYTES = 120;

    /** {@link #KEY_BYTES} covers a key whose row has up to this size. */
    private static final int NARROW_KEY_ROW_BYTES = 256;

    /** Past this size of wide keys, an input with an index is looked up instead. */
    private static final int MAX_WIDE_KEY_BYTES = 2 << 20;

    /** With few keys, look-ups would read the same rows again for every batch, however many those are. */
    private static final int MIN_LOOKUP_KEY_COUNT = 4 * Cursors.BATCH_SIZE;

    private enum Strategy {
        LOAD_KEYS,
        LOAD_CORRELATED,
        LOAD_ALL,
        /** While {@link #tracker} is selective. */
        LOOK_UP_TRACKED,
        LOOK_UP
    }

    /** Right rows that are being read into {@code index}. */
    record Request(UpdateCursor rows, RowIndex index, boolean temporary) implements AutoCloseable {
        RowIndex awaitRows() {
            index.addAll(rows);
            return index;
        }

        @Override
        public void close() {
            rows.close();
            if (temporary) {
                index.close();
            }
        }
    }

    private final JoinInput input;
    private final JoinMatcher matcher;
    private final Execution execution;
    private final Consumer<Update> correlatedRowListener;
    private Strategy strategy;
    private Execution operatorExecution;
    private Operator operator;
    private RowIndex index;
    private Set<Bytes> loadedKeys = new HashSet<>();
    private long wideKeyBytes;
    private boolean loadedAll;

    /** The same keys in the form of a load, if a {@link #tracker} may have to take them over. */
    private List<Row> loadedKeyRows = new ArrayList<>(0);

    /** Receives every key that is read. It belongs to {@link #operator}, or to a resumed join whose rows this one computes. */
    private LookupTrackers.@Nullable CountingTracker tracker;

    /** The execution of the look-ups. */
    private Execution lookupExecution;

    /** Whether the rows of the loaded keys have exceeded the limit on a whole input. */
    private boolean isKnownLarge;

    /** The timestamp of the rows in {@link #index}, for an input that can only be looked up whole. */
    private long cachedTimestamp = Long.MIN_VALUE;

    /** {@code correlatedRowListener} receives the rows of correlated loads, which unlike other loads add rows to keys that were requested before. */
    JoinRightState(JoinInput input, JoinMatcher matcher, Execution execution, Consumer<Update> correlatedRowListener) {
        this.correlatedRowListener = correlatedRowListener;
        this.input = input;
        this.matcher = matcher;
        this.execution = execution;
        lookupExecution = execution;
        tracker = execution.findTracker(input);
        strategy = input.correlatedNode() != null
                ? Strategy.LOAD_CORRELATED
                : input.keyPositions().isEmpty() ? Strategy.LOAD_ALL : Strategy.LOAD_KEYS;
        operatorExecution = execution.createChild(execution.isLive());
        operator =
                Objects.requireNonNullElse(input.correlatedNode(), input.node()).start(operatorExecution);
        index = matcher.createRightIndex(operatorExecution);
    }

    /** Starts to read the right rows for {@code leftRows}. Requests must be awaited in order. */
    Request requestMatches(List<Row> leftRows, long timestamp) {
        if (leftRows.isEmpty()) {
            return new Request(Cursors.EMPTY, index, false);
        }
        return switch (strategy) {
            case LOAD_ALL -> requestAllRows(timestamp);
            case LOAD_CORRELATED -> {
                if (tracker != null) {
                    tracker.trackKeys(input.extractKeys(leftRows, matcher.getLeftKeys()));
                }
                UpdateCursor rows = execution.mapUpdates(operator.loadRows(leftRows, timestamp), (update, output) -> {
                    correlatedRowListener.accept(update);
                    output.add(update);
                });
                yield new Request(rows, index, false);
            }
            case LOOK_UP, LOOK_UP_TRACKED -> lookUpRows(leftRows, matcher.getLeftKeys(), timestamp);
            case LOAD_KEYS -> {
                List<Row> keys = input.collectNewKeys(leftRows, matcher.getLeftKeys(), loadedKeys);
                long extraBytes = 0;
                for (Row key : keys) {
                    extraBytes += Math.max(0, key.estimateHeapBytes() - NARROW_KEY_ROW_BYTES);
                }
                wideKeyBytes += extraBytes;
                trackKeys(keys);
                if (execution.isLive() && supportsLookups()) {
                    loadedKeyRows.addAll(keys);
                }
                operatorExecution.reserveBytes((long) KEY_BYTES * keys.size() + extraBytes);
                yield new Request(keys.isEmpty() ? Cursors.EMPTY : operator.loadRows(keys, timestamp), index, false);
            }
        };
    }

    /** Returns whether the loaded rows depend on other columns of the left rows than their keys. */
    boolean isCorrelated() {
        return strategy == Strategy.LOAD_CORRELATED;
    }

    Request requestAllRows(long timestamp) {
        trackKeys(null);
        tracker = null;
        UpdateCursor rows = loadedAll ? Cursors.EMPTY : operator.loadRows(null, timestamp);
        loadedAll = true;
        return new Request(rows, index, false);
    }

    /** Returns the current rows with the keys of {@code changedRows}, whose changes were applied. */
    Request requestCurrentRows(List<Row> changedRows, long timestamp) {
        return usesLookups() && matcher.testsExistence()
                ? lookUpRows(changedRows, matcher.getRightKeys(), timestamp)
                : new Request(Cursors.EMPTY, index, false);
    }

    private boolean usesLookups() {
        return strategy == Strategy.LOOK_UP || strategy == Strategy.LOOK_UP_TRACKED;
    }

    private Request lookUpRows(List<Row> probes, JoinKeys probeKeys, long timestamp) {
        if (input.keyPositions().isEmpty()) {
            if (cachedTimestamp != timestamp) {
                index.close();
                index = matcher.createRightIndex(operatorExecution);
                index.addAll(input.evaluate(null, timestamp, execution));
                cachedTimestamp = timestamp;
            }
            return new Request(Cursors.EMPTY, index, false);
        }
        List<Row> keys = input.extractKeys(probes, probeKeys);
        trackKeys(keys);
        return new Request(
                keys.isEmpty() ? Cursors.EMPTY : input.evaluate(keys, timestamp, lookupExecution),
                matcher.createRightIndex(execution),
                true);
    }

    private void trackKeys(@Nullable List<Row> keys) {
        if (tracker != null && (keys == null || !keys.isEmpty())) {
            tracker.trackKeys(keys);
        }
    }

    UpdateCursor openChanges(long afterTimestamp, long timestamp) {
        boolean tracksRows =
                usesLookups() || strategy == Strategy.LOAD_CORRELATED || loadedAll || !loadedKeys.isEmpty();
        return tracksRows ? operator.advance(afterTimestamp, timestamp) : Cursors.EMPTY;
    }

    void applyChange(Bytes key, Update update) {
        if (!usesLookups()) {
            index.add(key, update);
        }
    }

    /** Returns whether {@link #changeStrategy} is due. */
    boolean isOverLimit() {
        DataflowLimits limits = execution.getLimits();
        if (strategy != Strategy.LOAD_KEYS) {
            return strategy == Strategy.LOOK_UP_TRACKED && tracker != null && !tracker.isSelective();
        }
        return supportsLookups()
                ? loadedKeys.size() > limits.maxJoinKeyCount()
                        || wideKeyBytes > MAX_WIDE_KEY_BYTES
                        || (index.getEntryCount() > limits.maxJoinRowCount()
                                && loadedKeys.size() > MIN_LOOKUP_KEY_COUNT)
                : loadedKeys.size() > limits.maxJoinRowCount() || wideKeyBytes > limits.maxStatementBytes() / 4;
    }

    private boolean supportsLookups() {
        return input.indexed() && (input.resumable() || !execution.isLive());
    }

    /** Returns whether all right rows are on disk, so that the left rows should arrive in the order of their keys. */
    boolean prefersKeyOrder() {
        return strategy != Strategy.LOAD_KEYS && index.isSpilled();
    }

    /** Stops keeping the rows of single keys. No request may be open. */
    void changeStrategy(long timestamp) {
        if (!supportsLookups()) {
            restartOperator(Strategy.LOAD_ALL);
            // The earlier left rows depend on the right input even if no later one has a key.
            requestAllRows(timestamp).awaitRows();
            return;
        }
        isKnownLarge |= index.getEntryCount() > execution.getLimits().maxJoinRowCount();
        if (strategy == Strategy.LOAD_KEYS && execution.isLive()) {
            switchToTrackedLookups(timestamp);
        } else if (strategy == Strategy.LOAD_KEYS && tracker != null) {
            restartOperator(Strategy.LOOK_UP_TRACKED);
        } else if (isKnownLarge || !input.streaming() || !tryLoadAll(timestamp)) {
            switchToLookups();
        }
    }

    private void switchToTrackedLookups(long timestamp) {
        List<Row> earlierKeys = loadedKeyRows;
        LookupTrackers joins = new LookupTrackers();
        resumeOperator(Strategy.LOOK_UP_TRACKED, joins);
        for (List<Row> keys : Lists.partition(earlierKeys, Cursors.BATCH_SIZE)) {
            trackKeys(keys);
            // Only a look-up tells which keys the joins within the input read.
            if (!joins.isEmpty()) {
                input.evaluate(keys, timestamp, lookupExecution).drain(_ -> {});
            }
        }
    }

    /** See {@link Operator#resumeByKeys}. */
    void resumeByKeys(LookupTrackers joins) {
        if (input.keyPositions().isEmpty()) {
            switchToLookups();
        } else {
            joins.addTracker(input, resumeOperator(Strategy.LOOK_UP, joins));
        }
    }

    private LookupTrackers.CountingTracker resumeOperator(Strategy newStrategy, LookupTrackers joins) {
        restartOperator(newStrategy);
        lookupExecution = execution.createTrackedChild(execution.getSource(), joins);
        tracker = new LookupTrackers.CountingTracker(operator.resumeByKeys(joins));
        return tracker;
    }

    /** Looks the rows up from now on, and depends on all of them. */
    void switchToLookups() {
        restartOperator(Strategy.LOOK_UP);
        trackKeys(null);
        tracker = null;
        if (execution.isLive()) {
            operator.resume();
        }
    }

    private boolean tryLoadAll(long timestamp) {
        restartOperator(Strategy.LOAD_ALL);
        List<Update> rows = execution.tryCollect(
                requestAllRows(timestamp).rows(), execution.getLimits().maxJoinRowCount());
        if (rows != null) {
            rows.forEach(index::add);
        }
        return rows != null;
    }

    private void restartOperator(Strategy newStrategy) {
        operatorExecution.close();
        strategy = newStrategy;
        operatorExecution = execution.createChild(execution.isLive());
        operator = input.node().start(operatorExecution);
        index = matcher.createRightIndex(operatorExecution);
        loadedKeys = Set.of();
        loadedKeyRows = List.of();
        loadedAll = false;
    }
}
