package dev.tidemark.worker.read;

import static dev.tidemark.worker.TestSchema.ITEMS_ID;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.commit.format.ControlRecord;
import dev.tidemark.commit.format.RowChange;
import dev.tidemark.core.Bytes;
import dev.tidemark.core.Row;
import dev.tidemark.sql.catalog.SystemTables;
import dev.tidemark.sql.catalog.TableDefinition;
import dev.tidemark.worker.TestLog;
import dev.tidemark.worker.TestSchema;
import dev.tidemark.worker.partition.PartitionReplica;
import dev.tidemark.worker.store.Horizon;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.function.ToLongFunction;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Checks that a table of constant size with expiry, sweeps and outcomes uses a constant amount of storage. */
class ReplicaGrowthTest {
    private static final int ROUND_COUNT = 90;
    private static final int ROWS_PER_ROUND = 4_000;
    private static final int RETAINED_ROUND_COUNT = 5;
    private static final TableDefinition ITEMS = TestSchema.defineItems(
            TestSchema.ITEM_COLUMNS,
            List.of(new TableDefinition.Index(TestSchema.FIRST_FREE_ID, "index", List.of(TestSchema.AMOUNT))),
            List.of(new TableDefinition.LocalAccumulation(
                    TestSchema.FIRST_FREE_ID + 1, TestSchema.AMOUNT_BY_CATEGORY)));

    private final TestLog log = new TestLog(1);

    private record Usage(long byteCount, long fileCount, long layerCount) {}

    @Test
    void peakUsageOfLastThirdMatchesThatOfFirstThird() throws IOException {
        List<Usage> usages = new ArrayList<>();
        List<Long> timestamps = new ArrayList<>();
        try (TestReplica replica = new TestReplica()) {
            log.appendEntry(TestSchema.createCatalogChange(ITEMS));
            for (int round = 0; round < ROUND_COUNT; round++) {
                timestamps.add(appendRound(round));
                long since = round < RETAINED_ROUND_COUNT ? 0 : timestamps.get(round - RETAINED_ROUND_COUNT);
                replica.applyAndMerge(log, new Horizon(since, 0, since));
                usages.add(measureUsage(replica.getReplica()));
            }
        }

        List<Usage> first = usages.subList(0, ROUND_COUNT / 3);
        List<Usage> last = usages.subList(2 * ROUND_COUNT / 3, ROUND_COUNT);
        for (ToLongFunction<Usage> measure :
                List.<ToLongFunction<Usage>>of(Usage::byteCount, Usage::fileCount, Usage::layerCount)) {
            long firstPeak = first.stream().mapToLong(measure).max().orElseThrow();
            assertThat(last.stream().mapToLong(measure).max().orElseThrow())
                    .as("%s", usages)
                    .isBetween(1L, firstPeak * 5 / 4);
        }
    }

    /** Inserts new rows with their outcomes, and deletes the oldest rows, in every other round through a stage. */
    private long appendRound(int round) {
        // Ids of equal encoded length keep the size of a row constant.
        long firstId = 2_000_000L + (long) round * ROWS_PER_ROUND;
        log.addChanges(ITEMS_ID, TestSchema.createInsertions(firstId, firstId + ROWS_PER_ROUND));
        log.addChanges(
                SystemTables.EXPIRING_OUTCOMES.id(),
                LongStream.range(firstId, firstId + ROWS_PER_ROUND)
                        .mapToObj(id -> Row.of("request", id, log.getNextTimestamp(), Bytes.EMPTY))
                        .map(row -> new RowChange(SystemTables.EXPIRING_OUTCOMES.encodePrimaryKey(row), null, row))
                        .toList());
        long timestamp = log.appendEntry();
        if (round < RETAINED_ROUND_COUNT) {
            return timestamp;
        }
        long expiredId = firstId - RETAINED_ROUND_COUNT * ROWS_PER_ROUND;
        if (round % 2 == 0) {
            log.addChunk(round, ITEMS, TestSchema.createUpdates(expiredId, expiredId + ROWS_PER_ROUND, -1));
            return log.appendEntry(new ControlRecord.StageCommitted(round));
        }
        log.addChanges(ITEMS_ID, TestSchema.createDeletions(expiredId, expiredId + ROWS_PER_ROUND));
        return log.appendEntry();
    }

    private static Usage measureUsage(PartitionReplica replica) throws IOException {
        try (Stream<Path> files = Files.list(replica.getDirectory().getPath())) {
            long layerCount = replica.getKeyspaces().stream()
                    .mapToLong(keyspace -> keyspace.getLayers().size())
                    .sum();
            return new Usage(replica.getDirectory().getByteCount(), files.count(), layerCount);
        }
    }
}
