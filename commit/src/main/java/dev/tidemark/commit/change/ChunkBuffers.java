package dev.tidemark.commit.change;

import dev.tidemark.commit.cluster.Topology;
import dev.tidemark.commit.format.LogFormat;
import dev.tidemark.commit.protocol.KeyBounds;
import dev.tidemark.commit.protocol.SequencerRequest;
import dev.tidemark.core.Bytes;
import dev.tidemark.core.codec.ByteWriter;
import it.unimi.dsi.fastutil.ints.Int2ObjectArrayMap;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Collects staged updates by table and partition. Not thread-safe. */
public final class ChunkBuffers {
    private final Map<Integer, ByteWriter[]> writersByTable = new Int2ObjectArrayMap<>();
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
    public SequencerRequest.@Nullable ChunkData add(TableUpdate update) {
        int partition = Topology.getPartition(update.key(), partitionCount);
        ByteWriter writer = writersByTable.computeIfAbsent(update.tableId(), _ -> createWriters())[partition];
        keyBounds.put(update.tableId(), KeyBounds.extend(keyBounds.get(update.tableId()), update.key()));
        bufferedBytes -= writer.getLength();
        LogFormat.writeUpdate(writer, update.row(), update.diff());
        if (writer.getLength() < chunkBytes) {
            bufferedBytes += writer.getLength();
            return null;
        }
        SequencerRequest.ChunkData chunk =
                new SequencerRequest.ChunkData(partition, update.tableId(), Bytes.wrap(writer.toByteArray()));
        writer.reset();
        return chunk;
    }

    /** Returns the buffered updates, which stay buffered. */
    public List<SequencerRequest.ChunkData> copyChunks() {
        List<SequencerRequest.ChunkData> chunks = new ArrayList<>();
        writersByTable.forEach((tableId, writers) -> {
            for (int partition = 0; partition < partitionCount; partition++) {
                if (writers[partition].getLength() > 0) {
                    chunks.add(new SequencerRequest.ChunkData(
                            partition, tableId, Bytes.wrap(writers[partition].toByteArray())));
                }
            }
        });
        return chunks;
    }

    public void clear() {
        writersByTable.values().forEach(writers -> Arrays.stream(writers).forEach(ByteWriter::reset));
        bufferedBytes = 0;
    }

    public long getBufferedBytes() {
        return bufferedBytes;
    }

    /** Returns, by table id, the bounds of the keys of all updates that were ever added. */
    public Map<Integer, KeyBounds> getKeyBounds() {
        return new TreeMap<>(keyBounds);
    }

    private ByteWriter[] createWriters() {
        return Stream.generate(() -> new ByteWriter(0)).limit(partitionCount).toArray(ByteWriter[]::new);
    }
}
