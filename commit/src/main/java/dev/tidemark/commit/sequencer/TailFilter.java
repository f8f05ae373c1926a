package dev.tidemark.commit.sequencer;

import dev.tidemark.commit.protocol.CarriedReads;
import dev.tidemark.core.WorkBudget;
import java.util.List;
import java.util.function.IntPredicate;

/** Compares the hashes of reads with the changes after {@code afterTimestamp}, for the tables that {@code isChecked} accepts. */
record TailFilter(Tail tail, long afterTimestamp, WorkBudget scanBudget, IntPredicate isChecked)
        implements CarriedReads.ChangeFilter {
    @Override
    public boolean mayHaveChangedTable(int tableId) {
        return isChecked.test(tableId) && tail.mayHaveChangedTable(tableId, afterTimestamp);
    }

    @Override
    public boolean mayHaveChangedKeys(int tableId, int[] hashes) {
        return isChecked.test(tableId) && tail.mayHaveChangedKeys(tableId, hashes, afterTimestamp);
    }

    @Override
    public boolean mayHaveDeletedKeys(int tableId, int[] hashes) {
        return tail.mayHaveDeletedRow(tableId, afterTimestamp) && mayHaveChangedKeys(tableId, hashes);
    }

    @Override
    public boolean mayHaveChangedColumns(int tableId, List<Integer> columns, int[] hashes) {
        return isChecked.test(tableId)
                && tail.mayHaveChangedColumns(tableId, columns, hashes, afterTimestamp, scanBudget);
    }
}
