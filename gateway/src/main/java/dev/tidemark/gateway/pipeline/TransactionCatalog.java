package dev.tidemark.gateway.pipeline;

import dev.tidemark.commit.change.ExecutablePlan;
import dev.tidemark.commit.outcome.TransactionId;
import dev.tidemark.core.Cancellation;
import dev.tidemark.core.SqlError;
import dev.tidemark.core.SqlException;
import dev.tidemark.core.SqlState;
import dev.tidemark.gateway.coordinator.Coordinator;
import dev.tidemark.gateway.statement.CommitReport;
import dev.tidemark.gateway.statement.PlanChangedException;
import dev.tidemark.gateway.statement.Statement;
import dev.tidemark.gateway.transaction.Resubmission;
import dev.tidemark.gateway.wire.ConnectionClosedException;
import dev.tidemark.sql.catalog.Catalog;
import dev.tidemark.sql.catalog.UserTypes;
import dev.tidemark.sql.ddl.DdlStep;
import dev.tidemark.sql.ddl.DraftTables;
import dev.tidemark.sql.ddl.EmptyWrites;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The DDL of one transaction, as a list of edits that it can apply to any shared catalog. Each statement is planned with the edits
 * before it, so the commit validates DDL like any other write: under the latest catalog, every plan must stay the same.
 *
 * <p>An edit reserves its ids and its {@link DraftTables} in the shared catalog at once. Nothing else is visible before the commit, and
 * no other session waits. For the session's thread only.
 */
final class TransactionCatalog {
    private static final Logger LOGGER = LoggerFactory.getLogger(TransactionCatalog.class);

    private static final ExecutablePlan EMPTY_WRITE =
            ExecutablePlan.compile(EmptyWrites.createWrite(null), Catalog.INITIAL);

    private final Coordinator coordinator;
    private final Supplier<TransactionId> internalIds;
    private final IntSet draftIds = new IntOpenHashSet();

    /** The last edit that has changed the catalog and is not rolled back. */
    private @Nullable Edit head;

    /** The last shared catalog without its drafts. It stays the same object while the definitions do, which keeps the edits' effects valid. */
    private Catalog base = Catalog.INITIAL;

    private long baseVersion;

    /** One DDL statement that has succeeded under some catalog. */
    final class Edit {
        private final @Nullable Edit parent;
        private final DdlStatement ddl;
        private final int earlierWriteCount;
        private final int firstId;
        private DdlStatement.Effect effect;

        /** The value of {@link #base} from which {@link #effect} derives. */
        private Catalog effectBase;

        /** The counts that have returned 0, so that their writes are empty. */
        private List<DdlStep.ViolationCount> zeroCounts = List.of();

        private Edit(DdlStatement ddl, int earlierWriteCount, Catalog shared) {
            this.ddl = ddl;
            this.earlierWriteCount = earlierWriteCount;
            parent = head;
            firstId = shared.nextId();
            effect = ddl.applySteps(applyEdits(parent, shared), firstId);
            effectBase = base;
        }

        DdlStatement.Effect getEffect() {
            return effect;
        }

        /**
         * Validates foreign keys that {@code shared} already enforces by queries, so that the commit need not catch up on their tables.
         * The queries do not see earlier writes of the transaction.
         */
        void countViolations(Catalog shared, Cancellation cancellation) {
            List<DdlStep.ViolationCount> counts = effect.violationCounts();
            if (earlierWriteCount == 0
                    && counts.stream().allMatch(count -> count.constraintId() != 0)
                    && ViolationCounter.areAllZero(counts, shared, ddl.context(), coordinator, cancellation)) {
                zeroCounts = counts;
            }
        }

        /** Returns the writes of the statement, after as many empty ones as make their number independent of the catalog. */
        List<Statement> listParts() {
            int writeCount = effect.writes().size();
            int extraCount = writeCount - ddl.plan().maxWriteCount();
            return IntStream.range(Math.min(0, extraCount), writeCount)
                    .mapToObj(index -> (index >= 0 && index < extraCount ? ddl.toExtraPart() : ddl)
                            .createPart(shared -> {
                                applyEdits(this, shared);
                                if (!effect.newTables().stream()
                                        .allMatch(table -> DraftTables.hasDraft(shared, table))) {
                                    throw createConflict();
                                }
                                return index < 0 || index >= writeCount - zeroCounts.size()
                                        ? EMPTY_WRITE
                                        : effect.writes().get(index);
                            }))
                    .toList();
        }

        /** Applies the statement to {@code original}, where it must have the result that its client may have received. */
        private void repeatStatement(Catalog original) {
            DdlStatement.Effect repeated;
            try {
                repeated = ddl.applySteps(original, firstId);
            } catch (SqlException e) {
                e.throwIfAbort();
                throw createConflict()
                        .getError()
                        .withDetail(e.getError().message())
                        .toException();
            }
            if (repeated.nextId() != effect.nextId()
                    || (repeated.catalog() == null) != (effect.catalog() == null)
                    || repeated.writes().size() != effect.writes().size()
                    || !repeated.notices().equals(effect.notices())
                    || !(zeroCounts.isEmpty() || zeroCounts.equals(repeated.violationCounts()))
                    // Parameters and COPY data have been converted with the labels.
                    || (effect.catalog() instanceof Catalog earlier
                            && repeated.catalog() instanceof Catalog later
                            && !UserTypes.haveSameValues(earlier, later))) {
                throw createConflict();
            }
            effect = repeated;
            effectBase = base;
        }
    }

    /** {@code internalIds} names the changes of the shared catalog that no look-up of the session must list. */
    TransactionCatalog(Coordinator coordinator, Supplier<TransactionId> internalIds) {
        this.coordinator = coordinator;
        this.internalIds = internalIds;
    }

    static SqlException createConflict() {
        return new PlanChangedException().toError().toException();
    }

    /** Returns the parts of a statement that only returns its recorded result. */
    static List<Statement> listReplayedParts(DdlStatement ddl, Resubmission resubmission) {
        int extraCount = resubmission.countNextWrites(ddl.toExtraPart().digest().getAsLong());
        return IntStream.range(0, extraCount + ddl.plan().maxWriteCount())
                .mapToObj(index -> (index < extraCount ? ddl.toExtraPart() : ddl).createPart(_ -> EMPTY_WRITE))
                .toList();
    }

    /** Returns a statement that fails with the error of {@code ddl}, for as long as that has one. */
    Statement createFailingPart(DdlStatement ddl) {
        Edit parent = head;
        return ddl.createPart(shared -> {
            ddl.applySteps(applyEdits(parent, shared), shared.nextId());
            throw createConflict();
        });
    }

    /** Returns what turns a shared catalog into that of the next statement. */
    UnaryOperator<Catalog> getResolver() {
        Edit last = head;
        return last == null ? UnaryOperator.identity() : shared -> applyEdits(last, shared);
    }

    /** Returns the catalog that the last statement was planned with, or null if that is a shared one. */
    @Nullable
    Catalog findLastCatalog() {
        return head == null ? null : head.effect.catalog();
    }

    /** Applies {@code ddl} to the edits so far and {@code shared}, and throws its error. It changes nothing. */
    Edit planEdit(DdlStatement ddl, int earlierWriteCount, Catalog shared) {
        ddl.accessCheck().accept(shared);
        return new Edit(ddl, earlierWriteCount, shared);
    }

    /** {@code edit} and the {@code shared} catalog that it was planned with. */
    record PlannedEdit(Edit edit, Catalog shared) {
        boolean needsIds() {
            return edit.effect.nextId() != edit.firstId;
        }

        /** Returns the successor of {@link #shared} that reserves the ids. */
        Catalog createReservation() {
            Catalog reserved = DraftTables.addDrafts(
                    shared,
                    edit.effect.newTables(),
                    edit.effect.nextId(),
                    edit.ddl.context().startMicros());
            return edit.effect.catalog() instanceof Catalog changed
                    ? DraftTables.addFeedTable(reserved, changed)
                    : reserved;
        }
    }

    /**
     * Reserves the ids of {@code first}, and plans it again whenever other DDL takes the catalog's next version.
     *
     * @return the edit that has its ids, or null if it fails or needs none under a later catalog
     */
    @Nullable
    PlannedEdit tryReserveIds(PlannedEdit first, Cancellation cancellation) {
        if (!first.needsIds()) {
            return first;
        }
        PlannedEdit[] last = {first};
        CommitReport report;
        try {
            report = coordinator.changeCatalog(
                    first.createReservation(),
                    latest -> tryPlanAgain(first.edit(), latest).map(planned -> {
                        last[0] = planned;
                        return planned.createReservation();
                    }),
                    internalIds.get(),
                    cancellation);
        } catch (SqlException e) {
            // The client's transaction has not committed, whatever became of the reservation.
            cancellation.throwIfCancelled();
            throw e.getState() == SqlState.STATEMENT_COMPLETION_UNKNOWN
                    ? new SqlException(SqlState.SERIALIZATION_FAILURE, "could not reserve the ids of the new objects")
                    : e;
        }
        if (report == null) {
            return null;
        }
        if (report.error() instanceof SqlError error) {
            throw error.toException();
        }
        last[0].edit().effect.newTables().forEach(table -> draftIds.add(table.id()));
        if (coordinator.getCatalog().version() <= last[0].shared().version()) {
            coordinator.refreshCatalog(cancellation);
        }
        return last[0];
    }

    private Optional<PlannedEdit> tryPlanAgain(Edit edit, Catalog latest) {
        try {
            return Optional.of(new PlannedEdit(planEdit(edit.ddl, edit.earlierWriteCount, latest), latest))
                    .filter(PlannedEdit::needsIds);
        } catch (SqlException | ConnectionClosedException _) {
            // The caller's next plan throws it again.
            return Optional.empty();
        }
    }

    /** Makes {@code edit}, whose writes have succeeded, visible to the later statements. */
    void addEdit(Edit edit) {
        if (edit.effect.catalog() != null) {
            head = edit;
        }
    }

    /** Undoes the edits that follow the first {@code writeCount} writes of the transaction. */
    void rollBackTo(int writeCount) {
        while (head != null && head.earlierWriteCount >= writeCount) {
            head = head.parent;
        }
    }

    /** Returns the successor of {@code shared} that the commit installs. */
    Catalog buildCatalog(Catalog shared) {
        return DraftTables.publishChanges(
                DraftTables.removeDrafts(shared, draftIds::contains), applyEdits(head, shared));
    }

    /**
     * Removes the drafts that have not become tables. If the outcome of the commit is unknown, it has either named them or
     * can no longer succeed. After a failure they remain until they expire.
     */
    void removeDrafts() {
        head = null;
        Cancellation cancellation = null;
        try {
            for (Catalog shared = coordinator.getCatalog();
                    !draftIds.isEmpty();
                    shared = coordinator.refreshCatalog(cancellation)) {
                Catalog cleaned = tryRemoveDrafts(shared).orElse(null);
                if (cleaned == null) {
                    return;
                }
                cancellation = cancellation != null ? cancellation : DdlCommitter.startUndoTimeout();
                coordinator.changeCatalog(cleaned, this::tryRemoveDrafts, internalIds.get(), cancellation);
            }
        } catch (SqlException e) {
            LOGGER.warn(
                    "cannot remove the draft tables {} of a transaction that has ended: {}", draftIds, e.getMessage());
        }
    }

    /** Returns the successor of {@code shared} without this transaction's drafts, or nothing if it has none. */
    private Optional<Catalog> tryRemoveDrafts(Catalog shared) {
        return Optional.of(DraftTables.removeDrafts(shared, draftIds::contains))
                .filter(cleaned -> cleaned.tables().size() < shared.tables().size())
                .map(Catalog::withNextVersion);
    }

    /** Returns the definitions of {@code shared} after {@code last} and the edits before it. */
    private Catalog applyEdits(@Nullable Edit last, Catalog shared) {
        updateBase(shared);
        Deque<Edit> staleEdits = new ArrayDeque<>();
        for (Edit edit = last; edit != null && edit.effectBase != base; edit = edit.parent) {
            staleEdits.push(edit);
        }
        staleEdits.forEach(edit -> edit.repeatStatement(getResult(edit.parent)));
        return getResult(last);
    }

    private Catalog getResult(@Nullable Edit edit) {
        return edit == null
                ? base
                : edit.effect.catalog() instanceof Catalog changed ? changed : getResult(edit.parent);
    }

    private void updateBase(Catalog shared) {
        if (shared.version() != baseVersion) {
            base = DraftTables.haveSameDefinitions(base, shared) ? base : DraftTables.removeDrafts(shared, _ -> true);
            baseVersion = shared.version();
        }
    }
}
