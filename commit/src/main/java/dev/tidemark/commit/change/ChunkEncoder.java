package dev.tidemark.commit.change;

import dev.tidemark.commit.protocol.KeyBounds;
import dev.tidemark.commit.protocol.WorkerProtocol;
import dev.tidemark.core.Limits;
import dev.tidemark.core.Row;
import dev.tidemark.core.SqlException;
import dev.tidemark.core.Update;
import dev.tidemark.sql.expression.Evaluator;
import dev.tidemark.sql.expression.StatementContext;
import dev.tidemark.sql.plan.StatementPlan;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.BooleanSupplier;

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
    private long returningBytes;

    private ChunkEncoder(RowLocalWrite write, int partitionCount) {
        effect = new EffectBuilder(write.target(), (row, _) -> addReturningRow(row), this::addUpdate);
        evaluator = RowLocalWrite.compileSteps(write.steps());
        buffers = new ChunkBuffers(partitionCount, Integer.MAX_VALUE);
    }

    /** Returns {@code page} with changes in place of the rows that it evaluates until {@code hasTimedOut}. */
    public static WorkerProtocol.Rows encodePage(
            WorkerProtocol.Rows page, RowLocalWrite write, int partitionCount, BooleanSupplier hasTimedOut) {
        ChunkEncoder encoder = new ChunkEncoder(write, partitionCount);
        List<Update> remaining = new ArrayList<>();
        int index = 0;
        while (index < page.updates().size() && !encoder.isFull()) {
            Update update = page.updates().get(index++);
            if (!encoder.tryEncodeRow(update.row())) {
                remaining.add(update);
            }
            if (index % ROWS_PER_TIMEOUT_CHECK == 0 && hasTimedOut.getAsBoolean()) {
                break;
            }
        }
        remaining.addAll(page.updates().subList(index, page.updates().size()));
        return new WorkerProtocol.Rows(
                remaining, List.of(), page.unfinished(), page.scannedRowCount(), encoder.getChanges());
    }

    private boolean isFull() {
        return buffers.getBufferedBytes() + returningBytes >= MAX_ENCODED_BYTES;
    }

    private boolean tryEncodeRow(Row row) {
        Row output;
        try {
            output = (Row) evaluator.evaluate(row, StatementContext.EMPTY);
        } catch (SqlException _) {
            return false;
        }
        if (output == null) {
            return true;
        }
        if (output.get(StatementPlan.Write.NEW_ROW) instanceof Row newRow
                && newRow.getEncoded().length > Limits.MAX_ROW_BYTES) {
            return false;
        }
        effect.addOutput(output, 1);
        return true;
    }

    private void addReturningRow(Row row) {
        returningRows.add(row);
        returningBytes += row.getEncoded().length;
    }

    private void addUpdate(TableUpdate update) {
        buffers.add(update);
        if (update.isNewKey()) {
            newKeyBounds.put(update.tableId(), KeyBounds.extend(newKeyBounds.get(update.tableId()), update.key()));
        }
    }

    private EncodedChanges getChanges() {
        return new EncodedChanges(
                buffers.copyChunks(), buffers.getKeyBounds(), newKeyBounds, effect.getRowCount(), returningRows);
    }
}
