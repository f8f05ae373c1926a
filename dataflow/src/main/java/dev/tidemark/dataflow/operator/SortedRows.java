package dev.tidemark.dataflow.operator;

import com.google.common.collect.Iterables;
import com.google.common.collect.Maps;
import com.google.common.collect.Range;
import com.google.common.collect.RangeSet;
import dev.tidemark.core.Bytes;
import dev.tidemark.core.KeyCodec;
import dev.tidemark.core.Update;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.stream.IntStream;

/** The rows of a {@link RowBucket}, ordered by each of some columns. */
final class SortedRows {
    /** The approximate heap size of a row's entry in the order of one column. */
    static final int ENTRY_BYTES = 200;

    private final List<Integer> columns;
    private final int width;
    private final List<NavigableMap<Bytes, RowBucket>> rowsByColumn;

    /** Their columns may be unknown, so every selection has them. */
    private final RowBucket errorRows = new RowBucket();

    SortedRows(List<Integer> columns, int width) {
        this.columns = columns;
        this.width = width;
        rowsByColumn = columns.stream()
                .<NavigableMap<Bytes, RowBucket>>map(_ -> new TreeMap<>())
                .toList();
    }

    void add(Update update) {
        if (ErrorRows.isError(update.row(), width)) {
            errorRows.add(update);
            return;
        }
        for (int position = 0; position < columns.size(); position++) {
            rowsByColumn.get(position).compute(encodeKey(update, position), (_, known) -> {
                RowBucket rows = known == null ? new RowBucket() : known;
                rows.add(update);
                return rows.isEmpty() ? null : rows;
            });
        }
    }

    /** Returns, once each and on demand, the rows of which the key of any column is in its element of {@code keys}. */
    Iterable<Update> selectRows(List<RangeSet<Bytes>> keys) {
        List<Iterable<Update>> parts = new ArrayList<>(List.of(errorRows.getEntries()));
        for (int position = 0; position < columns.size(); position++) {
            int earlierCount = position;
            for (Range<Bytes> range : keys.get(position).asRanges()) {
                Iterable<Update> rows = Iterables.concat(Iterables.transform(
                        Maps.subMap(rowsByColumn.get(position), range).values(), RowBucket::getEntries));
                parts.add(
                        position == 0
                                ? rows
                                : Iterables.filter(
                                        rows,
                                        update -> IntStream.range(0, earlierCount)
                                                .noneMatch(earlier ->
                                                        keys.get(earlier).contains(encodeKey(update, earlier)))));
            }
        }
        return Iterables.concat(parts);
    }

    private Bytes encodeKey(Update update, int position) {
        return KeyCodec.encode(update.row().get(columns.get(position)));
    }
}
