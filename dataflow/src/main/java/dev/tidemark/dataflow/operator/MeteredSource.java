package dev.tidemark.dataflow.operator;

import dev.tidemark.core.Update;
import dev.tidemark.dataflow.source.Cursors;
import dev.tidemark.dataflow.source.DataSource;
import dev.tidemark.dataflow.source.ReadSpec;
import dev.tidemark.dataflow.source.UpdateCursor;
import java.util.List;

/** A source that abandons an evaluation by throwing {@link BudgetExceededException} once it has returned too many rows. */
public final class MeteredSource implements DataSource {
    /** Reports that the budget is used up. */
    public static final class BudgetExceededException extends RuntimeException {
        BudgetExceededException() {
            super(null, null, false, false);
        }
    }

    private final DataSource source;
    private long remainingRowCount;

    public MeteredSource(DataSource source, long rowBudget) {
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
        return Cursors.create(
                () -> {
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
