package dev.tidemark.server.archive;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tidemark.core.Bytes;
import dev.tidemark.log.LogEntry;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;

class ArchivePresenceTest {
    private final LogSegments segments = new LogSegments(new MemoryStore(), "log");
    private final AtomicLong nanos = new AtomicLong();
    private final ArchivePresence presence = new ArchivePresence(segments, nanos::get);

    @Test
    void startsANewArchiveOnlyAfterEveryOtherReplicaHadItsTurn() throws IOException {
        // This is the segment whose write has revealed the empty mount point.
        writeSegment(20, 30);
        assertThatThrownBy(() -> presence.checkWritable(20, 3)).hasMessageContaining("mounted");
        nanos.addAndGet(2 * ArchivePresence.TURN_NANOS - 1);
        assertThatThrownBy(() -> presence.checkWritable(20, 3)).hasMessageContaining("mounted");
        nanos.incrementAndGet();
        presence.checkWritable(20, 3);

        assertThatThrownBy(() -> presence.checkWritable(90, 3))
                .as("after another replica has continued the archive")
                .hasMessageContaining("mounted");
        presence.checkWritable(30, 3);
    }

    @Test
    void standbyReportsSegmentsThatDoNotAppear() throws IOException {
        presence.checkVisible(20);
        nanos.addAndGet(ArchivePresence.VISIBILITY_TIMEOUT_NANOS - 1);
        presence.checkVisible(30);
        nanos.incrementAndGet();
        assertThatThrownBy(() -> presence.checkVisible(40)).hasMessageContaining("shared by all log replicas");

        writeSegment(10, 20);
        presence.checkVisible(40);
    }

    private void writeSegment(long previousTimestamp, long lastTimestamp) throws IOException {
        segments.writeSegment(List.of(new LogEntry(previousTimestamp, lastTimestamp, Bytes.EMPTY, List.of())));
    }
}
