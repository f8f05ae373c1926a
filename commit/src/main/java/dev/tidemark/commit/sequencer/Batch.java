package dev.tidemark.commit.sequencer;

import dev.tidemark.commit.protocol.SequencerResponse;
import dev.tidemark.log.AppendResult;
import dev.tidemark.log.LogEntry;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** A log entry, and the responses that become true when it commits. */
public record Batch(LogEntry entry, List<Reply> replies) {
    /** A response and its recipient. */
    public record Reply(CompletableFuture<SequencerResponse> recipient, SequencerResponse response) {}

    /** Answers every request, after the compare-and-append of the entry has ended with {@code result}. */
    public void completeRequests(AppendResult result) {
        boolean isCommitted = result instanceof AppendResult.Committed;
        replies.forEach(reply ->
                reply.recipient().complete(isCommitted ? reply.response() : new SequencerResponse.Indeterminate()));
    }
}
