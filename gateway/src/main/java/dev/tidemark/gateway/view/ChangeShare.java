package dev.tidemark.gateway.view;

import dev.tidemark.dataflow.source.DataSource;
import dev.tidemark.dataflow.source.ReadSpec;
import dev.tidemark.dataflow.source.UpdateCursor;
import dev.tidemark.gateway.read.ClusterSource;
import java.util.Set;

/**
 * The source of one of {@code count} threads that divide the changes of some tables by partition. The first also gets all
 * changes of the other tables, and each reads all rows.
 */
record ChangeShare(ClusterSource source, Set<Integer> dividedTableIds, int index, int count) implements DataSource {
    @Override
    public UpdateCursor read(ReadSpec spec, long timestamp) {
        return source.read(spec, timestamp);
    }

    @Override
    public UpdateCursor readChanges(ReadSpec spec, long afterTimestamp, long timestamp) {
        boolean isDivided = dividedTableIds.contains(spec.tableId());
        return source.readChanges(
                spec, afterTimestamp, timestamp, partition -> (isDivided ? partition % count : 0) == index);
    }
}
