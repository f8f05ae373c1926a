package dev.tidemark.commit.change;

import dev.tidemark.commit.reference.DeferredChecks;
import dev.tidemark.commit.reference.ReferenceEnforcer;
import dev.tidemark.commit.reference.ReferenceRules;
import dev.tidemark.core.SqlError;
import dev.tidemark.dataflow.DataflowLimits;
import dev.tidemark.dataflow.source.DataSource;
import dev.tidemark.sql.catalog.ForeignKey;
import dev.tidemark.sql.plan.ConstraintTiming;
import dev.tidemark.sql.plan.StatementPlan;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.TreeSet;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Decides when the foreign keys of the statements of a {@link LiveTransaction} are checked, and checks them. Not thread-safe. */
final class ReferenceSchedule {
    /** No further check is retained once they take the memory of a statement divided by this. Each SET CONSTRAINTS has its own. */
    private static final int RETAINED_MEMORY_DIVISOR = 8;

    private final List<LiveStatement> statements;
    private final DataflowLimits limits;

    /** The index after the last statement of each transaction. It is empty while statements can still be added. */
    private final NavigableSet<Integer> endIndexes = new TreeSet<>();

    /** Includes the index of every SET CONSTRAINTS. */
    private final NavigableSet<Integer> timingIndexes = new TreeSet<>();

    /** The checks that the next catch-up advances, instead of reading all of their keys again. */
    private final Map<StatementRange, DeferredChecks> retainedChecks = new HashMap<>(0);

    private boolean hasDeferrableKeys;
    private boolean retainsChecks;

    /** That from which the last catch-up has started. */
    private long previousTimestamp;

    private record StatementRange(int startIndex, int endIndex) {}

    ReferenceSchedule(List<LiveStatement> statements, DataflowLimits limits) {
        this.statements = statements;
        this.limits = limits;
    }

    /** Retains the further checks of deferred keys. Until {@link #discardRetainedChecks}, only each catch-up may repeat them, and must. */
    void enableRetention() {
        retainsChecks = true;
    }

    void startCatchUp(long afterTimestamp) {
        previousTimestamp = afterTimestamp;
    }

    void discardRetainedChecks() {
        retainedChecks.values().forEach(DeferredChecks::close);
        retainedChecks.clear();
    }

    /** Returns whether the result of the statement at {@code index} may depend on the deferred keys of others. */
    boolean checksEarlierStatements(int index) {
        return timingIndexes.contains(index);
    }

    /** Notes the statement that was just added. */
    void registerLastStatement() {
        LiveStatement statement = statements.getLast();
        if (findTiming(statement) != null) {
            timingIndexes.add(statements.size() - 1);
        }
        hasDeferrableKeys |= statement.getReferenceRules() instanceof ReferenceRules rules && rules.hasDeferrableKeys();
    }

    /** Returns whether the end of a transaction may have checks to make. */
    boolean hasDeferrableKeys() {
        return hasDeferrableKeys;
    }

    /** Returns whether such a check reads the changes of the statements. That of a single statement needs only its own keys. */
    boolean readsOwnChanges() {
        return hasDeferrableKeys && endIndexes.size() < statements.size();
    }

    /** Returns false if a check needs the changes of keys that a catch-up has not changed. */
    boolean mayCatchUpPartially() {
        return statements.stream()
                .noneMatch(statement -> statement.getReferenceRules() instanceof ReferenceRules rules
                        && !rules.getInsertedCascadeTables().isEmpty());
    }

    void setTransactionEnds(List<Integer> indexes) {
        endIndexes.addAll(indexes);
    }

    /**
     * Returns the violation that belongs to the result of the statement at {@code index}, if any.
     *
     * @param source the tables without the changes of that statement
     */
    @Nullable
    SqlError checkStatement(int index, DataSource source, long timestamp) {
        LiveStatement statement = statements.get(index);
        if (statement.findReferences() instanceof ReferenceEnforcer references) {
            return references.findViolation(source, timestamp, key -> isDeferred(key, index));
        }
        if (!(findTiming(statement) instanceof ConstraintTiming timing) || timing.deferred()) {
            return null;
        }
        SqlError violation =
                checkDeferredKeys(findStartIndex(index), index, key -> timing.appliesTo(key.name()), source, timestamp);
        return violation != null && timing.precedesDdl()
                ? ConstraintTiming.createPendingCheckError(violation)
                : violation;
    }

    /** Returns the deferred violation of the statement at {@code index} if that is a transaction by itself. {@code source} is as above. */
    @Nullable
    SqlError checkSingleStatement(int index, DataSource source, long timestamp) {
        return hasDeferrableKeys && endIndexes.contains(index + 1) && findStartIndex(index) == index
                ? checkOwnKeys(statements.get(index), source, timestamp)
                : null;
    }

    /** Returns whether the statement at {@code index} is the last of several in a transaction with deferrable foreign keys. */
    boolean needsFinalCheck(int index) {
        return hasDeferrableKeys && endIndexes.contains(index + 1) && findStartIndex(index) < index;
    }

    /** Returns the deferred violation of the transaction that ends with the statement at {@code index}. {@code source} includes its changes. */
    @Nullable
    SqlError checkTransaction(int index, DataSource source, long timestamp) {
        int startIndex = findStartIndex(index);
        // Its catalog has the tables and columns of all keys that are still pending.
        LiveStatement lastWrite = statements.subList(startIndex, index + 1).reversed().stream()
                .filter(statement -> isVisible(statement, index + 1) && statement.hasUncommittedSchema())
                .findFirst()
                .orElse(null);
        return checkDeferredKeys(
                startIndex,
                index + 1,
                _ -> true,
                lastWrite == null ? source : lastWrite.adaptSource(source),
                timestamp);
    }

    /** Returns the deferred violation of all statements, before any transaction has an end. {@code source} includes their changes. */
    @Nullable
    SqlError checkAllStatements(DataSource source, long timestamp) {
        if (!hasDeferrableKeys) {
            return null;
        }
        return statements.size() == 1
                ? checkOwnKeys(statements.getFirst(), statements.getFirst().getSource(), timestamp)
                : checkTransaction(statements.size() - 1, source, timestamp);
    }

    private static @Nullable SqlError checkOwnKeys(LiveStatement statement, DataSource source, long timestamp) {
        return !statement.isDiscarded() && statement.findReferences() instanceof ReferenceEnforcer references
                ? references.findViolation(source, timestamp, _ -> false)
                : null;
    }

    private @Nullable SqlError checkDeferredKeys(
            int startIndex, int readerIndex, Predicate<ForeignKey> isDue, DataSource source, long timestamp) {
        StatementRange range = new StatementRange(startIndex, readerIndex);
        DeferredChecks pending = retainedChecks.remove(range);
        boolean isRetained = pending != null || mayRetainCheck();
        pending = pending == null ? new DeferredChecks(limits.memory()) : pending;
        try {
            pending.advanceTimestamp(source, previousTimestamp, timestamp);
            collectChecks(range, isDue, pending);
            return pending.findViolation(source, timestamp);
        } finally {
            if (isRetained) {
                retainedChecks.put(range, pending);
            } else {
                pending.close();
            }
        }
    }

    private boolean mayRetainCheck() {
        return retainsChecks
                && limits.memory().hasCapacityFor(0)
                && retainedChecks.values().stream()
                                .mapToLong(DeferredChecks::getUsedBytes)
                                .sum()
                        <= limits.maxStatementBytes() / RETAINED_MEMORY_DIVISOR;
    }

    private void collectChecks(StatementRange range, Predicate<ForeignKey> isDue, DeferredChecks pending) {
        for (LiveStatement statement : statements.subList(range.startIndex(), range.endIndex())) {
            if (!isVisible(statement, range.endIndex())) {
                continue;
            }
            if (statement.findReferences() instanceof ReferenceEnforcer references) {
                pending.addChecks(references, isDue);
            } else if (findTiming(statement) instanceof ConstraintTiming timing && timing.precedesDdl()) {
                pending.removeChecks(key -> timing.appliesTo(key.name()));
            }
        }
    }

    private boolean isDeferred(ForeignKey key, int index) {
        if (!key.isDeferrable()) {
            return false;
        }
        String name = key.name();
        for (int timingIndex :
                timingIndexes.subSet(findStartIndex(index), true, index, false).descendingSet()) {
            LiveStatement statement = statements.get(timingIndex);
            if (isVisible(statement, index) && findTiming(statement) instanceof ConstraintTiming timing) {
                if (name.equals(timing.newName())) {
                    name = timing.names().getFirst();
                } else if (!timing.precedesDdl() && timing.appliesTo(name)) {
                    return timing.deferred();
                }
            }
        }
        return key.deferral() == ForeignKey.Deferral.INITIALLY_DEFERRED;
    }

    private int findStartIndex(int index) {
        return Objects.requireNonNullElse(endIndexes.floor(index), 0);
    }

    private static boolean isVisible(LiveStatement statement, int readerIndex) {
        return !(statement.getDiscardIndex() instanceof Integer discardIndex) || discardIndex >= readerIndex;
    }

    private static @Nullable ConstraintTiming findTiming(LiveStatement statement) {
        return statement.getPlan() instanceof ExecutablePlan plan && plan.getPlan() instanceof StatementPlan.Write write
                ? write.timing()
                : null;
    }
}
