package dev.tidemark.commit.sequencer;

import dev.tidemark.commit.protocol.RecentWrites;
import dev.tidemark.commit.protocol.SequencerResponse;
import dev.tidemark.log.AppendResult;
import dev.tidemark.log.LogEntry;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * The contents of a log entry, and the responses that become true when it commits. Laying out the entry depends on no state of
 * the sequencer, so another thread may do it.
 */
public final class Batch {
    private final LogEntry header;
    private final List<Part> parts;
    private final long sectionBytes;
    private final SectionWriter sectionWriter;
    private final List<Reply> replies;
    private @Nullable LogEntry entry;
    private List<RecentWrites.TableWrite> writes = List.of();

    /** A response and its recipient. */
    record Reply(CompletableFuture<SequencerResponse> recipient, SequencerResponse response) {}

    /** Some records of an entry. It refers only to immutable data. */
    interface Part {
        void writeRecords(SectionWriter writer);
    }

    /** {@code header} is the entry without its sections, which take about {@code sectionBytes}. */
    Batch(LogEntry header, List<Part> parts, long sectionBytes, SectionWriter sectionWriter, List<Reply> replies) {
        this.header = header;
        this.parts = parts;
        this.sectionBytes = sectionBytes;
        this.sectionWriter = sectionWriter;
        this.replies = replies;
    }

    /** Returns the entry. The batches of one sequencer share buffers, so only one thread at a time may assemble any of them. */
    public LogEntry assembleEntry() {
        if (entry == null) {
            parts.forEach(part -> part.writeRecords(sectionWriter));
            parts.clear();
            writes = sectionWriter.takeWrites(header.lastTimestamp());
            entry = new LogEntry(
                    header.previousTimestamp(), header.lastTimestamp(), header.control(), sectionWriter.takeSections());
        }
        return entry;
    }

    /** Returns the keys that the entry changes, apart from outcomes and stages. It must have been assembled. */
    List<RecentWrites.TableWrite> getWrites() {
        return writes;
    }

    long estimateBytes() {
        return header.control().getLength() + sectionBytes;
    }

    List<Reply> getReplies() {
        return replies;
    }

    /** Answers every request, after the compare-and-append of the entry has ended with {@code result}. */
    public void completeRequests(AppendResult result) {
        boolean isCommitted = result instanceof AppendResult.Committed;
        replies.forEach(reply ->
                reply.recipient().complete(isCommitted ? reply.response() : new SequencerResponse.Indeterminate()));
    }
}
