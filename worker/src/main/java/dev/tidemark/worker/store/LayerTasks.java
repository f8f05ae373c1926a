package dev.tidemark.worker.store;

import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Plans background tasks on one stored layer of a history. The result is null while a merge has the layer, or the disk lacks the space. */
public final class LayerTasks {
    private LayerTasks() {}

    /** The task passes each entry to {@code visitor}, and then runs {@code completion}. */
    public static Keyspace.@Nullable Compaction planScan(
            Keyspace history, Layer layer, Consumer<Cursor> visitor, Runnable completion) {
        return history.planLayerTask(layer, 0, directory -> {
            LayerMerger.scanEntries(directory, layer, visitor);
            completion.run();
            return null;
        });
    }

    /** The task replaces {@code layer} by the result of {@link LayerMerger#copyEntries}, which has about {@code outputBytes}. */
    public static Keyspace.@Nullable Compaction planFilter(
            Keyspace history, Layer layer, long outputBytes, Function<Cursor, byte[]> filter) {
        return history.planLayerTask(
                layer,
                outputBytes,
                directory -> LayerMerger.copyEntries(directory, history.getOptions(), layer, filter));
    }
}
