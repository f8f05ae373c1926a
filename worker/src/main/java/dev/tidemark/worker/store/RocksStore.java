package dev.tidemark.worker.store;

import com.google.common.base.VerifyException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;
import org.rocksdb.AbstractNativeReference;
import org.rocksdb.BlockBasedTableConfig;
import org.rocksdb.Cache;
import org.rocksdb.ColumnFamilyDescriptor;
import org.rocksdb.ColumnFamilyHandle;
import org.rocksdb.ColumnFamilyOptions;
import org.rocksdb.CompressionType;
import org.rocksdb.DBOptions;
import org.rocksdb.DataBlockIndexType;
import org.rocksdb.EnvOptions;
import org.rocksdb.FlushOptions;
import org.rocksdb.HyperClockCache;
import org.rocksdb.IngestExternalFileOptions;
import org.rocksdb.Options;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.RocksIterator;
import org.rocksdb.SstFileWriter;
import org.rocksdb.TablePropertiesCollectorFactory;
import org.rocksdb.WriteBatch;
import org.rocksdb.WriteOptions;

/**
 * One RocksDB instance that holds the rows and indexes of a replica as of {@code since}, in one column family per keyspace.
 * Newer versions, staged commits, history, outcomes and aggregates stay in memtables and runs above it.
 *
 * <p>It is off unless {@code -Dtidemark.rowStore} is {@code rocksdb} or {@code rocksdb-lz4}. Compression saves disk space, but
 * reads cost more, and a checkpoint that includes it cannot be copied to another worker. Turn it on only to repeat the
 * comparison in journal/row-store.md.
 */
public final class RocksStore implements AutoCloseable {
    private static final String ENGINE = System.getProperty("tidemark.rowStore", "");
    private static final long CACHE_BYTES = 2L << 30;
    /** From this many entries on, a file is written and ingested, which bypasses RocksDB's memtable. */
    private static final long MIN_INGESTED_ENTRY_COUNT = 100_000;

    private static final int BATCH_ENTRY_COUNT = 1_000;
    private static final ThreadLocal<List<RocksIterator>> OPEN_ITERATORS = ThreadLocal.withInitial(ArrayList::new);

    private final Path path;
    private final RocksDB database;
    private final Map<Long, ColumnFamilyHandle> families = new ConcurrentHashMap<>();
    private final AtomicLong lastFamilyId = new AtomicLong();

    /** The native objects that all replicas of the process share. */
    private static final class Shared {
        static {
            RocksDB.loadLibrary();
        }

        static final Cache CACHE = new HyperClockCache(CACHE_BYTES, 0, -1, false);
        static final Options OPTIONS = createOptions();
        static final DBOptions DATABASE_OPTIONS = new DBOptions(OPTIONS);
        static final ColumnFamilyOptions FAMILY_OPTIONS = new ColumnFamilyOptions(OPTIONS);
        static final WriteOptions WRITE_OPTIONS = new WriteOptions().setDisableWAL(true);

        private static Options createOptions() {
            Options options = new Options()
                    .setCreateIfMissing(true)
                    .setMaxBackgroundJobs(4)
                    .setBytesPerSync(1 << 20)
                    .setCompressionType(
                            ENGINE.endsWith("lz4") ? CompressionType.LZ4_COMPRESSION : CompressionType.NO_COMPRESSION)
                    .setMemtablePrefixBloomSizeRatio(0.02)
                    .setMemtableWholeKeyFiltering(true)
                    .setTableFormatConfig(new BlockBasedTableConfig()
                            .setBlockCache(CACHE)
                            .setFilterPolicy(new org.rocksdb.BloomFilter(10))
                            .setDataBlockIndexType(DataBlockIndexType.kDataBlockBinaryAndHash));
            options.setTablePropertiesCollectorFactory(
                    List.of(TablePropertiesCollectorFactory.NewCompactOnDeletionCollectorFactory(10_000, 5_000, 0.25)));
            return options;
        }
    }

    interface Operation<T extends @Nullable Object> {
        T run() throws RocksDBException;
    }

    private RocksStore(Path path) throws RocksDBException {
        this.path = path;
        List<ColumnFamilyDescriptor> descriptors = new ArrayList<>();
        List<byte[]> names = RocksDB.listColumnFamilies(Shared.OPTIONS, path.toString());
        for (byte[] name : names.isEmpty() ? List.of(RocksDB.DEFAULT_COLUMN_FAMILY) : names) {
            descriptors.add(new ColumnFamilyDescriptor(name, Shared.FAMILY_OPTIONS));
        }
        List<ColumnFamilyHandle> handles = new ArrayList<>();
        database = RocksDB.open(Shared.DATABASE_OPTIONS, path.toString(), descriptors, handles);
        for (ColumnFamilyHandle handle : handles) {
            if (handle.getName().length == Long.BYTES) {
                long familyId = ByteBuffer.wrap(handle.getName()).getLong();
                families.put(familyId, handle);
                lastFamilyId.accumulateAndGet(familyId, Math::max);
            }
        }
    }

    static @Nullable RocksStore openIfEnabled(Path path) {
        return ENGINE.startsWith("rocksdb") ? call(() -> new RocksStore(path)) : null;
    }

    /** Cursors have no end of life, so the iterators of a thread are closed when it releases its pin. */
    static void closeIterators() {
        if (!ENGINE.isEmpty()) {
            OPEN_ITERATORS.get().forEach(AbstractNativeReference::close);
            OPEN_ITERATORS.get().clear();
        }
    }

    static <T extends @Nullable Object> T call(Operation<T> operation) {
        try {
            return operation.run();
        } catch (RocksDBException e) {
            throw new VerifyException(e);
        }
    }

    public RocksLayer openLayer(long familyId, long maxTimestamp) {
        return new RocksLayer(this, familyId, Objects.requireNonNull(families.get(familyId)), maxTimestamp);
    }

    /** Makes all writes durable. */
    public void flush() {
        try (FlushOptions options = new FlushOptions()) {
            database.flush(options, List.copyOf(families.values()));
        } catch (RocksDBException e) {
            throw new VerifyException(e);
        }
    }

    public boolean isCompacting() {
        return call(() -> database.getAggregatedLongProperty("rocksdb.compaction-pending")
                        + database.getLongProperty("rocksdb.num-running-compactions"))
                > 0;
    }

    @Override
    public void close() {
        families.values().forEach(ColumnFamilyHandle::close);
        database.close();
    }

    long getByteCount() {
        return call(() -> database.getAggregatedLongProperty("rocksdb.live-sst-files-size"));
    }

    RocksDB getDatabase() {
        return database;
    }

    RocksIterator openIterator(ColumnFamilyHandle family) {
        RocksIterator iterator = database.newIterator(family);
        OPEN_ITERATORS.get().add(iterator);
        return iterator;
    }

    /**
     * Applies {@code layers}, newest first, to {@code base} or to a new column family. Readers that still see those layers find
     * the same values in them, and so does a recovery from an older manifest.
     */
    RocksLayer applyLayers(List<Layer> layers, @Nullable RocksLayer base) {
        long familyId = base == null ? lastFamilyId.incrementAndGet() : base.familyId();
        ColumnFamilyHandle family = families.computeIfAbsent(
                familyId,
                _ -> call(() -> database.createColumnFamily(new ColumnFamilyDescriptor(
                        ByteBuffer.allocate(Long.BYTES).putLong(familyId).array(), Shared.FAMILY_OPTIONS))));
        Cursor changes = new Snapshot(layers, ValueKind.REPLACING, Long.MAX_VALUE).openCursor();
        boolean isLarge = layers.stream().mapToLong(Layer::getEntryCount).sum() >= MIN_INGESTED_ENTRY_COUNT;
        try {
            if (changes.seek(Cursor.NO_BYTES)) {
                if (isLarge) {
                    ingestChanges(changes, family, path.resolve(familyId + ".ingest"));
                } else {
                    writeChanges(changes, family);
                }
            }
        } catch (RocksDBException e) {
            throw new VerifyException(e);
        }
        return openLayer(familyId, layers.getFirst().getMaxTimestamp());
    }

    private void writeChanges(Cursor changes, ColumnFamilyHandle family) throws RocksDBException {
        try (WriteBatch batch = new WriteBatch()) {
            for (int count = 1; ; count++) {
                if (changes.isTombstone()) {
                    batch.delete(family, changes.copyKey());
                } else {
                    batch.put(family, changes.copyKey(), changes.copyValue());
                }
                boolean hasNext = changes.next();
                if (!hasNext || count % BATCH_ENTRY_COUNT == 0) {
                    database.write(Shared.WRITE_OPTIONS, batch);
                    batch.clear();
                }
                if (!hasNext) {
                    return;
                }
            }
        }
    }

    private void ingestChanges(Cursor changes, ColumnFamilyHandle family, Path file) throws RocksDBException {
        try (EnvOptions environment = new EnvOptions();
                SstFileWriter writer = new SstFileWriter(environment, Shared.OPTIONS);
                IngestExternalFileOptions ingestion = new IngestExternalFileOptions()) {
            writer.open(file.toString());
            do {
                if (changes.isTombstone()) {
                    writer.delete(changes.copyKey());
                } else {
                    writer.put(changes.copyKey(), changes.copyValue());
                }
            } while (changes.next());
            writer.finish();
            database.ingestExternalFile(family, List.of(file.toString()), ingestion.setMoveFiles(true));
        }
    }
}
