package dev.tidemark.dataflow.operator;

import com.google.common.collect.Lists;
import com.google.common.math.LongMath;
import dev.tidemark.core.Bytes;
import dev.tidemark.core.KeyCodec;
import dev.tidemark.core.Row;
import dev.tidemark.core.SqlException;
import dev.tidemark.core.SqlState;
import dev.tidemark.core.Update;
import dev.tidemark.core.memory.MemoryContext;
import dev.tidemark.dataflow.source.AdditiveRows;
import dev.tidemark.dataflow.source.CachingSource;
import dev.tidemark.dataflow.source.CorrectedCopy;
import dev.tidemark.dataflow.source.Cursors;
import dev.tidemark.dataflow.source.DataSource;
import dev.tidemark.dataflow.source.KeyCondition;
import dev.tidemark.dataflow.source.ReadSpec;
import dev.tidemark.dataflow.source.UpdateCursor;
import dev.tidemark.dataflow.source.ViewProgress;
import dev.tidemark.sql.catalog.ViewFragment;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongPredicate;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Reads the additive rows of a fragment that a maintainer stores: the stored rows, plus the change of the definition
 * between their progress timestamp and the timestamp of the read.
 *
 * <p>That change is normally a fraction of a second of updates, which frequent reads by key share. When it is large, such as after a sweep of an input, the
 * reader does not repeat the maintainer's work. It evaluates the definition if indexes make that cheap, and otherwise
 * waits for the maintainer, and corrects the later stored rows back to its own timestamp. Any thread may use it.
 */
final class MaintainedFragmentReader {
    private static final long POLL_INTERVAL_MICROS = 100_000;

    /** After this long without usable progress, the definition is evaluated whatever it costs. */
    private static final long MAX_WAIT_MICROS = 30_000_000;

    private static final long KNOWN_PROGRESS_MICROS = 20_000;
    private static final int BUDGET_GROWTH_FACTOR = 8;

    /** Shared corrections may read this many times the rows of a reader's own. */
    private static final int SHARED_BUDGET_FACTOR = 2;

    /** Buffered rows may take the memory of a statement divided by this. More are left to the maintainer, or streamed. */
    private static final int BUFFER_MEMORY_DIVISOR = 4;

    /** The corrections of a deeply nested view can take far more reads than this, even if its inputs have only a few rows. */
    private static final long MAX_CORRECTION_READ_COUNT = 512;

    private static final long NO_LIMIT = Long.MAX_VALUE;
    private static final long ABSENT = -1;
    private static final long FAILED = -2;

    private final ViewFragment fragment;
    private final FragmentCopies copies;
    private final Node rows;
    private final Supplier<Node> allRows;
    private final boolean definitionIsIndexed;
    private final List<Integer> keyColumns;

    /** The last progress timestamp that proved too far behind, which spares other sessions finding that out. */
    private volatile long laggingProgress = ABSENT;

    /** Reads of one group share it, and read the stored rows at its timestamp. */
    private volatile @Nullable KnownProgress knownProgress;

    /** The result of {@link #readProgress} at {@code readTimestamp}. */
    private record KnownProgress(long readTimestamp, long progress) {}

    /** {@code rows} yields the selected input rows as additive rows with a count of 1, and {@code allRows} those of the whole fragment. */
    MaintainedFragmentReader(
            ViewFragment fragment,
            FragmentCopies copies,
            Node rows,
            Supplier<Node> allRows,
            boolean definitionIsIndexed) {
        this.fragment = fragment;
        this.copies = copies;
        this.rows = rows;
        this.allRows = allRows;
        this.definitionIsIndexed = definitionIsIndexed;
        this.keyColumns = IntStream.range(0, fragment.keyWidth()).boxed().toList();
    }

    /** Returns an operator that yields the changes of the rows, without loading them. */
    Operator resumeDefinition(Execution execution) {
        return resumeNode(rows, execution);
    }

    private static Operator resumeNode(Node node, Execution execution) {
        Operator operator = node.start(execution);
        operator.resume();
        return operator;
    }

    /** Returns the number of input rows that the first batch of stored rows with {@code keys} stands for. */
    long estimateRowCount(Execution execution, @Nullable List<Row> keys, long timestamp) {
        try (UpdateCursor stored = openStoredRows(execution, keys, timestamp)) {
            List<Update> batch = stored.next();
            while (batch != null && batch.isEmpty()) {
                batch = stored.next();
            }
            return batch == null
                    ? 0
                    : batch.stream()
                            .mapToLong(update -> AdditiveRows.getCount(update.row(), keyColumns.size())
                                    .toLong())
                            .sum();
        }
    }

    /** Returns at least the rows with {@code keys}, or null if the copy has errors, is not built or lags. */
    @Nullable
    UpdateCursor openRows(Execution execution, @Nullable List<Row> keys, long timestamp) {
        UpdateCursor sharedRows = openSharedRows(execution, keys, timestamp);
        if (sharedRows != null) {
            return sharedRows;
        }
        long progress = readProgress(execution, timestamp);
        if (!isUsable(progress)) {
            return null;
        }
        try {
            long rowBudget = execution.getLimits().maxViewLagRowCount();
            return openCorrectedRows(
                    execution, keys, CorrectedCopy.ofStoredRows(timestamp, progress), timestamp, rowBudget);
        } catch (MeteredSource.BudgetExceededException _) {
            laggingProgress = progress;
            return null;
        }
    }

    private boolean isUsable(long progress) {
        return progress != ABSENT && progress != FAILED && progress != laggingProgress;
    }

    /** Returns at least the rows with {@code keys} from the corrections that the gateway's readers share, or null. */
    private @Nullable UpdateCursor openSharedRows(Execution execution, @Nullable List<Row> keys, long timestamp) {
        ReadSpec spec = copies.createTableSpec(keys, execution.getContext());
        // Any other read needs all corrections, and gains little from sharing them.
        CorrectedCopy shared = spec.condition() instanceof KeyCondition.Equal
                ? execution
                        .getSource()
                        .findSharedCopy(
                                copies.getCopy().id(),
                                timestamp,
                                (committed, base, last) ->
                                        correctCopy(execution.createChild(false, committed), base, last))
                : null;
        if (shared == null) {
            return null;
        }
        if (shared.timestamp() == timestamp) {
            return applyCorrections(
                    openStoredRows(execution, spec, shared.storedTimestamp()),
                    spec,
                    shared,
                    new HashMap<>(),
                    execution);
        }
        try {
            return openCorrectedRows(
                    execution, keys, shared, timestamp, execution.getLimits().maxViewLagRowCount());
        } catch (MeteredSource.BudgetExceededException _) {
            return null;
        }
    }

    /** Implements {@link CorrectedCopy.Corrector}. */
    private @Nullable CorrectedCopy correctCopy(Execution execution, @Nullable CorrectedCopy base, long timestamp) {
        try (execution) {
            long progress = base == null ? readProgress(execution, timestamp) : base.timestamp();
            if (!isUsable(progress)) {
                return null;
            }
            CorrectedCopy start = base == null ? CorrectedCopy.ofStoredRows(timestamp, progress) : base;
            long rowBudget = SHARED_BUDGET_FACTOR * execution.getLimits().maxViewLagRowCount();
            Map<Bytes, Row> changes =
                    computeCorrections(execution, allRows.get(), progress, timestamp, rowBudget, NO_LIMIT);
            return changes == null ? null : start.addChanges(changes, keyColumns.size(), timestamp);
        } catch (MeteredSource.BudgetExceededException _) {
            return null;
        } catch (SqlException e) {
            // The shared timestamp may precede the reader's, which is the oldest that its transaction keeps readable.
            if (e.getState() != SqlState.SNAPSHOT_TOO_OLD) {
                throw e;
            }
            return null;
        }
    }

    /**
     * Returns at least the result of {@code facts}, which is one group as long as its anchors stay as they are at
     * {@code timestamp}. It starts from the stored group if they have since its progress timestamp. It never waits for the maintainer.
     *
     * @param execution reads committed history, and is closed with the result
     * @param areAnchorsUnchanged tests a progress timestamp
     * @param keys the keys of a load that includes the group, or null if the scan selects it. Other groups are not exact.
     */
    UpdateCursor openGroup(
            Execution execution,
            @Nullable List<Row> keys,
            LongPredicate areAnchorsUnchanged,
            ReadSpec facts,
            long timestamp) {
        KnownProgress known = knownProgress;
        boolean isKnown = known != null
                && timestamp >= known.readTimestamp()
                && timestamp - known.readTimestamp() < KNOWN_PROGRESS_MICROS;
        long readTimestamp = known != null && isKnown ? known.readTimestamp() : timestamp;
        UpdateCursor stored = Cursors.withCloseAction(openStoredRows(execution, keys, readTimestamp), execution::close);
        return Cursors.defer(stored, () -> {
            long progress = known != null && isKnown ? known.progress() : refreshProgress(execution, timestamp);
            Map<Bytes, Row> corrections = progress == ABSENT || progress == FAILED
                    ? null
                    : computeGroupCorrections(execution, areAnchorsUnchanged, facts, progress, timestamp);
            if (corrections == null) {
                return execution.getSource().read(facts, timestamp);
            }
            return mergeCorrections(stored, corrections, execution);
        });
    }

    private long refreshProgress(Execution execution, long timestamp) {
        long progress = readProgress(execution, timestamp);
        KnownProgress known = knownProgress;
        if (known == null || known.readTimestamp() < timestamp) {
            knownProgress = new KnownProgress(timestamp, progress);
        }
        return progress;
    }

    /** Returns null if an anchor has changed, or the changes are no longer retained. */
    private @Nullable Map<Bytes, Row> computeGroupCorrections(
            Execution execution, LongPredicate areAnchorsUnchanged, ReadSpec facts, long progress, long timestamp) {
        DataSource source = execution.getSource();
        Map<Bytes, Row> corrections = new HashMap<>();
        try (UpdateCursor factChanges = source.readRecentChanges(facts, progress, timestamp)) {
            if (!areAnchorsUnchanged.test(progress)) {
                return null;
            }
            factChanges.drain(update -> {
                execution.reserveBytes(Execution.estimateBytes(update.row()));
                addCorrection(corrections, copies.toStoredOrder(update.row()));
            });
            return corrections;
        } catch (SqlException e) {
            if (e.getState() != SqlState.SNAPSHOT_TOO_OLD) {
                throw e;
            }
            return null;
        }
    }

    /** Corrections have the columns of the copy. */
    private void addCorrection(Map<Bytes, Row> corrections, Row additiveRow) {
        corrections.merge(
                KeyCodec.encodeColumns(additiveRow, keyColumns),
                additiveRow,
                (left, right) -> AdditiveRows.add(left, right, keyColumns.size()));
    }

    /** Returns all rows, or null if the definition must be evaluated. {@code execution} must read committed history. */
    @Nullable
    UpdateCursor openOrAwaitRows(Execution execution, long timestamp) {
        UpdateCursor sharedRows = openSharedRows(execution, null, timestamp);
        if (sharedRows != null) {
            return sharedRows;
        }
        long rowBudget = execution.getLimits().maxViewLagRowCount();
        long triedProgress = laggingProgress;
        // A read at a future timestamp returns once the replicas have reached it, so this loop needs no sleep.
        for (long readTimestamp = timestamp;
                readTimestamp - timestamp < MAX_WAIT_MICROS;
                readTimestamp += POLL_INTERVAL_MICROS) {
            long progress = readProgress(execution, readTimestamp);
            if (progress == FAILED) {
                return null;
            }
            // Any later progress is further from the timestamp of the read, so waiting for it cannot help.
            boolean isLastAttempt = progress >= timestamp;
            if (isLastAttempt || (progress != ABSENT && progress != triedProgress)) {
                try {
                    CorrectedCopy stored = CorrectedCopy.ofStoredRows(readTimestamp, progress);
                    return openCorrectedRows(execution, null, stored, timestamp, isLastAttempt ? NO_LIMIT : rowBudget);
                } catch (MeteredSource.BudgetExceededException _) {
                    if (isLastAttempt) {
                        return null;
                    }
                    laggingProgress = progress;
                    triedProgress = progress;
                    rowBudget = LongMath.saturatedMultiply(rowBudget, BUDGET_GROWTH_FACTOR);
                }
            }
            UpdateCursor computed = readTimestamp == timestamp && (definitionIsIndexed || progress == ABSENT)
                    ? tryDefinition(execution, timestamp)
                    : null;
            if (computed != null) {
                return computed;
            }
        }
        return null;
    }

    /** Returns the progress timestamp, {@link #ABSENT} before the copy is built, or {@link #FAILED} if it holds errors or is suspended. */
    private long readProgress(Execution execution, long readTimestamp) {
        StoredErrors storedErrors =
                StoredErrors.open(execution.getSource(), copies.getCopy().id(), keyColumns.size(), readTimestamp);
        OptionalLong progress = ViewProgress.readProgress(
                execution.getSource(), copies.getCopy().id(), readTimestamp);
        return storedErrors.hasErrors()
                        || ViewProgress.decodeSuspension(progress).isPresent()
                ? FAILED
                : progress.orElse(ABSENT);
    }

    private @Nullable UpdateCursor tryDefinition(Execution execution, long timestamp) {
        long rowBudget = BUDGET_GROWTH_FACTOR * execution.getLimits().maxViewLagRowCount();
        List<Update> buffered = bufferDefinition(execution, timestamp, rowBudget);
        return buffered == null ? null : openBufferedRows(buffered, execution);
    }

    /** Returns null if the definition reads more than {@code rowBudget} rows, or needs too much memory. */
    private @Nullable List<Update> bufferDefinition(Execution execution, long timestamp, long rowBudget) {
        try (Execution metered = execution.createChild(false, new MeteredSource(execution.getSource(), rowBudget))) {
            return bufferUpdates(rows.start(metered).loadRows(null, timestamp), metered);
        } catch (MeteredSource.BudgetExceededException _) {
            return null;
        } catch (SqlException e) {
            if (e.getState() != SqlState.OUT_OF_MEMORY) {
                throw e;
            }
            return null;
        }
    }

    private static UpdateCursor openBufferedRows(List<Update> buffered, Execution execution) {
        return retainRows(Cursors.fromIterator(buffered.iterator()), Lists.transform(buffered, Update::row), execution);
    }

    /** Returns the net effect of {@code updates}, or throws {@link MeteredSource.BudgetExceededException} if they are large. */
    private static List<Update> bufferUpdates(UpdateCursor updates, Execution execution) {
        AtomicLong remainingBytes = new AtomicLong(execution.getLimits().maxStatementBytes() / BUFFER_MEMORY_DIVISOR);
        return execution.consolidateUpdates(execution.mapUpdates(updates, (update, output) -> {
            if (remainingBytes.addAndGet(-Execution.estimateBytes(update.row())) < 0) {
                throw new MeteredSource.BudgetExceededException();
            }
            output.add(update);
        }));
    }

    /** Counts {@code bufferedRows} in the memory of {@code execution} until the result is closed. */
    private static UpdateCursor retainRows(UpdateCursor cursor, Collection<Row> bufferedRows, Execution execution) {
        Execution memory = execution.createChild(false);
        long byteCount =
                bufferedRows.stream().mapToLong(Execution::estimateBytes).sum();
        return Cursors.withCloseAction(
                Cursors.defer(cursor, () -> {
                    memory.reserveBytes(byteCount);
                    return cursor;
                }),
                memory::close);
    }

    private UpdateCursor openStoredRows(Execution execution, @Nullable List<Row> keys, long readTimestamp) {
        return openStoredRows(execution, copies.createTableSpec(keys, execution.getContext()), readTimestamp);
    }

    private static UpdateCursor openStoredRows(Execution execution, ReadSpec spec, long readTimestamp) {
        return AccessPathEvaluator.isEmpty(spec.condition())
                ? Cursors.EMPTY
                : execution.getSource().read(spec, readTimestamp);
    }

    /** Returns null if the definition must be evaluated, because it has errors or its changes cannot be computed. */
    private @Nullable UpdateCursor openCorrectedRows(
            Execution execution, @Nullable List<Row> keys, CorrectedCopy base, long timestamp, long rowBudget) {
        // A write has already tried whether the definition is small.
        long readBudget = execution.readsCommittedSnapshot() ? MAX_CORRECTION_READ_COUNT : NO_LIMIT;
        try {
            return correctStoredRows(execution, keys, base, timestamp, rowBudget, readBudget);
        } catch (MeteredSource.BudgetExceededException e) {
            if (!e.isReadBudget()) {
                throw e;
            }
        }
        List<Update> computed =
                bufferDefinition(execution, timestamp, execution.getLimits().maxViewLagRowCount());
        return computed != null
                        && computed.stream()
                                .noneMatch(update -> ErrorRows.isError(update.row(), fragment.getAdditiveWidth()))
                ? openBufferedRows(computed, execution)
                : correctStoredRows(execution, keys, base, timestamp, rowBudget, NO_LIMIT);
    }

    private @Nullable UpdateCursor correctStoredRows(
            Execution execution,
            @Nullable List<Row> keys,
            CorrectedCopy base,
            long timestamp,
            long rowBudget,
            long readBudget) {
        ReadSpec spec = copies.createTableSpec(keys, execution.getContext());
        UpdateCursor stored = openStoredRows(execution, spec, base.storedTimestamp());
        Map<Bytes, Row> corrections = null;
        try {
            corrections = computeCorrections(execution, rows, base.timestamp(), timestamp, rowBudget, readBudget);
        } finally {
            if (corrections == null) {
                stored.close();
            }
        }
        return corrections == null ? null : applyCorrections(stored, spec, base, corrections, execution);
    }

    /** Returns {@code stored}, the result of {@code spec}, with the corrections of {@code base} and with {@code corrections}. */
    private UpdateCursor applyCorrections(
            UpdateCursor stored, ReadSpec spec, CorrectedCopy base, Map<Bytes, Row> corrections, Execution execution) {
        base.visitCorrections(spec, row -> addCorrection(corrections, row));
        return retainRows(mergeCorrections(stored, corrections, execution), corrections.values(), execution);
    }

    /** Returns the change of {@code definition} from {@code progress}, or null if it has errors or cannot be computed. */
    private @Nullable Map<Bytes, Row> computeCorrections(
            Execution execution, Node definition, long progress, long timestamp, long rowBudget, long readBudget) {
        Map<Bytes, Row> corrections = new HashMap<>();
        try (MemoryContext cacheMemory = execution.getLimits().memory().createChild();
                Execution metered = execution.createChild(
                        true,
                        new MeteredSource(
                                new CachingSource(execution.getSource(), cacheMemory), rowBudget, readBudget))) {
            Operator operator = resumeNode(definition, metered);
            long sign = Long.signum(timestamp - progress);
            UpdateCursor changes = FragmentChanges.refuseRetractedErrors(
                    operator.advance(Math.min(progress, timestamp), Math.max(progress, timestamp)),
                    fragment,
                    fragment.getAdditiveWidth(),
                    metered);
            for (Update update : bufferUpdates(changes, metered)) {
                if (ErrorRows.isError(update.row(), fragment.getAdditiveWidth())) {
                    return null;
                }
                Row change = AdditiveRows.multiply(update.row(), sign * update.diff(), keyColumns.size());
                addCorrection(corrections, copies.toStoredOrder(change));
            }
        } catch (SqlException | StackOverflowError e) {
            if (!FragmentChanges.requiresRecomputation(e)) {
                throw e;
            }
            return null;
        }
        return corrections;
    }

    /** Streams the stored rows. Each key is output once, so no count is negative. */
    private UpdateCursor mergeCorrections(UpdateCursor stored, Map<Bytes, Row> corrections, Execution execution) {
        UpdateCursor corrected = execution.mapUpdates(stored, (update, output) -> {
            Row row = update.row();
            Row correction = corrections.isEmpty() ? null : corrections.remove(KeyCodec.encodeColumns(row, keyColumns));
            Row sum = correction == null ? row : AdditiveRows.add(row, correction, keyColumns.size());
            if (sum != null) {
                output.add(new Update(copies.restoreKeyOrder(sum), 1));
            }
        });
        return Cursors.concatenate(List.of(
                corrected,
                Cursors.defer(
                        Cursors.EMPTY,
                        () -> Cursors.fromIterator(corrections.values().stream()
                                .map(row -> new Update(copies.restoreKeyOrder(row), 1))
                                .iterator()))));
    }
}
