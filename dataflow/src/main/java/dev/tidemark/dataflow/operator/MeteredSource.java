package dev.tidemark.dataflow.operator;

import dev.tidemark.core.Update;
import dev.tidemark.dataflow.source.Cursors;
import dev.tidemark.dataflow.source.DataSource;
import dev.tidemark.dataflow.source.ReadSpec;
import dev.tidemark.dataflow.source.UpdateCursor;
import java.util.List;

/** A source that abandons an evaluation by throwing {@link BudgetExceededException} after too many rows or reads. */
public final class MeteredSource implements DataSource {
    /** Reports that the budget is used up. */
    public static final class BudgetExceededException extends RuntimeException {
        private final boolean isReadBudget;

        BudgetExceededException() {
            this(false);
        }

        private BudgetExceededException(boolean isReadBudget) {
            super(null, null, false, false);
            this.isReadBudget = isReadBudget;
        }

        /** Returns whether the number of reads was too large, and not that of rows. */
        boolean isReadBudget() {
            return isReadBudget;
        }
    }

    private final DataSource source;
    private long remainingRowCount;
    private long remainingReadCount;

    public MeteredSource(DataSource source, long rowBudget) {
        this(source, rowBudget, Long.MAX_VALUE);
    }

    MeteredSource(DataSource source, long rowBudget, long readBudget) {
        this.remainingReadCount = readBudget;
        this.source = source;
        this.remainingRowCount = rowBudget;
    }

    @Override
    public UpdateCursor read(ReadSpec spec, long timestamp) {
        return meterRows(source.read(spec, timestamp));
    }

    @Override
    public UpdateCursor readChanges(ReadSpec spec, long afterTimestamp, long timestamp) {
        return meterRows(source.readChanges(spec, afterTimestamp, timestamp));
    }

    private UpdateCursor meterRows(UpdateCursor cursor) {
        remainingReadCount--;
        return Cursors.create(
                () -> {
                    if (remainingReadCount < 0) {
                        throw new BudgetExceededException(true);
                    }
                    List<Update> batch = cursor.next();
                    remainingRowCount -= batch == null ? 0 : batch.size();
                    if (remainingRowCount < 0) {
                        throw new BudgetExceededException();
                    }
                    return batch;
                },
                cursor::close);
    }
}
