package dev.tidemark.dataflow.source;

import dev.tidemark.core.Update;
import dev.tidemark.core.codec.KeyCodec;
import dev.tidemark.sql.catalog.SystemTables;
import dev.tidemark.sql.catalog.TableDefinition;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import java.util.Set;

/** Reads {@link SystemTables#VIEW_PROGRESS}. */
public final class ViewProgress {
    private ViewProgress() {}

    /** Returns the timestamp of the inputs that the table {@code tableId} reflects at {@code timestamp}, if it was built by then. */
    public static OptionalLong readProgress(DataSource source, int tableId, long timestamp) {
        TableDefinition table = SystemTables.VIEW_PROGRESS;
        KeyCondition key = new KeyCondition.Equal(table.primaryKey(), Set.of(KeyCodec.encode((long) tableId)));
        List<Update> rows = new ArrayList<>(1);
        source.read(ReadSpec.of(table.id(), key), timestamp).drain(rows::add);
        return rows.isEmpty()
                ? OptionalLong.empty()
                : OptionalLong.of(rows.getFirst().row().getLong(1));
    }
}
