package dev.tidemark.dataflow.source;

import dev.tidemark.core.KeyCodec;
import dev.tidemark.core.Update;
import dev.tidemark.sql.catalog.SystemTables;
import dev.tidemark.sql.catalog.TableDefinition;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import java.util.Set;

/** Reads {@link SystemTables#VIEW_PROGRESS}. */
public final class ViewProgress {
    private ViewProgress() {}

    /** Returns the progress of a copy whose maintenance was suspended at {@code timestamp}. Its rows must not be read. */
    public static long encodeSuspension(long timestamp) {
        return -timestamp;
    }

    /** Returns when the maintenance of a copy with {@code progress} was suspended, if it is. */
    public static OptionalLong decodeSuspension(OptionalLong progress) {
        return progress.orElse(0) < 0 ? OptionalLong.of(-progress.getAsLong()) : OptionalLong.empty();
    }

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
