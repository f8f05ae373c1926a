package dev.tidemark.server.backup;

import com.google.common.util.concurrent.Uninterruptibles;
import dev.tidemark.commit.outcome.TransactionId;
import dev.tidemark.core.Cancellation;
import dev.tidemark.core.Row;
import dev.tidemark.core.SqlException;
import dev.tidemark.core.SqlState;
import dev.tidemark.core.Update;
import dev.tidemark.dataflow.source.UpdateCursor;
import dev.tidemark.gateway.coordinator.Coordinator;
import dev.tidemark.gateway.coordinator.SystemWrites;
import dev.tidemark.gateway.statement.CommitReport;
import dev.tidemark.gateway.statement.Statement;
import dev.tidemark.sql.catalog.Catalog;
import dev.tidemark.sql.catalog.TableDefinition;
import dev.tidemark.upgrade.UniqueKeyRepair;
import java.time.Duration;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** Commits the transactions of a restore. Any thread may call any method. */
final class RestoreWriter {
    private static final int MAX_ATTEMPT_COUNT = 20;
    private static final Duration RETRY_DELAY_INCREMENT = Duration.ofMillis(200);

    private final Coordinator coordinator;
    private final Cancellation cancellation = new Cancellation();
    private final String sessionId = "restore-" + UUID.randomUUID();
    private final AtomicLong transactionCount = new AtomicLong();
    private final Set<Integer> violatingTableIds = ConcurrentHashMap.newKeySet();

    RestoreWriter(Coordinator coordinator) {
        this.coordinator = coordinator;
    }

    /** Releases up to 0.3.0 could store rows that violate a unique constraint. Those get their keys from {@link #rebuildMissingKeys}. */
    void insertRows(int tableId, List<List<Row>> blocks) {
        Supplier<Statement> insertion =
                () -> SystemWrites.createNestedInsertion(tableId, openCursor(blocks, row -> Row.of(row)));
        try {
            commitStatement(insertion);
        } catch (SqlException failure) {
            if (failure.getState() != SqlState.UNIQUE_VIOLATION) {
                throw failure;
            }
            violatingTableIds.add(tableId);
            commitStatement(() -> omitUniqueKeys(insertion.get(), tableId));
        }
    }

    /** Nothing else may remove {@code rows} meanwhile. */
    void deleteRows(int tableId, List<Row> rows) {
        commitStatement(() -> SystemWrites.createDeletion(tableId, openCursor(List.of(rows), row -> row)));
    }

    void rebuildMissingKeys(Catalog saved) {
        for (int tableId : violatingTableIds) {
            TableDefinition table = saved.getTable(tableId);
            System.err.printf(
                    "warning: rows of table %s violate a unique constraint; drop it, correct the duplicates and add it again%n",
                    table.name());
            for (TableDefinition.UniqueConstraint constraint : table.uniqueConstraints()) {
                runWithRetries(() -> UniqueKeyRepair.rebuildKeys(coordinator, tableId, constraint, cancellation));
            }
        }
    }

    /** Returns false if the version of {@code catalog} is no longer the next one. */
    boolean tryChangeCatalog(Catalog catalog) {
        CommitReport report = coordinator.changeCatalog(catalog, List.of(), createTransactionId(), 0, cancellation);
        if (report != null && report.error() != null) {
            throw report.error().toException();
        }
        return report != null;
    }

    private void commitStatement(Supplier<Statement> statement) {
        runWithRetries(() -> SystemWrites.commitStatements(
                coordinator, List.of(statement.get()), createTransactionId(), cancellation));
    }

    private TransactionId createTransactionId() {
        return new TransactionId.Session(sessionId, transactionCount.incrementAndGet());
    }

    private static Statement omitUniqueKeys(Statement insertion, int tableId) {
        return new Statement(
                insertion
                        .planner()
                        .compose(catalog -> new Catalog(
                                catalog.version(),
                                catalog.nextId(),
                                Map.of(tableId, catalog.getTable(tableId).withUniqueConstraints(List.of())),
                                Map.of(),
                                Map.of(),
                                Map.of())),
                insertion.context(),
                insertion.input());
    }

    /** Accesses each element of {@code blocks}, which may be a view that decompresses it, only when it is needed. */
    private static UpdateCursor openCursor(List<List<Row>> blocks, UnaryOperator<Row> converter) {
        Iterator<List<Row>> remaining = blocks.iterator();
        return new UpdateCursor() {
            @Override
            public @Nullable List<Update> next() {
                return remaining.hasNext()
                        ? remaining.next().stream()
                                .map(row -> new Update(converter.apply(row), 1))
                                .toList()
                        : null;
            }

            @Override
            public void close() {}
        };
    }

    private static void runWithRetries(Runnable transaction) {
        for (int attempt = 1; ; attempt++) {
            try {
                transaction.run();
                return;
            } catch (SqlException failure) {
                if (!failure.getState().isRetryable() || attempt == MAX_ATTEMPT_COUNT) {
                    throw failure;
                }
                Uninterruptibles.sleepUninterruptibly(RETRY_DELAY_INCREMENT.multipliedBy(attempt));
            }
        }
    }
}
