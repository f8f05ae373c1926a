package dev.tidemark.upgrade;

import com.google.common.hash.Hashing;
import dev.tidemark.commit.change.ExecutablePlan;
import dev.tidemark.commit.format.ControlRecord.DataUpgraded;
import dev.tidemark.commit.outcome.TransactionId;
import dev.tidemark.core.Cancellation;
import dev.tidemark.core.KeyCodec;
import dev.tidemark.core.SqlException;
import dev.tidemark.core.SqlState;
import dev.tidemark.dataflow.source.KeyCondition;
import dev.tidemark.dataflow.source.ReadSpec;
import dev.tidemark.gateway.cluster.HistoryHold;
import dev.tidemark.gateway.coordinator.Coordinator;
import dev.tidemark.gateway.coordinator.SystemWrites;
import dev.tidemark.gateway.statement.Statement;
import dev.tidemark.sql.catalog.Catalog;
import dev.tidemark.sql.catalog.TableDefinition;
import dev.tidemark.sql.catalog.TableDefinition.UniqueConstraint;
import dev.tidemark.sql.expression.StatementContext;
import dev.tidemark.sql.plan.StatementPlan;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Takes the step {@link DataUpgraded#UNIQUE_KEYS_VERIFIED}: it compares the key table of each unique constraint with its table, and
 * rebuilds those that differ. One thread uses it.
 */
public final class UniqueKeyRepair {
    private static final Logger LOG = LoggerFactory.getLogger(UniqueKeyRepair.class);

    private final Coordinator coordinator;
    private final Cancellation cancellation;
    private final Set<Integer> finishedKeyTableIds = new HashSet<>();

    UniqueKeyRepair(Coordinator coordinator, Cancellation cancellation) {
        this.coordinator = coordinator;
        this.cancellation = cancellation;
    }

    /** Continues after the constraints that an earlier call has finished. Stops once another gateway has completed the upgrade. */
    void repairConstraints(Catalog catalog) {
        for (TableDefinition table : catalog.tables().values()) {
            for (UniqueConstraint constraint : table.uniqueConstraints()) {
                // The releases that could store wrong keys had no computed ones.
                if (!constraint.isComputed()
                        && !finishedKeyTableIds.contains(constraint.keyTableId())
                        && !coordinator.getCatalog().isUpgraded()) {
                    repairConstraint(table, constraint);
                    finishedKeyTableIds.add(constraint.keyTableId());
                }
            }
        }
    }

    private void repairConstraint(TableDefinition table, UniqueConstraint constraint) {
        if (hasExactKeys(table, constraint)) {
            return;
        }
        LOG.error(
                "table {} may be damaged: the keys of its constraint {} differ from its rows, and are being rebuilt",
                table.name(),
                constraint.name());
        try {
            rebuildKeys(coordinator, table.id(), constraint, cancellation);
        } catch (SqlException e) {
            // Repeating a write that is past a limit would keep clients from ever being admitted.
            if (e.getState() != SqlState.OUT_OF_MEMORY && e.getState() != SqlState.PROGRAM_LIMIT_EXCEEDED) {
                throw e;
            }
            LOG.error(
                    "constraint {} of table {} cannot be rebuilt; drop it and add it again: {}",
                    constraint.name(),
                    table.name(),
                    e.getMessage());
            return;
        }
        if (!hasExactKeys(table, constraint)) {
            LOG.error(
                    "rows of table {} violate its constraint {}; drop it, correct the duplicates and add it again",
                    table.name(),
                    constraint.name());
        }
    }

    /** Replaces the keys of {@code constraint} by those of its table's rows, which may violate it. */
    public static void rebuildKeys(
            Coordinator coordinator, int tableId, UniqueConstraint constraint, Cancellation cancellation) {
        SystemWrites.commitStatements(
                coordinator,
                List.of(
                        createWrite(
                                catalog -> UniqueKeyRebuild.planDeletion(catalog.getTable(constraint.keyTableId()))),
                        createWrite(catalog -> UniqueKeyRebuild.planInsertion(catalog.getTable(tableId), constraint))),
                new TransactionId.Session("unique-key-repair-" + UUID.randomUUID(), 1),
                cancellation);
    }

    private boolean hasExactKeys(TableDefinition table, UniqueConstraint constraint) {
        List<Integer> keyColumns =
                IntStream.range(0, constraint.columns().size()).boxed().toList();
        try (HistoryHold hold = coordinator.holdHistory(coordinator.readLatestTimestamp(cancellation))) {
            return sumKeyHashes(table.id(), constraint.columns(), hold.getTimestamp())
                    == sumKeyHashes(constraint.keyTableId(), keyColumns, hold.getTimestamp());
        }
    }

    /** Returns the sum of the hashes of those values of {@code columns} that have no NULL. */
    private long sumKeyHashes(int tableId, List<Integer> columns, long timestamp) {
        AtomicLong sum = new AtomicLong();
        coordinator
                .openSource(cancellation)
                .read(new ReadSpec(tableId, KeyCondition.ALL, null, new ReadSpec.Columns(columns)), timestamp)
                .drain(update -> {
                    if (!Arrays.asList(update.row().getValues()).contains(null)) {
                        sum.addAndGet(Hashing.farmHashFingerprint64()
                                .hashBytes(KeyCodec.encodeRow(update.row()).getArray())
                                .asLong());
                    }
                });
        return sum.get();
    }

    private static Statement createWrite(Function<Catalog, StatementPlan.Write> planner) {
        return new Statement(
                catalog -> ExecutablePlan.compile(planner.apply(catalog), catalog), StatementContext.EMPTY, null);
    }
}
