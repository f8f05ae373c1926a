package dev.tidemark.worker.table;

import dev.tidemark.commit.format.RowChange;
import java.util.List;

/** A keyspace that is a function of the rows of its table. It only accelerates reads, and can be built again. */
public sealed interface DerivedKeyspace extends DeltaTarget permits SecondaryIndex, LocalAggregate {
    /** The result of {@link #tryApplyChanges} if it applied nothing, because of its budget or a row that fails. */
    long BUDGET_EXCEEDED = -1;

    /** The heap that an entry of a memtable takes besides its key and value. */
    int ENTRY_OVERHEAD_BYTES = 48;

    /**
     * Applies all changes of one transaction, whose rows have all columns, or none. Apply thread only.
     *
     * @return the bytes that it added to the memtable, or {@link #BUDGET_EXCEEDED}
     */
    long tryApplyChanges(List<RowChange> changes, long timestamp, DerivationBudget budget);
}
