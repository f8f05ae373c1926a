package dev.tidemark.worker.benchmark;

import java.nio.file.Path;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.rocksdb.BlockBasedTableConfig;
import org.rocksdb.BloomFilter;
import org.rocksdb.CompressionType;
import org.rocksdb.DataBlockIndexType;
import org.rocksdb.EnvOptions;
import org.rocksdb.FlushOptions;
import org.rocksdb.IngestExternalFileOptions;
import org.rocksdb.LRUCache;
import org.rocksdb.Options;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.RocksIterator;
import org.rocksdb.SstFileWriter;
import org.rocksdb.WriteBatch;
import org.rocksdb.WriteOptions;

/**
 * RocksDB, tuned for a replica: no write-ahead log, Bloom filters, hash indexes in blocks, a cache that holds all data,
 * and file ingestion for stages. Workers do not use it; journal/row-store.md has the comparison.
 */
final class RocksRowStore implements RowStore {
    static {
        RocksDB.loadLibrary();
    }

    private final Path path;
    private final LRUCache cache = new LRUCache(2L << 30);
    private final BloomFilter filter = new BloomFilter(10);
    private final WriteOptions writeOptions = new WriteOptions();
    private final Options options = new Options();
    private final RocksDB database;

    RocksRowStore(Path path, CompressionType compression) throws RocksDBException {
        this.path = path;
        writeOptions.setDisableWAL(true);
        options.setCreateIfMissing(true)
                .setCompressionType(compression)
                .setMemtablePrefixBloomSizeRatio(0.02)
                .setMemtableWholeKeyFiltering(true)
                .setTableFormatConfig(new BlockBasedTableConfig()
                        .setBlockCache(cache)
                        .setFilterPolicy(filter)
                        .setDataBlockIndexType(DataBlockIndexType.kDataBlockBinaryAndHash));
        database = RocksDB.open(options, path.toString());
    }

    @Override
    public void writeRows(List<byte[]> keys, List<byte @Nullable []> rows) throws RocksDBException {
        try (WriteBatch batch = new WriteBatch()) {
            for (int index = 0; index < keys.size(); index++) {
                if (rows.get(index) == null) {
                    batch.delete(keys.get(index));
                } else {
                    batch.put(keys.get(index), rows.get(index));
                }
            }
            database.write(writeOptions, batch);
        }
    }

    @Override
    public void commitStage(List<byte[]> keys, List<byte[]> rows, boolean isDeletion) throws RocksDBException {
        String file = path.resolve("stage.tmp").toString();
        try (EnvOptions environment = new EnvOptions();
                SstFileWriter writer = new SstFileWriter(environment, options);
                IngestExternalFileOptions ingestion = new IngestExternalFileOptions()) {
            writer.open(file);
            for (int index = 0; index < keys.size(); index++) {
                if (isDeletion) {
                    writer.delete(keys.get(index));
                } else {
                    writer.put(keys.get(index), rows.get(index));
                }
            }
            writer.finish();
            database.ingestExternalFile(List.of(file), ingestion.setMoveFiles(true));
        }
    }

    @Override
    public void flush() throws RocksDBException, InterruptedException {
        try (FlushOptions flushOptions = new FlushOptions()) {
            database.flush(flushOptions.setWaitForFlush(true));
        }
        while (database.getLongProperty("rocksdb.compaction-pending") > 0
                || database.getLongProperty("rocksdb.num-running-compactions") > 0) {
            Thread.sleep(5);
        }
    }

    @Override
    public UnaryOperator<byte @Nullable []> openReader() {
        return key -> {
            try {
                return database.get(key);
            } catch (RocksDBException e) {
                throw new IllegalStateException(e);
            }
        };
    }

    @Override
    public void scanRows(Consumer<byte[]> consumer) {
        try (RocksIterator iterator = database.newIterator()) {
            for (iterator.seekToFirst(); iterator.isValid(); iterator.next()) {
                consumer.accept(iterator.value());
            }
        }
    }

    @Override
    public long getByteCount() throws RocksDBException {
        return database.getLongProperty("rocksdb.live-sst-files-size");
    }

    @Override
    public void close() {
        database.close();
        Stream.of(options, writeOptions, filter, cache).forEach(resource -> resource.close());
    }
}
