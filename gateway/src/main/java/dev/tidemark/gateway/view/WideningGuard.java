package dev.tidemark.gateway.view;

import dev.tidemark.core.Row;
import dev.tidemark.core.SqlException;
import dev.tidemark.core.SqlState;
import dev.tidemark.core.Update;
import dev.tidemark.dataflow.source.Cursors;
import dev.tidemark.dataflow.source.DataSource;
import dev.tidemark.dataflow.source.ObservedSource;
import dev.tidemark.dataflow.source.ReadSpec;
import dev.tidemark.dataflow.source.UpdateCursor;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Stops one maintenance transaction that writes far more than it reads. A few bytes of input can stand for more rows of a join
 * or a set-returning function than the disks hold, and a node stops when its disk is full. Any thread may read through it.
 */
final class WideningGuard {
    /** A transaction may write this much whatever it reads. */
    static final long MAX_UNCHECKED_BYTES = 4L << 30;

    static final int MAX_WIDENING_FACTOR = 64;

    private final AtomicLong readBytes = new AtomicLong();
    private long writtenBytes;

    /** Returns {@code source}, whose rows count as read by the transaction. */
    DataSource observeSource(DataSource source) {
        return new ObservedSource(source) {
            @Override
            protected UpdateCursor observeRead(ReadSpec spec, UpdateCursor updates) {
                return countReadRows(updates);
            }
        };
    }

    /** Counts a row of the transaction, and throws 54000 past the limit. One thread calls it. */
    void countWrittenRow(Row row) {
        writtenBytes += row.getEncoded().length;
        if (writtenBytes > Math.max(MAX_UNCHECKED_BYTES, MAX_WIDENING_FACTOR * readBytes.get())) {
            throw new SqlException(
                    SqlState.PROGRAM_LIMIT_EXCEEDED,
                    "%d bytes of input yield more than %d bytes of rows".formatted(readBytes.get(), writtenBytes));
        }
    }

    private UpdateCursor countReadRows(UpdateCursor cursor) {
        return Cursors.create(
                () -> {
                    List<Update> batch = cursor.next();
                    if (batch != null) {
                        readBytes.addAndGet(batch.stream()
                                .mapToLong(update -> update.row().getEncoded().length)
                                .sum());
                    }
                    return batch;
                },
                cursor::close);
    }
}
