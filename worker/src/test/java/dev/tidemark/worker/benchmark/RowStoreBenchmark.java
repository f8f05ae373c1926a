package dev.tidemark.worker.benchmark;

import com.google.common.base.Verify;
import com.google.common.collect.Lists;
import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import dev.tidemark.core.Row;
import dev.tidemark.core.codec.KeyCodec;
import dev.tidemark.worker.PhaseTimer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Iterator;
import java.util.List;
import java.util.Random;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import org.rocksdb.CompressionType;

/**
 * Runs the accesses of one partition of a shipments table against each {@link RowStore} in turn, checks the answers, and
 * prints process CPU time per row, which includes compaction and garbage collection. See docs/storage.md.
 */
public final class RowStoreBenchmark {
    private static final int ROW_COUNT = 2_500_000;
    private static final int OPERATION_COUNT = 1_000_000;
    private static final int ROWS_PER_FLUSH = 100_000;
    private static final int ROWS_PER_BATCH = 100;
    private static final int ROUND_COUNT = 4;
    /** One partition of 12 holds about every twelfth id. */
    private static final long ID_STRIDE = 12;

    private static final List<String> STATUSES = List.of("in_transit", "at_depot", "held", "delivered");

    private final List<byte[]> keys = new ArrayList<>();
    private final List<byte[]> rows = new ArrayList<>();
    private final Random random;
    private final PhaseTimer timer = new PhaseTimer();

    private RowStoreBenchmark(long seed) {
        random = new Random(seed);
        for (long id = 0; id < ROW_COUNT * ID_STRIDE; id += ID_STRIDE) {
            keys.add(KeyCodec.encode(id).getArray());
            String status = STATUSES.get(random.nextInt(STATUSES.size()));
            long eta = 850_000_000_000_000L + random.nextLong(1L << 40);
            rows.add(Row.of(
                            id,
                            id / 20,
                            random.nextLong(500),
                            random.nextLong(40),
                            status,
                            "city " + random.nextInt(5000),
                            eta,
                            0L)
                    .getEncoded());
        }
    }

    /** Takes a scratch directory. The first round warms up the compiler. */
    public static void main(String[] arguments) throws Exception {
        for (int round = 0; round < ROUND_COUNT; round++) {
            for (String name : List.of("sorted-runs", "rocksdb", "rocksdb-lz4")) {
                Path path = Files.createTempDirectory(Path.of(arguments[0]), name);
                try (RowStore store = openStore(name, path)) {
                    System.out.printf("round %d %-12s%s%n", round, name, new RowStoreBenchmark(round).runPhases(store));
                }
                MoreFiles.deleteRecursively(path, RecursiveDeleteOption.ALLOW_INSECURE);
            }
        }
    }

    private static RowStore openStore(String name, Path path) throws Exception {
        return switch (name) {
            case "rocksdb" -> new RocksRowStore(path, CompressionType.NO_COMPRESSION);
            case "rocksdb-lz4" -> new RocksRowStore(path, CompressionType.LZ4_COMPRESSION);
            default -> new SortedRunRowStore(path);
        };
    }

    private String runPhases(RowStore store) throws Exception {
        timer.measurePhase(
                "insert",
                ROW_COUNT,
                () -> writeRows(store, IntStream.range(0, ROW_COUNT).boxed().toList()));
        timer.addFigure("bytes", store.getByteCount() / ROW_COUNT);
        List<Integer> skewed = IntStream.range(0, OPERATION_COUNT)
                .mapToObj(_ -> drawSkewedIndex())
                .toList();
        timer.measurePhase("update", OPERATION_COUNT, () -> writeRows(store, skewed));
        timer.measurePhase("first-scan", ROW_COUNT, () -> scanRows(store, ROW_COUNT));
        timer.measurePhase("scan", ROW_COUNT, () -> scanRows(store, ROW_COUNT));
        int[] indexes = random.ints(OPERATION_COUNT, 0, ROW_COUNT).toArray();
        long expectedHash = Arrays.stream(indexes)
                .mapToLong(index -> Arrays.hashCode(rows.get(index)))
                .sum();
        timer.measurePhase("get", OPERATION_COUNT, () -> {
            long hash = Arrays.stream(indexes)
                    .mapToLong(index -> Arrays.hashCode(store.openReader()
                            .apply(KeyCodec.encode(index * ID_STRIDE).getArray())))
                    .sum();
            Verify.verify(hash == expectedHash, "the rows that were read differ");
        });
        timer.measurePhase("ascending-get", ROW_COUNT, () -> {
            UnaryOperator<byte[]> reader = store.openReader();
            IntStream.range(0, ROW_COUNT).forEach(index -> verifyRow(reader, index));
        });
        timer.measurePhase("miss", OPERATION_COUNT, () -> {
            random.longs(OPERATION_COUNT, 0, ROW_COUNT)
                    .forEach(index -> Verify.verify(store.openReader()
                                    .apply(KeyCodec.encode(index * ID_STRIDE + 1)
                                            .getArray())
                            == null));
        });
        int half = ROW_COUNT / 2;
        timer.measurePhase("sweep", half, () -> {
            store.commitStage(keys.subList(0, half), rows.subList(0, half), true);
            store.flush();
        });
        timer.measurePhase("scan-after-sweep", half, () -> scanRows(store, half));
        timer.measurePhase("second-scan", half, () -> scanRows(store, half));
        return timer.getReport();
    }

    /** Draws a rank with a probability that is inversely proportional to it, and scatters the ranks over the keys. */
    private int drawSkewedIndex() {
        long rank = (long) Math.pow(ROW_COUNT, random.nextDouble());
        return (int) (rank * 1_000_003 % ROW_COUNT);
    }

    private void writeRows(RowStore store, List<Integer> indexes) throws Exception {
        for (List<Integer> interval : Lists.partition(indexes, ROWS_PER_FLUSH)) {
            for (List<Integer> batch : Lists.partition(interval, ROWS_PER_BATCH)) {
                store.writeRows(Lists.transform(batch, keys::get), Lists.transform(batch, rows::get));
            }
            store.flush();
        }
    }

    private void verifyRow(UnaryOperator<byte[]> reader, int index) {
        Verify.verify(Arrays.equals(reader.apply(keys.get(index)), rows.get(index)), "row %s differs", index);
    }

    private void scanRows(RowStore store, int expectedCount) {
        Iterator<byte[]> expected = rows.listIterator(ROW_COUNT - expectedCount);
        store.scanRows(row -> Verify.verify(Arrays.equals(row, expected.next()), "a scanned row differs"));
        Verify.verify(!expected.hasNext(), "the scan ended early");
    }
}
