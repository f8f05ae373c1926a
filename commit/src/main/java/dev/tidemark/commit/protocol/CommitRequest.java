package dev.tidemark.commit.protocol;

import dev.tidemark.commit.change.CarriedRead;
import dev.tidemark.commit.change.Effect;
import dev.tidemark.commit.change.WorkingSet;
import dev.tidemark.commit.outcome.TransactionId;
import dev.tidemark.core.Bytes;
import dev.tidemark.core.SqlError;
import dev.tidemark.dataflow.source.ReadSpec;
import dev.tidemark.sql.catalog.Catalog;
import dev.tidemark.sql.expression.StatementContext;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Asks the sequencer to bring statements from {@code readTimestamp} to the end of the log, and to append them there.
 *
 * @param arrivalTimestamp a timestamp from before the gateway received the statements
 * @param statements the statements up to and including the first that fails at {@code readTimestamp}
 * @param error the error of the last statement at {@code readTimestamp}, if it fails
 * @param newCatalog the catalog that takes effect with the last transaction
 */
public record CommitRequest(
        long readTimestamp,
        long catalogVersion,
        long arrivalTimestamp,
        Reads reads,
        List<StatementRequest> statements,
        @Nullable SqlError error,
        List<Boundary> boundaries,
        @Nullable StageCommit stage,
        @Nullable Catalog newCatalog,
        @Nullable ReservationRequest reservation)
        implements SequencerRequest {

    /**
     * The read set.
     *
     * @param carried reads with their rows, which the sequencer can bring up to date
     * @param live reads of dataflows that are still running on the gateway
     * @param validated reads whose results the client has seen, and which therefore must not change
     */
    public record Reads(Folding folding, List<CarriedRead> carried, List<ReadSpec> live, List<ReadSpec> validated) {
        /** Returns the specs of the carried and live reads that the statements depend on. */
        public List<ReadSpec> listDependencies() {
            List<ReadSpec> specs = new ArrayList<>(live);
            for (CarriedRead read : carried) {
                if (!WorkingSet.isHint(read.spec())) {
                    specs.add(read.spec());
                }
            }
            return specs;
        }
    }

    /** How the sequencer may resolve a conflict by itself. */
    public enum Folding {
        /** Every read is carried: update the carried rows and evaluate the statements again. */
        REEVALUATE,
        /** The one staged statement maps each input row independently: evaluate it on the new updates alone. */
        LINEAR,
        /** It may not; a conflict is a mismatch. */
        NONE
    }

    /**
     * One statement. A staged statement's effect has only its row count.
     *
     * @param program present if the statement reads tables and may be folded
     * @param effect the effect at the read timestamp; absent if evaluation failed
     */
    public record StatementRequest(
            @Nullable Program program, @Nullable Effect effect) {}

    /** Everything needed to evaluate a statement again with the same random values, time and identities. */
    public record Program(Bytes plan, StatementContext context, Map<Integer, List<Long>> sequenceValues) {}

    /**
     * The end of a transaction, after {@code endIndex} statements.
     *
     * @param commitPoint whether the statements so far stay committed if a later one fails
     */
    public record Boundary(int endIndex, TransactionId id, boolean commitPoint) {}

    /**
     * The stage that holds all changes. Its transactions share one timestamp.
     *
     * @param chunkCount how many chunks were appended before this request
     * @param keyBounds by table id, the bounds of the primary keys that the stage changes
     * @param finalChunks the updates that were not appended yet
     */
    public record StageCommit(
            long stageId,
            int chunkCount,
            Map<Integer, KeyBounds> keyBounds,
            List<SequencerRequest.ChunkData> finalChunks) {}

    /**
     * Asks for a reservation in case of a mismatch.
     *
     * @param ownerId identifies the attempts of one transaction
     * @param timeoutMicros 0 to use the owner's current reservation, if any, without asking for another
     * @param evenIfFarBehind whether to reserve although the next catch-up includes changes that the tail does not hold
     */
    public record ReservationRequest(long ownerId, long timeoutMicros, boolean evenIfFarBehind) {
        /** The sequencer shortens longer timeouts to this. */
        public static final long MAX_TIMEOUT_MICROS = 500_000;
    }
}
