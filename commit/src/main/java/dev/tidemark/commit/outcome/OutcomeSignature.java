package dev.tidemark.commit.outcome;

import dev.tidemark.core.ByteWriter;
import dev.tidemark.core.Bytes;
import dev.tidemark.core.ClusterVersion;
import dev.tidemark.core.SqlState;
import dev.tidemark.core.codec.Codec;
import dev.tidemark.core.codec.Since;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * What tells a resubmission from another transaction under the same request id. The gateway encodes it, and the sequencer
 * copies it into the outcome. It holds no values.
 *
 * @param digests 8 bytes for each output of the outcome, or for a DDL statement as a whole. Since 0.4.0, if any output has
 *     result columns, 8 more bytes for each follow, which hash the names of its columns.
 * @param interaction present if the client received results before the commit
 * @param parameterOids by the digest of user and text, the parameter types of the statements for which the planner inferred
 *     one other than text. A list that is too short repeats. Absent if there are none, and in an outcome of a release up to 0.3.0.
 * @param submitterHashes a hash of the login and the current user of each statement, without duplicates. It tells whether a query is
 *     that of another user. Empty only below cluster version 6.
 * @param transactionStartMicros the value of {@code now()}, for the later transactions of a pipeline, or 0 if no statement can have read it
 * @param answeredQueries the queries that were answered under the request id since its previous commit
 */
public record OutcomeSignature(
        Bytes digests,
        @Nullable Interaction interaction,
        @Nullable Map<Long, List<Integer>> parameterOids,
        @Since(ClusterVersion.V0_6) List<Integer> submitterHashes,
        @Since(ClusterVersion.V0_6) long transactionStartMicros,
        @Since(ClusterVersion.V0_6) List<AnsweredQuery> answeredQueries) {
    /** Bounds the ordered undone writes of an outcome, and all others together. A resubmission gets TM002 at one beyond this count. */
    public static final int MAX_UNDONE_WRITE_COUNT = 1_000;

    private static final Codec<OutcomeSignature> CODEC = Codec.of(OutcomeSignature.class);

    /** {@code submissionId} is a random number that tells this submission from a concurrent one. */
    public record Interaction(long submissionId, List<UndoneWrite> undoneWrites) {}

    /**
     * A write that failed or was rolled back to a savepoint.
     *
     * @param index how many writes preceded it that had not been rolled back, or {@link #UNORDERED} or {@link #EARLIER_BLOCK}
     * @param errorState present if it failed
     */
    public record UndoneWrite(
            int index,
            long digest,
            long rowCount,
            @Nullable SqlState errorState,
            @Nullable String constraintName) {
        /**
         * Marks a write that belongs to an earlier attempt under the id, or whose failure need not recur. It answers only a
         * statement that matches no other. If it failed, its digest may cover only its user and text.
         */
        public static final int UNORDERED = -1;

        /** Marks a write of a block that the request rolled back before this transaction. These are listed in the order of execution. */
        public static final int EARLIER_BLOCK = -2;

        public boolean isOfEarlierBlock() {
            return index == EARLIER_BLOCK;
        }

        public UndoneWrite withIndex(int newIndex) {
            return new UndoneWrite(newIndex, digest, rowCount, errorState, constraintName);
        }
    }

    /**
     * What a resubmission needs to compute the result of a query again, and to recognize it.
     *
     * @param key a hash of its digest and of the number of earlier queries with that digest in its request
     * @param readTimestamp its snapshot if its transaction ended before the committed one, or 0 if the commit has validated it
     * @param resultHash a hash of its column names and, if {@code isComplete}, of its rows
     * @param isComplete whether all rows had been read before the commit
     */
    public record AnsweredQuery(long key, long readTimestamp, long resultHash, boolean isComplete) {}

    public static OutcomeSignature create(long[] digests, @Nullable Interaction interaction) {
        ByteBuffer buffer = ByteBuffer.allocate(digests.length * Long.BYTES);
        for (long digest : digests) {
            buffer.putLong(digest);
        }
        return new OutcomeSignature(Bytes.wrap(buffer.array()), interaction, null, List.of(), 0, List.of());
    }

    /**
     * Returns the signature of the DDL statement with {@code digest}, before which its request has undone {@code undoneWrites}.
     *
     * @param submissionId is 0 unless the statement returns values that another submission would not
     */
    public static OutcomeSignature createForDefinition(long digest, List<UndoneWrite> undoneWrites, long submissionId) {
        return create(
                new long[] {digest},
                undoneWrites.isEmpty() && submissionId == 0 ? null : new Interaction(submissionId, undoneWrites));
    }

    /** Returns the {@link Interaction#submissionId}, or 0. */
    public long getSubmissionId() {
        return interaction == null ? 0 : interaction.submissionId();
    }

    public OutcomeSignature withParameterOids(Map<Long, List<Integer>> oids) {
        return oids.isEmpty()
                ? this
                : new OutcomeSignature(
                        digests, interaction, oids, submitterHashes, transactionStartMicros, answeredQueries);
    }

    public OutcomeSignature withSubmitterHashes(Set<Integer> hashes) {
        return new OutcomeSignature(
                digests, interaction, parameterOids, List.copyOf(hashes), transactionStartMicros, answeredQueries);
    }

    /** Returns this signature unless it {@link #listsQueries}. */
    public OutcomeSignature withAnsweredQueries(List<AnsweredQuery> queries) {
        return listsQueries()
                ? new OutcomeSignature(
                        digests, interaction, parameterOids, submitterHashes, transactionStartMicros, queries)
                : this;
    }

    /** Returns whether it is of a cluster version that records {@link #answeredQueries}. */
    public boolean listsQueries() {
        return !submitterHashes.isEmpty();
    }

    public OutcomeSignature withTransactionStart(long micros) {
        return new OutcomeSignature(digests, interaction, parameterOids, submitterHashes, micros, answeredQueries);
    }

    /** Returns whether {@code digest} is at {@code index}. */
    public boolean hasDigest(int index, long digest) {
        return index < digests.getLength() / Long.BYTES
                && ByteBuffer.wrap(digests.getArray()).getLong(index * Long.BYTES) == digest;
    }

    /** Returns whether {@code digest} is that of a statement that has committed or was undone. */
    public boolean containsDigest(long digest) {
        return IntStream.range(0, digests.getLength() / Long.BYTES).anyMatch(index -> hasDigest(index, digest))
                || (interaction != null
                        && interaction.undoneWrites().stream().anyMatch(write -> write.digest() == digest));
    }

    /** Returns whether the hashes of column names follow the digests of {@code outputCount} outputs. */
    public boolean hasColumnNames(int outputCount) {
        return digests.getLength() / Long.BYTES > outputCount;
    }

    public Bytes encode() {
        ByteWriter writer = new ByteWriter(digests.getLength() + Long.BYTES);
        CODEC.write(writer, this);
        return Bytes.wrap(writer.toByteArray());
    }

    static OutcomeSignature decode(byte[] encoded) {
        return CODEC.decode(encoded);
    }
}
