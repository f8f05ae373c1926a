package dev.tidemark.worker.benchmark;

import dev.tidemark.core.Bytes;
import dev.tidemark.core.codec.KeyCodec;
import dev.tidemark.worker.store.Cursor;
import dev.tidemark.worker.store.DeltaBuffer;
import dev.tidemark.worker.store.DeltaRuns;
import dev.tidemark.worker.store.DiffList;
import dev.tidemark.worker.store.Horizon;
import dev.tidemark.worker.store.Keyspace;
import dev.tidemark.worker.store.KeyspaceOptions;
import dev.tidemark.worker.store.Layer;
import dev.tidemark.worker.store.Memtable;
import dev.tidemark.worker.store.RangeScan;
import dev.tidemark.worker.store.Run;
import dev.tidemark.worker.store.RunDirectory;
import dev.tidemark.worker.store.ValueKind;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** The store that workers use. */
final class SortedRunRowStore implements RowStore {
    private static final KeyspaceOptions OPTIONS =
            new KeyspaceOptions(ValueKind.REPLACING, true, KeyspaceOptions.Retention.VISIBLE_VERSIONS);
    private static final int STAGE_BATCH_ROWS = 50_000;

    private final RunDirectory directory;
    private final Keyspace keyspace;
    private long timestamp;

    SortedRunRowStore(Path path) throws IOException {
        directory = new RunDirectory(path, Set.of(), () -> 32 << 20);
        keyspace = new Keyspace(directory, OPTIONS, List.of(), 0);
    }

    @Override
    public void writeRows(List<byte[]> keys, List<byte @Nullable []> rows) {
        for (int index = 0; index < keys.size(); index++) {
            keyspace.put(keys.get(index), ++timestamp, rows.get(index));
        }
    }

    @Override
    public void commitStage(List<byte[]> keys, List<byte[]> rows, boolean isDeletion) {
        List<Run> runs = new ArrayList<>();
        for (int start = 0; start < keys.size(); start += STAGE_BATCH_ROWS) {
            DeltaBuffer deltas = new DeltaBuffer(STAGE_BATCH_ROWS * rows.getFirst().length);
            for (int index = start; index < Math.min(keys.size(), start + STAGE_BATCH_ROWS); index++) {
                deltas.startKey().writeRaw(keys.get(index), 0, keys.get(index).length);
                DiffList.write(deltas.startValue(), rows.get(index), isDeletion ? -1 : 1);
            }
            runs.add(DeltaRuns.writeBuffer(directory, OPTIONS, deltas));
        }
        keyspace.commitDeltas(runs, ++timestamp);
        directory.release(runs);
    }

    /** Retains every version, as a worker does during its first minute, although RocksDB is asked to keep only one. */
    @Override
    public void flush() throws IOException {
        for (Layer layer : keyspace.sealMemtable()) {
            if (layer instanceof Memtable memtable) {
                keyspace.flushMemtable(memtable, Horizon.INITIAL);
            }
        }
        for (Keyspace.Compaction merge = keyspace.planCompaction(Horizon.INITIAL);
                merge != null;
                merge = keyspace.planCompaction(Horizon.INITIAL)) {
            merge.run(_ -> {});
        }
        for (Run run : keyspace.getLayers().stream()
                .flatMap(layer -> layer.getRuns().stream())
                .toList()) {
            run.sync();
        }
        directory.scheduleDeletion(directory.drainGarbage());
        directory.deleteUnpinnedRuns();
    }

    @Override
    public UnaryOperator<byte @Nullable []> openReader() {
        return keyspace.openSnapshot(timestamp)::get;
    }

    @Override
    public void scanRows(Consumer<byte[]> consumer) {
        try (RangeScan scan = keyspace.openScan(timestamp)) {
            for (Cursor entry = scan.startRange(Bytes.EMPTY, KeyCodec.getPrefixEnd(Bytes.EMPTY));
                    entry != null;
                    entry = scan.next()) {
                if (!entry.isTombstone()) {
                    consumer.accept(entry.copyValue());
                }
            }
        }
    }

    @Override
    public long getByteCount() {
        return directory.getByteCount();
    }

    @Override
    public void close() {
        directory.close();
    }
}
