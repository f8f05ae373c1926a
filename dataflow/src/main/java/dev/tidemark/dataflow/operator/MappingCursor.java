package dev.tidemark.dataflow.operator;

import dev.tidemark.core.Cancellation;
import dev.tidemark.core.Update;
import dev.tidemark.dataflow.source.UpdateBatch;
import dev.tidemark.dataflow.source.UpdateCursor;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/** Yields what a mapper adds to its list for each input update, in batches that are bounded in rows and in bytes. */
final class MappingCursor implements UpdateCursor {
    private final UpdateCursor input;
    private final Cancellation cancellation;
    private final BiConsumer<Update, List<Update>> mapper;
    private final List<Update> mapped = new ArrayList<>(1);
    private List<Update> batch = List.of();
    private int position;

    /**
     * The output of one update that did not fit its batch. Joined rows share their values until a consumer encodes them, so
     * this cursor must not refer to a row that it has returned.
     */
    private @Nullable Queue<Update> overflow;

    MappingCursor(UpdateCursor input, Cancellation cancellation, BiConsumer<Update, List<Update>> mapper) {
        this.input = input;
        this.cancellation = cancellation;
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
        while (position < batch.size() && !output.isFull()) {
            cancellation.throwIfCancelled();
            mapper.accept(batch.get(position++), mapped);
            moveMappedUpdates(output);
        }
        return output;
    }

    private void moveMappedUpdates(UpdateBatch output) {
        int index = 0;
        while (index < mapped.size() && !output.isFull()) {
            output.add(mapped.get(index++));
        }
        if (index < mapped.size()) {
            overflow = new ArrayDeque<>(mapped.subList(index, mapped.size()));
        }
        mapped.clear();
    }

    @Override
    public void close() {
        input.close();
    }
}
