package dev.tidemark.gateway.feed;

/** The positions of one transaction: its BEGIN, one or two for each change, its commit and its end. */
public record FeedTransaction(long timestamp, long beginPosition, long changeCount) {
    public long getCommitPosition() {
        return beginPosition + changeCount + 1;
    }

    public long getEndPosition() {
        return getCommitPosition() + 1;
    }
}
