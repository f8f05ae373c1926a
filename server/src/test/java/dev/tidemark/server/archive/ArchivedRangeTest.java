package dev.tidemark.server.archive;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tidemark.commit.cluster.ClusterState;
import dev.tidemark.core.Bytes;
import dev.tidemark.log.LogEntry;
import java.io.IOException;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class ArchivedRangeTest {
    private static final String LOG_ID = "log";

    private final MemoryStore store = new MemoryStore();
    private final LogSegments segments = new LogSegments(store, LOG_ID);
    private final BaseBackups bases = new BaseBackups(store, LOG_ID);

    @Test
    void restoresNoTimestampInAGapOrBeforeTheNextBaseBackup() throws IOException {
        writeSegment(10, 20, 30, 40);
        writeSegment(60, 70, 80, 90);
        writeBase(10, 20);
        writeBase(40, 70);
        writeBase(70, 80);

        assertThat(LongStream.range(0, 100).filter(this::isRestorable))
                .containsExactlyElementsOf(
                        LongStream.concat(LongStream.rangeClosed(20, 40), LongStream.rangeClosed(80, 90))
                                .boxed()
                                .toList());
    }

    @Test
    void ignoresBaseBackupsOfLostEntriesOrWithMissingParts() throws IOException {
        writeSegment(10, 20, 30, 40);
        writeSegment(20, 50, 60);
        writeBase(10, 20);
        writeBase(20, 30);
        store.deleteObject(LOG_ID + "/parts/" + writeBase(50, 50) + "-0-0");

        assertThat(listRanges())
                .singleElement()
                .satisfies(range ->
                        assertThat(range.bases()).map(BaseBackup::getTimestamp).containsExactly(20L));
    }

    @Test
    void keepsEveryTimestampWithinTheRetentionRestorable() throws IOException {
        for (long timestamp = 10; timestamp < 100; timestamp += 10) {
            writeSegment(timestamp, timestamp + 10);
        }
        writeBase(10, 20);
        writeBase(40, 50);
        writeBase(70, 80);
        bases.writePart(BaseBackups.generateId(60), 0, 0, List.of());
        bases.writePart(BaseBackups.generateId(90), 0, 0, List.of());

        for (long minTimestamp = 20; minTimestamp <= 200; minTimestamp++) {
            ArchiveListing listing = ArchiveListing.readListing(store, LOG_ID);
            ArchiveRetention.deleteAbandonedParts(bases, listing);
            ArchiveRetention.deleteObjectsBefore(
                    store, LOG_ID, ArchiveRetention.findReplacement(listing, minTimestamp));
            assertThat(LongStream.rangeClosed(Math.min(minTimestamp, 80), 100)).allMatch(this::isRestorable);
        }
        assertThat(bases.listIds()).hasSize(1);
        assertThat(store.listNames(LOG_ID + "/parts/", ""))
                .as("the parts of the newest backup, and of one that may be in progress")
                .hasSize(2);
        assertThat(segments.listSegments(0)).hasSize(4);
    }

    @Test
    void neverDeliversEntriesOfADamagedSegment() throws IOException {
        writeSegment(10, 20, 30);
        writeSegment(30, 40);
        SegmentChain chain = listRanges().getFirst().chain();
        String key = store.objects.firstKey();
        byte[] intact = store.objects.get(key);
        for (int length = 0; length < intact.length; length++) {
            assertUnreadable(chain, key, Arrays.copyOf(intact, length));
            byte[] flipped = intact.clone();
            flipped[length] ^= (byte) 0xFF;
            assertUnreadable(chain, key, flipped);
        }
        assertUnreadable(chain, key, store.objects.lastEntry().getValue());
    }

    @Test
    void releasesTheLogOnlyIfTheArchiveStaysBehindWithoutSpareSpace() {
        long last = 10 * ArchiveHold.MAX_LAG_MICROS;
        long recent = last - ArchiveHold.MAX_LAG_MICROS;
        long delay = ArchiveHold.RELEASE_DELAY_NANOS;
        ArchiveHold hold = new ArchiveHold();
        assertThat(List.of(
                        hold.computeTruncationLimit(7, last, 99, 100, 0),
                        hold.computeTruncationLimit(7, last, 99, 100, delay),
                        hold.computeTruncationLimit(recent, last, 100, -1, 2 * delay),
                        hold.computeTruncationLimit(recent, last, 100, -1, 3 * delay),
                        hold.computeTruncationLimit(7, last, 100, 100, 4 * delay),
                        hold.computeTruncationLimit(7, last, 100, 100, 5 * delay),
                        hold.computeTruncationLimit(7, last, 10, 190, 6 * delay)))
                .containsExactly(7L, 7L, recent, recent, 7L, last, 7L);
    }

    private void assertUnreadable(SegmentChain chain, String key, byte[] contents) {
        store.objects.put(key, contents);
        assertThatThrownBy(() -> ArchiveFormat.verifyObject(store, key)).isInstanceOf(DamagedArchiveException.class);
        assertThatThrownBy(() -> chain.readEntries(10, 30, entry -> {
                    throw new AssertionError("delivered " + entry);
                }))
                .isInstanceOf(DamagedArchiveException.class);
    }

    private List<ArchivedRange> listRanges() {
        try {
            return ArchiveListing.readListing(store, LOG_ID).ranges();
        } catch (IOException failure) {
            throw new AssertionError(failure);
        }
    }

    private boolean isRestorable(long timestamp) {
        return listRanges().stream()
                .anyMatch(range -> !range.listBasesFor(timestamp).isEmpty());
    }

    private void writeSegment(long... boundaries) throws IOException {
        segments.writeSegment(IntStream.range(1, boundaries.length)
                .mapToObj(index -> new LogEntry(boundaries[index - 1], boundaries[index], Bytes.EMPTY, List.of()))
                .toList());
    }

    private String writeBase(long startTimestamp, long checkpointTimestamp) throws IOException {
        ClusterState start = ClusterState.INITIAL.applyRecords(startTimestamp, List.of());
        return TestBases.writeBase(bases, start, checkpointTimestamp, TestBases.Kind.VERIFIED)
                .id();
    }
}
