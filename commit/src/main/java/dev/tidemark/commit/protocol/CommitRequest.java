package dev.tidemark.commit.protocol;

import dev.tidemark.commit.change.CarriedRead;
import dev.tidemark.commit.change.PlanDigest;
import dev.tidemark.commit.change.ReceivedResult;
import dev.tidemark.commit.change.WorkingSet;
import dev.tidemark.commit.format.ChunkData;
import dev.tidemark.commit.format.KeyBounds;
import dev.tidemark.commit.outcome.TransactionId;
import dev.tidemark.commit.slot.PublishedTable;
import dev.tidemark.core.Bytes;
import dev.tidemark.core.ClusterVersion;
import dev.tidemark.core.SqlError;
import dev.tidemark.core.codec.Since;
import dev.tidemark.core.codec.Tag;
import dev.tidemark.dataflow.source.KeyCondition;
import dev.tidemark.dataflow.source.ReadSpec;
import dev.tidemark.sql.catalog.Catalog;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Asks the sequencer to bring statements from {@code readTimestamp} to the end of the log, and to append them there.
 *
 * @param arrivalTimestamp a timestamp from before the gateway received the statements
 * @param statements the statements up to and including the first that fails at {@code readTimestamp}
 * @param plans those plans of the statements that the sequencer may not have yet
 * @param error the error of the last statement at {@code readTimestamp}, if it fails
 * @param newCatalog the catalog that takes effect with the last transaction
 * @param locks present if a statement has a locking clause
 * @param writtenTables with {@code newCatalog}, the versions under which the change feed delivers the last transaction
 */
@Tag(0xD9F4EFB6)
public record CommitRequest(
        long readTimestamp,
        long catalogVersion,
        long arrivalTimestamp,
        Reads reads,
        List<StatementRequest> statements,
        Map<PlanDigest, Bytes> plans,
        @Nullable SqlError error,
        List<TransactionEnd> transactions,
        @Nullable StageCommit stage,
        @Nullable Catalog newCatalog,
        @Nullable ReservationRequest reservation,
        @Nullable RowLocks locks,
        @Since(ClusterVersion.V0_6) List<PublishedTable> writtenTables)
        implements SequencerRequest {
    /** The shared empty collections here and in the components spare the sequencer a cache miss each. */
    public CommitRequest {
        plans = plans.isEmpty() ? Map.of() : plans;
        writtenTables = Objects.requireNonNullElse(writtenTables, List.of());
    }

    public CommitRequest(
            long readTimestamp,
            long catalogVersion,
            long arrivalTimestamp,
            Reads reads,
            List<StatementRequest> statements,
            Map<PlanDigest, Bytes> plans,
            @Nullable SqlError error,
            List<TransactionEnd> transactions,
            @Nullable StageCommit stage,
            @Nullable Catalog newCatalog,
            @Nullable ReservationRequest reservation,
            @Nullable RowLocks locks) {
        this(
                readTimestamp,
                catalogVersion,
                arrivalTimestamp,
                reads,
                statements,
                plans,
                error,
                transactions,
                stage,
                newCatalog,
                reservation,
                locks,
                List.of());
    }

    /** Returns the carried reads with their rows, in a new list. */
    public List<CarriedRead> decodeCarriedReads() {
        return CarriedReadCodec.decodeReads(reads.carried().encoded(), statements);
    }

    /** Returns the specs of all reads that the statements depend on. */
    public List<ReadSpec> listDependencies() {
        List<ReadSpec> specs = new ArrayList<>(reads.live());
        specs.addAll(reads.validated());
        for (CarriedRead read : decodeCarriedReads()) {
            if (!WorkingSet.isHint(read.spec())) {
                specs.add(read.spec());
            }
        }
        return specs;
    }

    /**
     * The read set.
     *
     * @param carried reads with their rows, which the sequencer can bring up to date
     * @param live reads of dataflows that are still running on the gateway
     * @param validated reads of queries that only the gateway can evaluate again, so that a change to them is a mismatch
     * @param head present if a carried read is of the first rows of a selection
     * @param refills by hint, the longer prefixes of a transaction that has read the first rows of several selections
     */
    public record Reads(
            Folding folding,
            CarriedReads carried,
            List<ReadSpec> live,
            List<ReadSpec> validated,
            @Nullable QueueHead head,
            Map<ReadSpec, QueueHead.Refill> refills) {
        public Reads {
            live = live.isEmpty() ? List.of() : live;
            validated = validated.isEmpty() ? List.of() : validated;
            refills = refills.isEmpty() ? Map.of() : refills;
        }

        public Reads(Folding folding, CarriedReads carried, List<ReadSpec> live, List<ReadSpec> validated) {
            this(folding, carried, live, validated, null, Map.of());
        }
    }

    /** How the sequencer may resolve a conflict by itself. */
    public enum Folding {
        /**
         * Every read is carried, and every statement is blind or has a {@link Selection}: evaluate only the changed rows
         * again, or if that is not enough, proceed as for {@link #REEVALUATE}.
         */
        BY_ROW,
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
     * @param program an encoded {@link Program}, present if the statement reads tables and may be folded
     * @param effect the effect at the read timestamp; absent if evaluation failed
     * @param selection present under {@link Folding#BY_ROW} if the statement reads a table
     * @param received present if the client has the result already
     */
    public record StatementRequest(
            @Nullable Bytes program,
            @Nullable EncodedEffect effect,
            @Nullable Selection selection,
            @Nullable ReceivedResult received) {
        /** Returns whether the effect is only validated, and neither committed nor recorded in the outcome. */
        public boolean isDiscarded() {
            return received != null && received.discardIndex() != null;
        }
    }

    /** The scan of a query, or of a statement that has a {@code RowShape} and whose effect changes no chosen key. */
    public sealed interface Selection {
        int tableId();

        /** The row with one primary key. */
        @Tag(0x85129919)
        record ByKey(int tableId, Bytes key) implements Selection {}

        /** Any rows. The effect has exactly one change per counted row, in the order of its result rows. */
        @Tag(0xC5540ECB)
        record ByCondition(int tableId, KeyCondition condition) implements Selection {}

        /** The row with one primary key, which has passed its guards and has a change. No earlier statement writes their tables. */
        @Tag(0x5B1D7C42)
        record Guarded(int tableId, Bytes key, Set<Integer> guardTableIds) implements Selection {}

        /** The rows that an INSERT copies. No earlier statement writes their table, and no later one reads the copies. */
        @Tag(0x2E90A6F3)
        record Copied(int tableId, KeyCondition condition) implements Selection {}
    }

    /**
     * The end of a transaction, after {@code endIndex} statements.
     *
     * @param commitPoint whether the statements so far stay committed if a later one fails
     * @param signature an encoded {@code OutcomeSignature} for the outcome
     * @param skipsProbe whether the gateway has not read the outcome of the id, which is timed
     */
    public record Boundary(
            int endIndex,
            TransactionId id,
            boolean commitPoint,
            @Nullable Bytes signature,
            boolean skipsProbe) {
        public Boundary(int endIndex, TransactionId id, boolean commitPoint) {
            this(endIndex, id, commitPoint, null, false);
        }
    }

    /**
     * A {@link Boundary} as the sequencer needs it.
     *
     * @param idHash the hash of the key of the transaction's id
     * @param idTime the time of a timed id, and otherwise 0
     * @param firstId the id if it starts an outcome row, or null if the transaction shares the row of the previous one
     */
    public record TransactionEnd(
            int endIndex,
            boolean commitPoint,
            int idHash,
            long idTime,
            @Nullable TransactionId firstId,
            @Nullable Bytes signature,
            boolean skipsProbe) {
        /** A shared row of a stage means equal timestamps, as in release 0.2.0, so {@code isStaged} prevents sharing. */
        public static List<TransactionEnd> encode(List<Boundary> boundaries, boolean isStaged) {
            List<TransactionEnd> ends = new ArrayList<>(boundaries.size());
            TransactionId firstId = null;
            int sharingCount = 0;
            for (Boundary boundary : boundaries) {
                TransactionId id = boundary.id();
                boolean sharesRow = !isStaged && firstId != null && id.equals(firstId.findFollower(sharingCount));
                firstId = sharesRow ? firstId : id;
                sharingCount = sharesRow ? sharingCount + 1 : 1;
                // A duplicate or a barrier has all session ids of a request, so the first can stand for its followers.
                int idHash = sharesRow && id instanceof TransactionId.Session
                        ? ends.getLast().idHash()
                        : id.encodeKey().hashCode();
                ends.add(new TransactionEnd(
                        boundary.endIndex(),
                        boundary.commitPoint(),
                        idHash,
                        id.parseTimeMicros().orElse(0),
                        sharesRow ? null : id,
                        boundary.signature(),
                        boundary.skipsProbe()));
            }
            return ends;
        }
    }

    /**
     * The stage that holds all changes, of one transaction or of two.
     *
     * @param chunkCount how many chunks were appended before this request
     * @param keyBounds by table id, the bounds of the primary keys that the stage changes
     * @param finalChunks the updates of the last transaction that were not appended yet
     * @param changedKeys narrows {@code keyBounds} for the tables and columns that it lists
     */
    public record StageCommit(
            long stageId,
            int chunkCount,
            Map<Integer, KeyBounds> keyBounds,
            List<ChunkData> finalChunks,
            @Since(ClusterVersion.V0_6) List<ChangedKeys> changedKeys) {
        public StageCommit {
            changedKeys = Objects.requireNonNullElse(changedKeys, List.of());
        }

        public StageCommit(
                long stageId, int chunkCount, Map<Integer, KeyBounds> keyBounds, List<ChunkData> finalChunks) {
            this(stageId, chunkCount, keyBounds, finalChunks, List.of());
        }

        /** Returns false only if the stage changes no row that {@code spec} selects. */
        public boolean mayChangeRead(ReadSpec spec) {
            return keyBounds.containsKey(spec.tableId())
                    && !ChangedKeys.excludesCondition(changedKeys, spec.tableId(), spec.condition());
        }
    }

    /**
     * Asks for a reservation in case of a mismatch.
     *
     * @param ownerId identifies the attempts of one transaction
     * @param timeoutMicros 0 to use the owner's current reservation, if any, without asking for another
     * @param evenIfFarBehind whether to reserve although the next catch-up includes changes that the tail does not hold
     * @param catalogTimeoutMicros how long to defer other DDL if the request's catalog is outdated, or 0
     */
    public record ReservationRequest(
            long ownerId, long timeoutMicros, boolean evenIfFarBehind, long catalogTimeoutMicros) {
        /** The sequencer shortens a longer {@code timeoutMicros} to this. */
        public static final long MAX_TIMEOUT_MICROS = 500_000;

        /** The same for {@code catalogTimeoutMicros}, which delays only DDL. */
        public static final long MAX_CATALOG_TIMEOUT_MICROS = 5_000_000;
    }
}
