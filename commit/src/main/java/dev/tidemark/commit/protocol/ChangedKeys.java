package dev.tidemark.commit.protocol;

import dev.tidemark.dataflow.source.KeyCondition;
import dev.tidemark.dataflow.source.KeyHashes;
import java.util.List;

/** The keys in {@code columns} of all rows that a stage retracts from or inserts into one table. */
public record ChangedKeys(int tableId, List<Integer> columns, boolean isPrimaryKey, KeyHashes hashes) {
    /** Returns whether {@code summaries} prove that no changed row of the table {@code tableId} satisfies {@code condition}. */
    public static boolean excludesCondition(List<ChangedKeys> summaries, int tableId, KeyCondition condition) {
        for (ChangedKeys keys : summaries) {
            if (keys.tableId == tableId && keys.columns.equals(condition.getColumns())) {
                return !keys.hashes.maySatisfy(condition);
            }
        }
        return false;
    }
}
