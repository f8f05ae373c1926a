package dev.tidemark.gateway.statement;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import com.google.common.hash.Hashing;
import dev.tidemark.commit.change.ResultDigest;
import dev.tidemark.commit.outcome.OutcomeSignature.AnsweredQuery;
import dev.tidemark.core.SqlError;
import dev.tidemark.core.Update;
import dev.tidemark.dataflow.source.Cursors;
import dev.tidemark.dataflow.source.UpdateCursor;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Collects the {@link AnsweredQuery answered queries} under one assignment of a request id for its next outcome. For the session's thread only. */
public final class RequestQueries {
    /** A resubmission gets TM001 for each further query of a transaction. */
    private static final int MAX_LISTED_COUNT = 1_000;

    /** The same for each further distinct query of a request. */
    private static final int MAX_DIGEST_COUNT = 10_000;

    private final Multiset<Long> digests = HashMultiset.create(0);
    private final List<Entry> entries = new ArrayList<>(0);

    /** The number of leading {@link #entries} whose transactions have ended without a commit. */
    private int endedCount;

    private boolean isAbandoned;

    /** The error of {@link #recordUnlistedResult}, while the transaction of that result is open. */
    private @Nullable SqlError pendingError;

    /** The same, once that transaction has ended without a commit. */
    private @Nullable SqlError unconfirmedError;

    /**
     * One execution of a query in {@code request}.
     *
     * @param key see {@link AnsweredQuery}, or 0 if no outcome lists the query
     * @param mayPrecedeWrite false if it ends its pipeline outside a block
     */
    public record Execution(RequestQueries request, long key, boolean isInBlock, boolean mayPrecedeWrite) {}

    private static final class Entry {
        final long key;
        final long readTimestamp;
        long resultHash;
        boolean isComplete;

        Entry(long key, long readTimestamp, long resultHash) {
            this.key = key;
            this.readTimestamp = readTimestamp;
            this.resultHash = resultHash;
        }
    }

    /** Counts an execution of the query with {@code digest}. */
    public Execution beginQuery(long digest, boolean isInBlock, boolean mayPrecedeWrite) {
        if (isAbandoned || (digests.elementSet().size() == MAX_DIGEST_COUNT && !digests.contains(digest))) {
            return new Execution(this, 0, isInBlock, mayPrecedeWrite);
        }
        int earlierCount = digests.add(digest, 1);
        return new Execution(
                this, digest + Hashing.murmur3_128().hashInt(earlierCount).asLong(), isInBlock, mayPrecedeWrite);
    }

    /** Lists the query with {@code key}, and returns a cursor that passes {@code rows} on and hashes their first {@code outputWidth} columns. */
    public UpdateCursor recordResult(
            long key, long readTimestamp, long columnNameHash, int outputWidth, UpdateCursor rows) {
        if (key == 0 || entries.size() == MAX_LISTED_COUNT) {
            return rows;
        }
        Entry entry = new Entry(key, readTimestamp, columnNameHash);
        entries.add(entry);
        long[] rowHash = {0};
        return Cursors.create(
                () -> {
                    List<Update> batch = rows.next();
                    if (batch != null) {
                        rowHash[0] += hashRows(batch, outputWidth);
                    } else {
                        entry.resultHash = columnNameHash + rowHash[0];
                        entry.isComplete = true;
                    }
                    return batch;
                },
                rows::close);
    }

    /** Returns whether {@code answered} had the result with {@code columnNameHash} and {@code rows}, as far as it is known. */
    public static boolean hasResult(AnsweredQuery answered, long columnNameHash, int outputWidth, List<Update> rows) {
        return answered.resultHash() == columnNameHash + (answered.isComplete() ? hashRows(rows, outputWidth) : 0);
    }

    /** The columns after {@code outputWidth} are sort keys, which a commit validates only by their order. */
    private static long hashRows(List<Update> rows, int outputWidth) {
        ResultDigest digest = ResultDigest.EMPTY;
        for (Update update : rows) {
            digest = digest.addRow(
                    update.row().getWidth() > outputWidth ? update.row().slice(0, outputWidth) : update.row(),
                    update.diff());
        }
        return digest.highSum();
    }

    /** Notes that no later commit validates the queries so far. */
    public void endTransaction() {
        endedCount = entries.size();
        unconfirmedError = pendingError != null ? pendingError : unconfirmedError;
        pendingError = null;
    }

    /**
     * Notes a result under a committed id whose outcome lists no queries. It is the first result only if its own transaction repeats the
     * commit, which has validated that. Otherwise the request must get {@code error}.
     */
    public void recordUnlistedResult(SqlError error) {
        pendingError = error;
    }

    /** Returns and clears the error of an {@linkplain #recordUnlistedResult unlisted result} whose transaction has ended without a commit. */
    public @Nullable SqlError takeUnconfirmedError() {
        SqlError error = unconfirmedError;
        unconfirmedError = null;
        return error;
    }

    /** Discards the queries, because an outcome has listed them. */
    public void clearQueries() {
        entries.clear();
        endedCount = 0;
        pendingError = null;
        unconfirmedError = null;
    }

    /** Makes the outcomes list no query, because the client repeats some of them and a resubmission would not. */
    public void abandonQueries() {
        clearQueries();
        isAbandoned = true;
    }

    public List<AnsweredQuery> listQueries() {
        List<AnsweredQuery> queries = new ArrayList<>(entries.size());
        for (Entry entry : entries) {
            queries.add(new AnsweredQuery(
                    entry.key,
                    queries.size() < endedCount ? entry.readTimestamp : 0,
                    entry.resultHash,
                    entry.isComplete));
        }
        return queries;
    }
}
