package dev.tidemark.dataflow.source;

import com.google.common.collect.AbstractIterator;
import com.google.common.collect.Iterators;
import com.google.common.collect.PeekingIterator;
import dev.tidemark.core.Cancellation;
import dev.tidemark.core.Multiset;
import dev.tidemark.core.Row;
import dev.tidemark.core.Update;
import dev.tidemark.core.memory.MemoryContext;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Deque;
import java.util.Iterator;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BiConsumer;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** Combinators of {@link UpdateCursor}s. A combined cursor closes the cursors that it was built from. */
public final class Cursors {
    /** The most rows of a batch that a cursor produces. {@link UpdateBatch} also bounds its bytes. */
    public static final int BATCH_SIZE = UpdateBatch.MAX_ROW_COUNT;

    public static final UpdateCursor EMPTY = create(() -> null, () -> {});

    private static final int READ_AHEAD_CURSOR_COUNT = 32;
    private static final int ORDINARY_ROW_BYTES = UpdateBatch.MAX_BYTES / BATCH_SIZE;

    private Cursors() {}

    public static UpdateCursor create(Supplier<@Nullable List<Update>> batches, Runnable onClose) {
        return new UpdateCursor() {
            @Override
            public @Nullable List<Update> next() {
                return batches.get();
            }

            @Override
            public void close() {
                onClose.run();
            }
        };
    }

    public static UpdateCursor fromIterator(Iterator<Update> updates) {
        return create(
                () -> {
                    UpdateBatch batch = new UpdateBatch(1);
                    while (!batch.isFull() && updates.hasNext()) {
                        batch.add(updates.next());
                    }
                    return batch.isEmpty() ? null : batch;
                },
                () -> {});
    }

    /** Returns the updates of {@code cursor}, which the caller still has to close. */
    public static PeekingIterator<Update> iterateUpdates(UpdateCursor cursor) {
        return Iterators.peekingIterator(Iterators.concat(new AbstractIterator<Iterator<Update>>() {
            @Override
            protected @Nullable Iterator<Update> computeNext() {
                List<Update> batch = cursor.next();
                return batch == null ? endOfData() : batch.iterator();
            }
        }));
    }

    /** Returns what {@code mapper} adds to its list for each update. A batch ends early once it is full. */
    public static UpdateCursor mapUpdates(
            UpdateCursor input, Cancellation cancellation, BiConsumer<Update, List<Update>> mapper) {
        return new MappingCursor(input, cancellation, MemoryContext.UNTRACKED, mapper);
    }

    /** Returns the rows of each cursor that {@code cursors} supplies until it returns null. It is called when the last one ends. */
    public static UpdateCursor flatten(Supplier<@Nullable UpdateCursor> cursors, Runnable onClose) {
        return new UpdateCursor() {
            private @Nullable UpdateCursor current = EMPTY;

            @Override
            public @Nullable List<Update> next() {
                while (current != null) {
                    List<Update> batch = current.next();
                    if (batch != null) {
                        return batch;
                    }
                    current.close();
                    current = EMPTY;
                    current = cursors.get();
                }
                return null;
            }

            @Override
            public void close() {
                if (current != null) {
                    current.close();
                    current = null;
                }
                onClose.run();
            }
        };
    }

    /** Concatenates the cursors that {@code opener} returns for {@code sources}, and keeps a bounded number open ahead. */
    public static <T> UpdateCursor openAll(Iterable<T> sources, Function<T, UpdateCursor> opener) {
        Iterator<T> unopened = sources.iterator();
        Deque<UpdateCursor> opened = new ArrayDeque<>();
        return flatten(
                () -> {
                    while (opened.size() < READ_AHEAD_CURSOR_COUNT && unopened.hasNext()) {
                        opened.add(opener.apply(unopened.next()));
                    }
                    return opened.poll();
                },
                () -> opened.forEach(UpdateCursor::close));
    }

    public static UpdateCursor concatenate(List<UpdateCursor> cursors) {
        Deque<UpdateCursor> remaining = new ArrayDeque<>(cursors);
        return flatten(remaining::poll, () -> remaining.forEach(UpdateCursor::close));
    }

    /** Calls {@code opener}, which may block and which consumes {@code input}, when the first batch is requested. */
    public static UpdateCursor defer(UpdateCursor input, Supplier<UpdateCursor> opener) {
        Iterator<Supplier<UpdateCursor>> pending = List.of(opener).iterator();
        return flatten(() -> pending.hasNext() ? pending.next().get() : null, input::close);
    }

    /** Returns {@code cursor}, and runs {@code onClose} once, after closing it. */
    public static UpdateCursor withCloseAction(UpdateCursor cursor, Runnable onClose) {
        AtomicBoolean closed = new AtomicBoolean();
        return create(cursor::next, () -> {
            if (!closed.getAndSet(true)) {
                cursor.close();
                onClose.run();
            }
        });
    }

    /** Drains and closes {@code cursor}, or returns null as soon as it outgrows {@code maxCount} updates of ordinary size. */
    public static @Nullable List<Update> tryCollect(UpdateCursor cursor, long maxCount, MemoryContext memory) {
        List<Update> updates = new ArrayList<>();
        long sizeBytes = 0;
        try (cursor) {
            for (List<Update> batch = cursor.next(); batch != null; batch = cursor.next()) {
                updates.addAll(batch);
                long batchBytes = UpdateBatch.estimateHeapBytes(batch);
                sizeBytes += batchBytes;
                memory.reserveBytes(batchBytes);
                if (updates.size() > maxCount || (sizeBytes - UpdateBatch.MAX_BYTES) / ORDINARY_ROW_BYTES > maxCount) {
                    return null;
                }
            }
        }
        return updates;
    }

    /**
     * Reads {@code cursor} now, as long as its rows take at most {@code maxBytes} of heap. If it ends by then, the result has what
     * {@code retainer} returns for them, and otherwise all rows of {@code cursor}.
     */
    public static UpdateCursor retainIfSmall(UpdateCursor cursor, long maxBytes, UnaryOperator<List<Update>> retainer) {
        UpdateBatch rows = new UpdateBatch(1);
        boolean isLarge = false;
        try {
            for (List<Update> batch = cursor.next(); batch != null; batch = cursor.next()) {
                rows.addAll(batch);
                if (rows.getSizeBytes() > maxBytes) {
                    isLarge = true;
                    return concatenate(List.of(UpdateCursor.of(rows), cursor));
                }
            }
        } finally {
            if (!isLarge) {
                cursor.close();
            }
        }
        return UpdateCursor.of(retainer.apply(rows));
    }

    /** Returns the net effect of {@code updates}: retractions first, and otherwise in order of first occurrence. */
    public static List<Update> consolidate(List<Update> updates) {
        Multiset<Row> rows = new Multiset<>();
        updates.forEach(update -> rows.add(update.row(), update.diff()));
        List<Update> result = new ArrayList<>(rows.getDistinctCount());
        rows.forEach((row, diff) -> result.add(new Update(row, diff)));
        result.sort(Comparator.comparing(update -> update.diff() > 0));
        return result;
    }
}
