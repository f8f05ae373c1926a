package dev.tidemark.dataflow.operator;

import com.google.common.collect.Iterators;
import dev.tidemark.core.Bytes;
import dev.tidemark.core.KeyCodec;
import dev.tidemark.core.Row;
import dev.tidemark.core.Update;
import dev.tidemark.dataflow.sort.SpillStore;
import java.util.Iterator;
import java.util.Objects;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * The numbers of an {@link AscendingOrdinalNode}, on disk. A <em>slot</em> is a number with a sort key, and with a row unless it is free.
 * The caller keeps the numbers of a lesser key less than those of a greater one.
 */
final class SpilledSlots implements AutoCloseable {
    private final Execution resources;
    private final SpilledOrdinals numbersByRow;
    private final Function<Row, Bytes> keyEncoder;
    private final SpillStore freeSlots;

    /** All slots by key and number. It is a second copy of the rows, and so is built when it is first read. */
    private @Nullable SpillStore sortedSlots;

    private long rowCount;
    private long freeCount;

    record Slot(Bytes sortKey, long number, @Nullable Row row) {
        Update toUpdate(long diff) {
            return new Update(Objects.requireNonNull(row).concat(Row.of(number)), diff);
        }
    }

    SpilledSlots(Execution execution, Function<Row, Bytes> keyEncoder) {
        this.keyEncoder = keyEncoder;
        resources = execution.createChild(false);
        numbersByRow = new SpilledOrdinals(resources);
        freeSlots = resources.createStore();
    }

    long getRowCount() {
        return rowCount;
    }

    long getFreeCount() {
        return freeCount;
    }

    void addSlot(Slot slot) {
        changeSlot(slot, 1);
    }

    void removeSlot(Slot slot) {
        changeSlot(slot, -1);
    }

    /** Frees the slots of {@code count} occurrences of {@code row}, and returns their numbers. */
    long[] removeRows(Row row, long count) {
        Bytes sortKey = keyEncoder.apply(row);
        long[] numbers = numbersByRow.findOrdinals(row, count);
        for (long number : numbers) {
            removeSlot(new Slot(sortKey, number, row));
            addSlot(new Slot(sortKey, number, null));
        }
        return numbers;
    }

    /** Returns the free slots of {@code sortKey}. The iterator is valid until the next call of any method. */
    Iterator<Slot> iterateFreeSlots(Bytes sortKey) {
        return decodeSlots(freeSlots.findRows(sortKey).iterateUpdates());
    }

    /** Returns the slots of the keys above {@code sortKey}, in order. The iterator is valid until the next call of any method. */
    Iterator<Slot> iterateSlotsAfter(Bytes sortKey) {
        return decodeSlots(openSortedSlots()
                .findRows(encodeStoreKey(sortKey, Long.MAX_VALUE), Bytes.EMPTY)
                .iterateUpdates());
    }

    /** Returns all slots in order. Such iterators are independent, and no change may follow. */
    Iterator<Slot> iterateAllSlots() {
        return decodeSlots(openSortedSlots().iterateFrom(Bytes.EMPTY));
    }

    private void changeSlot(Slot slot, long diff) {
        if (slot.row() instanceof Row row) {
            numbersByRow.addEntry(row, slot.number(), diff);
            rowCount += diff;
        } else {
            addEntry(freeSlots, slot, diff);
            freeCount += diff;
        }
        if (sortedSlots != null) {
            addEntry(sortedSlots, slot, diff);
        }
    }

    private SpillStore openSortedSlots() {
        if (sortedSlots == null) {
            SpillStore store = resources.createStore();
            numbersByRow.visitOrdinals((row, number) -> {
                resources.getEnvironment().getCancellation().throwIfCancelled();
                addEntry(store, new Slot(keyEncoder.apply(row), number, row), 1);
            });
            iterateFreeSlots(Bytes.EMPTY).forEachRemaining(slot -> addEntry(store, slot, 1));
            sortedSlots = store;
        }
        return sortedSlots;
    }

    private static void addEntry(SpillStore store, Slot slot, long diff) {
        store.add(
                encodeStoreKey(slot.sortKey(), slot.number()), Row.of(slot.sortKey(), slot.number(), slot.row()), diff);
    }

    private Iterator<Slot> decodeSlots(Iterator<Update> entries) {
        return Iterators.transform(entries, entry -> {
            resources.getEnvironment().getCancellation().throwIfCancelled();
            Row values = entry.row();
            return new Slot((Bytes) Objects.requireNonNull(values.get(0)), values.getLong(1), (Row) values.get(2));
        });
    }

    private static Bytes encodeStoreKey(Bytes sortKey, long number) {
        return Bytes.wrap(com.google.common.primitives.Bytes.concat(
                sortKey.getArray(), KeyCodec.encode(number).getArray()));
    }

    @Override
    public void close() {
        resources.close();
    }
}
