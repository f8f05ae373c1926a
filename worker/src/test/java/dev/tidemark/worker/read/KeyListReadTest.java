package dev.tidemark.worker.read;

import static dev.tidemark.worker.TestSchema.AMOUNT;
import static dev.tidemark.worker.TestSchema.ITEMS_ID;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.commit.protocol.WorkerProtocol;
import dev.tidemark.core.Bytes;
import dev.tidemark.core.KeyCodec;
import dev.tidemark.core.Row;
import dev.tidemark.dataflow.source.KeyCondition;
import dev.tidemark.dataflow.source.ReadSpec;
import dev.tidemark.worker.TestLog;
import dev.tidemark.worker.TestSchema;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class KeyListReadTest {
    private static final int ROW_COUNT = 6_000;

    /** Each list selects every third of its keys. A scan of the table examines all rows. */
    @ParameterizedTest
    @CsvSource({"900, 300", "1200, 400", "1500, 6000", "18000, 6000"})
    void longListScansThePartitionInsteadOfTheIndex(int keyCount, long expectedScannedRowCount) throws IOException {
        TestLog log = new TestLog(1);
        log.appendEntry(TestSchema.createCatalogChange(TestSchema.defineIndexedItems(AMOUNT)));
        log.addChanges(ITEMS_ID, TestSchema.createInsertions(0, ROW_COUNT));
        long timestamp = log.appendEntry();
        Set<Bytes> keys = LongStream.range(0, keyCount)
                .mapToObj(number -> KeyCodec.encode(number % 3 == 0 ? number / 3 : -number))
                .collect(Collectors.toSet());
        ReadSpec spec = ReadSpec.of(ITEMS_ID, new KeyCondition.Equal(List.of(AMOUNT), keys));
        try (TestReplica replica = new TestReplica()) {
            replica.useAllMemory();
            log.applyTo(replica.getReplica());
            List<Row> rows = new ArrayList<>();
            long scannedRowCount = 0;
            for (Bytes token = Bytes.EMPTY; token != null; ) {
                WorkerProtocol.Rows page = replica.readPage(spec, token, null, timestamp, false);
                page.updates().forEach(update -> rows.add(update.row()));
                scannedRowCount += page.scannedRowCount();
                token = page.unfinished().isEmpty()
                        ? null
                        : page.unfinished().getFirst().token();
            }
            assertThat(rows)
                    .isEqualTo(LongStream.range(0, keyCount / 3)
                            .mapToObj(TestSchema::createItem)
                            .toList());
            assertThat(scannedRowCount).isEqualTo(expectedScannedRowCount);
        }
    }
}
