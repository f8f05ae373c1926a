package dev.tidemark.log.store;

import static dev.tidemark.log.store.EntryCache.BASE_BYTES;
import static dev.tidemark.log.store.EntryCache.RETENTION_NANOS;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class EntryCacheTest {
    private static final int ENTRY_COUNT = 1_000;

    /** With its overhead, an entry takes 1 MiB. */
    private static final byte[] PAYLOAD = new byte[(1 << 20) - 256];

    @ParameterizedTest
    @CsvSource({"10, 32", "50, 51", "500, 128"})
    void holdsOneSecondWithinItsBounds(int entriesPerSecond, int expectedCount) {
        EntryCache cache = new EntryCache(4 * BASE_BYTES);
        for (long index = 0; index < ENTRY_COUNT; index++) {
            cache.addEntry(new StoredEntry(1, index, false, PAYLOAD), index * RETENTION_NANOS / entriesPerSecond);
        }
        assertThat(LongStream.range(0, ENTRY_COUNT).filter(index -> cache.findEntry(index) != null))
                .hasSize(expectedCount)
                .endsWith(ENTRY_COUNT - 1L);
    }
}
