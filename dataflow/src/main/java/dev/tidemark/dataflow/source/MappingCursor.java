package dev.tidemark.dataflow.source;

import dev.tidemark.core.Cancellation;
import dev.tidemark.core.Row;
import dev.tidemark.core.Update;
import dev.tidemark.core.memory.MemoryContext;
import dev.tidemark.sql.value.ValueMeter;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/** Yields what a mapper adds to its list for each input update, in batches that are bounded in rows and in bytes. The rows that the mapper creates count in a memory context until the next batch is requested. */
public final class MappingCursor implements UpdateCursor {
    private static final int MIN_COUNTED_BYTES = 4 << 10;

    /** A batch also ends once its mapper has computed and discarded this much, so that a consumer that fails at its first row does so early. */
    private static final long MAX_COMPUTED_BYTES = 16 << 20;

    /** The objects of a row whose values are counted elsewhere. */
    private static final int SHARED_ROW_BYTES = 80;

    private final UpdateCursor input;
    private final Cancellation cancellation;
    private final MemoryContext memory;
    private final BiConsumer<Update, List<Update>> mapper;
    private final List<Update> mapped = new ArrayList<>(1);
    private List<Update> batch = List.of();
    private int position;
    private long createdBytes;
    private long reservedBytes;

    /**
     * The output of one update that did not fit its batch. Joined rows share their values until a consumer encodes them, so
     * this cursor must not refer to a row that it has returned.
     */
    private @Nullable Queue<Update> overflow;

    public MappingCursor(
            UpdateCursor input,
            Cancellation cancellation,
            MemoryContext memory,
            BiConsumer<Update, List<Update>> mapper) {
        this.input = input;
        this.cancellation = cancellation;
        this.memory = memory;
        this.mapper = mapper;
    }

    @Override
    public @Nullable List<Update> next() {
        if (overflow != null && !overflow.isEmpty()) {
            cancellation.throwIfCancelled();
            UpdateBatch output = new UpdateBatch(overflow.size());
            while (!output.isFull() && !overflow.isEmpty()) {
                output.add(overflow.remove());
            }
            return output;
        }
        releaseBatch();
        if (position == batch.size()) {
            batch = List.of();
            position = 0;
            List<Update> nextBatch = input.next();
            if (nextBatch == null) {
                return null;
            }
            batch = nextBatch;
        }
        UpdateBatch output = new UpdateBatch(batch.size() - position);
        ValueMeter meter = ValueMeter.getCurrent();
        long maxAnnouncedBytes = meter.getAnnouncedBytes() + MAX_COMPUTED_BYTES;
        while (position < batch.size() && !output.isFull() && meter.getAnnouncedBytes() < maxAnnouncedBytes) {
            cancellation.throwIfCancelled();
            Update update = batch.get(position++);
            mapper.accept(update, mapped);
            moveMappedUpdates(update.row(), output);
        }
        if (createdBytes >= MIN_COUNTED_BYTES) {
            reservedBytes = createdBytes;
            memory.reserveBytes(reservedBytes);
        }
        return output;
    }

    private void releaseBatch() {
        memory.addBytes(-reservedBytes);
        reservedBytes = 0;
        createdBytes = 0;
    }

    private void moveMappedUpdates(Row inputRow, UpdateBatch output) {
        int index = 0;
        while (index < mapped.size() && !output.isFull()) {
            Update update = mapped.get(index++);
            long previousBytes = output.getSizeBytes();
            output.add(update);
            if (!isSameObject(update.row(), inputRow)) {
                createdBytes += output.getSizeBytes() - previousBytes;
            }
        }
        if (index < mapped.size()) {
            overflow = new ArrayDeque<>(mapped.subList(index, mapped.size()));
            createdBytes += overflow.size()
                    * (SHARED_ROW_BYTES
                            + (long) Long.BYTES * mapped.getLast().row().getWidth());
        }
        mapped.clear();
    }

    @SuppressWarnings("ReferenceEquality") // Row.equals would encode both rows.
    private static boolean isSameObject(Row first, Row second) {
        return first == second;
    }

    @Override
    public void close() {
        releaseBatch();
        input.close();
    }
}
