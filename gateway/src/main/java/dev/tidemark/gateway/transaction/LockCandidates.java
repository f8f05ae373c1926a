package dev.tidemark.gateway.transaction;

import com.google.common.collect.Lists;
import dev.tidemark.commit.change.LiveTransaction;
import dev.tidemark.commit.change.QueryEnvironment;
import dev.tidemark.commit.change.ReadSet;
import dev.tidemark.commit.protocol.LockRequest;
import dev.tidemark.commit.protocol.RowLock;
import dev.tidemark.core.Bytes;
import dev.tidemark.core.KeyCodec;
import dev.tidemark.core.Row;
import dev.tidemark.core.SqlException;
import dev.tidemark.dataflow.Environment;
import dev.tidemark.dataflow.source.KeyCondition;
import dev.tidemark.dataflow.source.ReadSpec;
import dev.tidemark.gateway.read.QueryCursor;
import dev.tidemark.gateway.statement.LockingClauses;
import dev.tidemark.gateway.statement.PlanChangedException;
import dev.tidemark.sql.catalog.Catalog;
import dev.tidemark.sql.catalog.TableDefinition;
import dev.tidemark.sql.expression.RowLockIds;
import dev.tidemark.sql.expression.StatementContext;
import dev.tidemark.sql.statement.LockPlan;
import dev.tidemark.sql.syntax.LockingClause;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.IntStream;

/**
 * The rows that one {@link LockPlan} has found at a snapshot, in the order in which they are locked.
 *
 * @param isTruncated whether further rows may follow
 */
record LockCandidates(List<LockRequest.Target> targets, List<Candidate> candidates, boolean isTruncated) {
    private static final int MAX_BATCH_SIZE = 2_048;

    /** One row of the query. It has a primary key and a lock id for each target, which are empty and NONE if it has no row there. {@code values} are the columns of those keys. */
    record Candidate(List<Bytes> keys, List<Long> lockIds, Row values) {
        List<RowLock> listLocks(List<LockRequest.Target> targets) {
            return IntStream.range(0, targets.size())
                    .filter(index -> lockIds.get(index) != RowLockIds.NONE)
                    .mapToObj(index -> targets.get(index).createLock(lockIds.get(index)))
                    .toList();
        }

        boolean isSkipped(List<LockRequest.Target> targets, Set<Long> skippedIds) {
            return IntStream.range(0, targets.size())
                    .anyMatch(index -> targets.get(index).waitPolicy() == LockingClause.WaitPolicy.SKIP_LOCKED
                            && skippedIds.contains(lockIds.get(index)));
        }
    }

    /**
     * Evaluates {@code plan} on what the statement at {@code statementIndex} of {@code evaluator} sees. No commit validates the result.
     *
     * @param context has the hidden parameters of {@code plan}, with {@code maxCount} as the number of candidates
     */
    static LockCandidates read(
            StepEvaluator evaluator,
            int statementIndex,
            LockingClauses.Plan plan,
            StatementContext context,
            long maxCount) {
        LiveTransaction liveTransaction = evaluator.getLiveTransaction();
        boolean isLimited = plan.lock().limit() != null;
        // Only a LIMIT counts the repetitions of a row in a join.
        Collection<Candidate> candidates = isLimited ? new ArrayList<>() : new LinkedHashSet<>();
        try {
            liveTransaction
                    .openCursor(statementIndex, evaluator.getSource(liveTransaction.getCatalog()), source -> {
                        Environment environment = new QueryEnvironment(
                                plan.candidates().adaptSource(source, liveTransaction.getCatalog()),
                                context,
                                evaluator.getCancellation(),
                                evaluator::readSystemRelation,
                                sequenceId -> evaluator.allocateSequenceValue(sequenceId, 1),
                                evaluator.getDataflowLimits());
                        return QueryCursor.open(plan.candidates(), environment, liveTransaction.getTimestamp(), null);
                    })
                    .drain(update -> {
                        long repeatCount = isLimited ? update.diff() : 1;
                        if (candidates.size() + repeatCount > LockRequest.MAX_LOCKS_PER_OWNER + 1L) {
                            throw LockRequest.TOO_MANY_LOCKS.toException();
                        }
                        candidates.addAll(
                                Collections.nCopies((int) repeatCount, createCandidate(plan.lock(), update.row())));
                    });
        } catch (SqlException e) {
            throw PlanChangedException.convertReadFailure(e);
        }
        return new LockCandidates(
                plan.lock().targets().stream()
                        .map(target -> new LockRequest.Target(target.tableId(), target.mode(), target.waitPolicy()))
                        .toList(),
                List.copyOf(candidates),
                isLimited && candidates.size() >= maxCount);
    }

    /** Returns all committed rows of the table of {@code target} at the snapshot of {@code evaluator}. */
    static LockCandidates readTable(StepEvaluator evaluator, LockRequest.Target target) {
        LiveTransaction liveTransaction = evaluator.getLiveTransaction();
        TableDefinition table = liveTransaction.getCatalog().getTable(target.tableId());
        List<Candidate> candidates = new ArrayList<>();
        try {
            evaluator
                    .getSource()
                    .read(new ReadSpec(table.id(), KeyCondition.ALL, null, null), liveTransaction.getTimestamp())
                    .drain(update -> {
                        if (candidates.size() >= LockRequest.MAX_LOCKS_PER_OWNER) {
                            throw LockRequest.TOO_MANY_LOCKS.toException();
                        }
                        Bytes key = table.encodePrimaryKey(update.row());
                        candidates.add(
                                new Candidate(List.of(key), List.of(RowLockIds.computeId(table.id(), key)), Row.EMPTY));
                    });
        } catch (SqlException e) {
            throw PlanChangedException.convertReadFailure(e);
        }
        return new LockCandidates(List.of(target), candidates, false);
    }

    /** Returns the first {@code rowCount} candidates that have none of {@code skippedIds}. */
    LockCandidates selectRows(Set<Long> skippedIds, long rowCount) {
        List<Candidate> rows = candidates.stream()
                .filter(candidate -> !candidate.isSkipped(targets, skippedIds))
                .limit(rowCount)
                .toList();
        return new LockCandidates(targets, rows, isTruncated && rows.size() < rowCount);
    }

    List<RowLock> listLocks() {
        return candidates.stream()
                .flatMap(candidate -> candidate.listLocks(targets).stream())
                .toList();
    }

    /** Divides the candidates, so that the work of one request on the sequencer is bounded. */
    List<List<Candidate>> listBatches() {
        return Lists.partition(candidates, Math.ceilDiv(MAX_BATCH_SIZE, targets.size()));
    }

    /** Returns the reads of the rows whose locks {@code isIncluded} accepts, in sets that are too small to be widened to ranges. */
    List<ReadSet> createReads(Catalog catalog, Predicate<RowLock> isIncluded) {
        List<ReadSet> readSets = new ArrayList<>();
        for (List<Candidate> batch : listBatches()) {
            ReadSet reads = new ReadSet();
            for (Candidate candidate : batch) {
                for (int index = 0; index < targets.size(); index++) {
                    RowLock lock =
                            targets.get(index).createLock(candidate.lockIds().get(index));
                    if (lock.id() != RowLockIds.NONE && isIncluded.test(lock)) {
                        reads.addKey(
                                catalog.getTable(lock.tableId()),
                                candidate.keys().get(index));
                    }
                }
            }
            if (!reads.isEmpty()) {
                readSets.add(reads);
            }
        }
        return readSets;
    }

    private static Candidate createCandidate(LockPlan plan, Row row) {
        List<Bytes> keys = new ArrayList<>(plan.targets().size());
        List<Long> lockIds = new ArrayList<>(plan.targets().size());
        for (LockPlan.Target target : plan.targets()) {
            boolean isAbsent = row.get(target.keyColumns().getFirst()) == null;
            keys.add(isAbsent ? Bytes.EMPTY : KeyCodec.encodeColumns(row, target.keyColumns()));
            lockIds.add(isAbsent ? RowLockIds.NONE : RowLockIds.computeId(target.tableId(), keys.getLast()));
        }
        return new Candidate(keys, lockIds, row.slice(0, plan.candidates().outputWidth()));
    }
}
