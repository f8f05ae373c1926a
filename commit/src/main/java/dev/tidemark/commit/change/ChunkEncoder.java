package dev.tidemark.commit.change;

import dev.tidemark.commit.format.ChunkData;
import dev.tidemark.commit.format.ChunkReference;
import dev.tidemark.commit.format.KeyBounds;
import dev.tidemark.core.Row;
import dev.tidemark.core.SqlException;
import dev.tidemark.core.Update;
import dev.tidemark.sql.expression.Evaluator;
import dev.tidemark.sql.expression.StatementContext;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Evaluates a {@link RowLocalWrite} on one page of its scan, so that the gateway only forwards bytes. Rows that fail, and
 * those past the limits of a page, stay in the page for the gateway's dataflow. Not thread-safe.
 */
public final class ChunkEncoder {
    /** Bounds the response to a write whose output is much larger than its input. */
    private static final int MAX_ENCODED_BYTES = 1 << 20;

    private static final int ROWS_PER_TIMEOUT_CHECK = 64;

    private final Evaluator evaluator;
    private final ChunkBuffers buffers;
    private final Map<Integer, KeyBounds> newKeyBounds = new TreeMap<>();
    private final List<Row> returningRows = new ArrayList<>();
    private final EffectBuilder effect;
    private final @Nullable RetractionEncoder retractions;
    private int rowIndex;
    private long returningBytes;

    private ChunkEncoder(RowLocalWrite write, int partitionCount, @Nullable RetractionEncoder retractions) {
        this.retractions = retractions;
        effect = new EffectBuilder(write.target(), (row, _) -> addReturningRow(row), this::addUpdate);
        evaluator = RowLocalWrite.compileSteps(write.steps());
        buffers = new ChunkBuffers(partitionCount, Integer.MAX_VALUE);
    }

    /**
     * Evaluates the rows of {@code page} until {@code hasTimedOut}.
     *
     * @param positions null if the rows cannot be staged by reference
     */
    public static EncodedPage encodePage(
            List<Update> page,
            @Nullable ScanPositions positions,
            RowLocalWrite write,
            int partitionCount,
            BooleanSupplier hasTimedOut) {
        ChunkEncoder encoder = new ChunkEncoder(
                write,
                partitionCount,
                positions == null ? null : new RetractionEncoder(write.target().id(), positions, page));
        List<Update> remaining = encoder.encodeRows(page, hasTimedOut);
        return new EncodedPage(remaining, encoder.getChanges(write.minReferencedBytes()));
    }

    /** The rows of a page that were not evaluated, and the changes of the others. */
    public record EncodedPage(List<Update> remaining, EncodedChanges changes) {}

    /** Returns the rows that it has not evaluated. */
    private List<Update> encodeRows(List<Update> rows, BooleanSupplier hasTimedOut) {
        List<Update> remaining = new ArrayList<>();
        while (rowIndex < rows.size() && !isFull()) {
            if (!tryEncodeRow(rows.get(rowIndex).row())) {
                remaining.add(rows.get(rowIndex));
            }
            if (++rowIndex % ROWS_PER_TIMEOUT_CHECK == 0 && hasTimedOut.getAsBoolean()) {
                break;
            }
        }
        remaining.addAll(rows.subList(rowIndex, rows.size()));
        return remaining;
    }

    private boolean isFull() {
        return buffers.getBufferedBytes() + returningBytes >= MAX_ENCODED_BYTES;
    }

    private boolean tryEncodeRow(Row row) {
        try {
            if (evaluator.evaluate(row, StatementContext.EMPTY) instanceof Row output) {
                effect.addOutput(output, 1);
            }
            return true;
        } catch (SqlException _) {
            return false;
        }
    }

    private void addReturningRow(Row row) {
        returningRows.add(row);
        returningBytes += row.getEncoded().length;
    }

    private void addUpdate(TableUpdate update) {
        if (retractions != null && retractions.tryAdd(update, rowIndex)) {
            buffers.extendKeyBounds(update.tableId(), update.key());
        } else {
            buffers.add(update);
        }
        if (update.isNewKey()) {
            newKeyBounds.put(update.tableId(), KeyBounds.extend(newKeyBounds.get(update.tableId()), update.key()));
        }
    }

    private EncodedChanges getChanges(int minReferencedBytes) {
        List<ChunkData> chunks = buffers.copyChunks();
        ChunkReference reference = retractions == null ? null : retractions.finish(minReferencedBytes, chunks);
        return new EncodedChanges(
                chunks, reference, buffers.getKeyBounds(), newKeyBounds, effect.getRowCount(), returningRows);
    }
}
