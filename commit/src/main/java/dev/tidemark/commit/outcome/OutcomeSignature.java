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
 * @param submitterHashes a hash of the login and the current user of each statement, without duplicates. It tells whether a query, which has
 *     no digest, is that of another user. Empty for a DDL statement that commits by itself.
 * @param transactionStartMicros the value of {@code now()}, for the later transactions of a pipeline, or 0 if no statement can have read it
 */
public record OutcomeSignature(
        Bytes digests,
        @Nullable Interaction interaction,
        @Nullable Map<Long, List<Integer>> parameterOids,
        @Since(ClusterVersion.V0_6) List<Integer> submitterHashes,
        @Since(ClusterVersion.V0_6) long transactionStartMicros) {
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

    public static OutcomeSignature create(long[] digests, @Nullable Interaction interaction) {
        ByteBuffer buffer = ByteBuffer.allocate(digests.length * Long.BYTES);
        for (long digest : digests) {
            buffer.putLong(digest);
        }
        return new OutcomeSignature(Bytes.wrap(buffer.array()), interaction, null, List.of(), 0);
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
                : new OutcomeSignature(digests, interaction, oids, submitterHashes, transactionStartMicros);
    }

    public OutcomeSignature withSubmitterHashes(Set<Integer> hashes) {
        return new OutcomeSignature(digests, interaction, parameterOids, List.copyOf(hashes), transactionStartMicros);
    }

    public OutcomeSignature withTransactionStart(long micros) {
        return new OutcomeSignature(digests, interaction, parameterOids, submitterHashes, micros);
    }

    /** Returns whether {@code digest} is at {@code index}. */
    public boolean hasDigest(int index, long digest) {
        return index < digests.getLength() / Long.BYTES
                && ByteBuffer.wrap(digests.getArray()).getLong(index * Long.BYTES) == digest;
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
