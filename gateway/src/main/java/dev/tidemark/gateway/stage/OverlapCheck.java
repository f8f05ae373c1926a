package dev.tidemark.gateway.stage;

import dev.tidemark.commit.change.ExecutablePlan;
import dev.tidemark.commit.change.LiveStatement;
import dev.tidemark.commit.change.LiveTransaction;
import dev.tidemark.commit.change.TableUpdate;
import dev.tidemark.commit.change.WriteFootprint;
import dev.tidemark.commit.protocol.ReservationId;
import dev.tidemark.commit.protocol.SequencerRequest;
import dev.tidemark.commit.protocol.SequencerResponse;
import dev.tidemark.core.Cancellation;
import dev.tidemark.core.Row;
import dev.tidemark.gateway.cluster.Platform;
import dev.tidemark.sql.catalog.TableDefinition;
import dev.tidemark.sql.expression.StatementContext;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Finds out from the first updates of a large write whether older ones are changing the same rows, or have done so since its timestamp. Each of their commits would
 * make it stage those rows again, so it stops, waits for them and scans afterwards. Only a statement that does not depend on its
 * client takes part. One thread uses it.
 */
public final class OverlapCheck {
    private static final int MAX_UPDATE_COUNT = 32;

    /** If no older write ends for this long, the statement runs beside them, so that none acts as a lock. */
    private static final long MAX_WAIT_NANOS = TimeUnit.SECONDS.toNanos(10);

    /** The same for an older execution of the same statement. Beside it, this one would not end sooner, and would stage all rows twice. */
    private static final long MAX_SAME_STATEMENT_WAIT_NANOS = TimeUnit.MINUTES.toNanos(2);

    /** A third of the time after which the sequencer ends the claim of an idle stage. */
    private static final long CLAIM_RENEWAL_NANOS = TimeUnit.SECONDS.toNanos(1);

    private final StageClient stages;
    private final ExecutablePlan plan;
    private final StatementContext context;
    private final int tableId;
    private final List<TableUpdate> updates = new ArrayList<>(0);
    private long sizeBytes;

    /** Ends an evaluation that should wait. Its stage is open and empty, and whoever catches it must use or drop that stage. */
    public static final class OverlapException extends RuntimeException {
        private final long stageId;
        private final transient SortedMap<Long, Long> timeoutNanosByBlockerId;

        private OverlapException(long stageId, SortedMap<Long, Long> timeoutNanosByBlockerId) {
            super(null, null, false, false);
            this.stageId = stageId;
            this.timeoutNanosByBlockerId = timeoutNanosByBlockerId;
        }

        public long getStageId() {
            return stageId;
        }
    }

    /** Checks the only statement of {@code transaction}. */
    public OverlapCheck(StageClient stages, LiveTransaction transaction) {
        LiveStatement statement = transaction.getStatements().getFirst();
        this.stages = stages;
        plan = Objects.requireNonNull(statement.getPlan());
        context = statement.getContext();
        tableId = Objects.requireNonNull(plan.getTargetTable()).id();
    }

    /** Notes {@code update}, and returns whether there are now enough for {@link #claimRows}. */
    public boolean addUpdate(TableUpdate update) {
        updates.add(update);
        sizeBytes += update.row().getEncoded().length;
        return updates.size() >= Math.min(MAX_UPDATE_COUNT, stages.limits().maxRowCount())
                || sizeBytes > WriteFootprint.MAX_PART_BYTES;
    }

    /** Notes the deletion of as many of {@code rows} as {@link #claimRows} needs. */
    public void addRetractions(TableDefinition table, List<Row> rows) {
        for (Row row : rows) {
            if (addUpdate(new TableUpdate(tableId, table.encodePrimaryKey(row), row, -1, false))) {
                return;
            }
        }
    }

    public int getUpdateCount() {
        return updates.size();
    }

    /** Claims the statement's rows for the empty stage {@code stageId}, and throws {@link OverlapException} if it should wait. */
    public void claimRows(long stageId, long catalogVersion, long readTimestamp, Cancellation cancellation) {
        List<Row> oldRows = updates.stream()
                .filter(update -> update.tableId() == tableId && update.diff() < 0)
                .map(TableUpdate::row)
                .toList();
        // A statement that sleeps leaves the cluster idle, so running others after it would only delay them.
        if (oldRows.isEmpty() || plan.callsSleep()) {
            return;
        }
        WriteFootprint footprint = WriteFootprint.create(
                plan,
                context,
                catalogVersion,
                oldRows.stream()
                        .filter(row -> row.getEncoded().length <= WriteFootprint.MAX_PART_BYTES)
                        .toList());
        SortedMap<Long, Long> timeoutNanosByBlockerId = new TreeMap<>();
        for (SequencerRequest.ClaimRows claim : requestOlderClaims(
                stages,
                new SequencerRequest.ClaimRows(stageId, tableId, readTimestamp, footprint.encode()),
                cancellation)) {
            WriteFootprint older = WriteFootprint.decode(claim.description());
            if (footprint.overlaps(older)) {
                timeoutNanosByBlockerId.put(
                        claim.stageId(),
                        footprint.isSameStatement(older) ? MAX_SAME_STATEMENT_WAIT_NANOS : MAX_WAIT_NANOS);
            }
        }
        if (!timeoutNanosByBlockerId.isEmpty()) {
            throw new OverlapException(stageId, timeoutNanosByBlockerId);
        }
    }

    /** Blocks until the writes that caused {@code overlap} have ended or are idle, or until none has ended for too long. */
    public static void awaitOlderWrites(StageClient stages, OverlapException overlap, Cancellation cancellation) {
        Platform platform = stages.cluster().platform();
        long progressNanos = platform.getNanos();
        for (Map.Entry<Long, Long> blocker : overlap.timeoutNanosByBlockerId.entrySet()) {
            ReservationId claim = new ReservationId(ReservationId.Kind.CLAIM, blocker.getKey());
            while (stages.cluster().sequencer().awaitReservation(claim, overlap.stageId, cancellation)) {
                if (platform.getNanos() - progressNanos >= blocker.getValue()) {
                    return;
                }
            }
            progressNanos = platform.getNanos();
        }
    }

    /** Returns what a statement runs whenever its scan advances, because a slow one may fill no chunk before the claim of {@code stageId} expires. */
    public static Runnable createClaimRenewer(StageClient stages, long stageId) {
        Platform platform = stages.cluster().platform();
        AtomicLong renewalNanos = new AtomicLong(platform.getNanos());
        // No stage has the id 0, so the request only renews the claim.
        SequencerRequest request =
                new SequencerRequest.AwaitReservation(new ReservationId(ReservationId.Kind.CLAIM, 0), stageId);
        return () -> {
            if (platform.getNanos() - renewalNanos.get() >= CLAIM_RENEWAL_NANOS) {
                renewalNanos.set(platform.getNanos());
                var _ = stages.cluster().sequencer().startCall(request);
            }
        };
    }

    /** A new leader knows no claims, so a lost answer counts as none. */
    private static List<SequencerRequest.ClaimRows> requestOlderClaims(
            StageClient stages, SequencerRequest.ClaimRows request, Cancellation cancellation) {
        return stages.cluster().sequencer().sendOnce(request, cancellation)
                        instanceof SequencerResponse.OlderClaims older
                ? older.claims()
                : List.of();
    }
}
