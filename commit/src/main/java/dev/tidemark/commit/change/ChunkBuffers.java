package dev.tidemark.commit.change;

import dev.tidemark.commit.format.ChunkData;
import dev.tidemark.commit.format.KeyBounds;
import dev.tidemark.commit.format.LogFormat;
import dev.tidemark.commit.format.Topology;
import dev.tidemark.core.ByteWriter;
import dev.tidemark.core.Bytes;
import it.unimi.dsi.fastutil.ints.Int2ObjectArrayMap;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Collects staged updates by table and partition. Not thread-safe. */
public final class ChunkBuffers {
    private final Int2ObjectArrayMap<ByteWriter[]> writersByTable = new Int2ObjectArrayMap<>();
    private final Int2ObjectArrayMap<KeyBounds> keyBounds = new Int2ObjectArrayMap<>();
    private final int partitionCount;
    private final int chunkBytes;
    private long bufferedBytes;

    /** Creates buffers that {@link #add} empties whenever one reaches {@code chunkBytes}. */
    public ChunkBuffers(int partitionCount, int chunkBytes) {
        this.partitionCount = partitionCount;
        this.chunkBytes = chunkBytes;
    }

    /** Buffers {@code update}, and returns its chunk if that is now full. */
    public @Nullable ChunkData add(TableUpdate update) {
        int partition = Topology.getPartition(update.key(), partitionCount);
        ByteWriter writer = getWriter(update.tableId(), partition);
        extendKeyBounds(update.tableId(), update.key());
        bufferedBytes -= writer.getLength();
        LogFormat.writeUpdate(writer, update.row(), update.diff());
        return takeIfFull(writer, update.tableId(), partition);
    }

    /** Buffers the updates of {@code changes}, and passes the chunks that are now full to {@code consumer}. */
    public void addChanges(EncodedChanges changes, Consumer<ChunkData> consumer) {
        changes.keyBounds().forEach((tableId, bounds) -> {
            extendKeyBounds(tableId, bounds.minKey());
            extendKeyBounds(tableId, bounds.maxKey());
        });
        for (ChunkData part : changes.chunks()) {
            ByteWriter writer = getWriter(part.tableId(), part.partition());
            bufferedBytes -= writer.getLength();
            writer.writeRaw(part.updates().getArray(), 0, part.updates().getLength());
            ChunkData chunk = takeIfFull(writer, part.tableId(), part.partition());
            if (chunk != null) {
                consumer.accept(chunk);
            }
        }
    }

    /** Returns the buffered updates, which stay buffered. */
    public List<ChunkData> copyChunks() {
        List<ChunkData> chunks = new ArrayList<>();
        writersByTable.forEach((tableId, writers) -> {
            for (int partition = 0; partition < partitionCount; partition++) {
                if (writers[partition].getLength() > 0) {
                    chunks.add(new ChunkData(partition, tableId, Bytes.wrap(writers[partition].toByteArray())));
                }
            }
        });
        return chunks;
    }

    public void clear() {
        writersByTable.clear();
        bufferedBytes = 0;
    }

    public long getBufferedBytes() {
        return bufferedBytes;
    }

    /** Returns, by table id, the bounds of the keys of all updates that were ever added. */
    public Map<Integer, KeyBounds> getKeyBounds() {
        return new TreeMap<>(keyBounds);
    }

    private ByteWriter getWriter(int tableId, int partition) {
        ByteWriter[] writers = writersByTable.get(tableId);
        if (writers == null) {
            writers = createWriters();
            writersByTable.put(tableId, writers);
        }
        return writers[partition];
    }

    void extendKeyBounds(int tableId, Bytes key) {
        keyBounds.put(tableId, KeyBounds.extend(keyBounds.get(tableId), key));
    }

    /** Counts the contents of {@code writer} as buffered, unless it returns them. */
    private @Nullable ChunkData takeIfFull(ByteWriter writer, int tableId, int partition) {
        if (writer.getLength() < chunkBytes) {
            bufferedBytes += writer.getLength();
            return null;
        }
        ChunkData chunk = new ChunkData(partition, tableId, Bytes.wrap(writer.toByteArray()));
        if (writer.getLength() > 2L * chunkBytes) {
            // A wide row must not leave a large array behind in every partition.
            Objects.requireNonNull(writersByTable.get(tableId))[partition] = new ByteWriter(0);
        } else {
            writer.reset();
        }
        return chunk;
    }

    private ByteWriter[] createWriters() {
        return Stream.generate(() -> new ByteWriter(0)).limit(partitionCount).toArray(ByteWriter[]::new);
    }
}
