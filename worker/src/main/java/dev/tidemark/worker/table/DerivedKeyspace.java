package dev.tidemark.worker.table;

import dev.tidemark.commit.format.RowChange;
import java.util.List;

/** A keyspace that is a function of the rows of its table. It only accelerates reads, and can be built again. */
public sealed interface DerivedKeyspace extends DeltaTarget permits SecondaryIndex, LocalAggregate {
    /** Applies the changes of one transaction, whose rows have all columns. Apply thread only. */
    void applyChanges(List<RowChange> changes, long timestamp);
}
