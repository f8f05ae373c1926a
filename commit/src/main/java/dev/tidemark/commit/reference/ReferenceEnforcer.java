package dev.tidemark.commit.reference;

import dev.tidemark.core.Cancellation;
import dev.tidemark.core.Row;
import dev.tidemark.core.SqlError;
import dev.tidemark.core.SqlException;
import dev.tidemark.core.SqlState;
import dev.tidemark.core.WorkBudget;
import dev.tidemark.core.memory.MemoryContext;
import dev.tidemark.dataflow.DataflowLimits;
import dev.tidemark.dataflow.source.DataSource;
import dev.tidemark.dataflow.source.ReadSpec;
import dev.tidemark.sql.catalog.ForeignKey;
import dev.tidemark.sql.catalog.TableDefinition;
import dev.tidemark.sql.expression.StatementContext;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Enforces {@link ReferenceRules} for one evaluation of a statement. Every source that it gets must show the tables as the statement
 * sees them, without its own changes.
 */
public final class ReferenceEnforcer implements AutoCloseable {
    /** This object and its memory context. A transaction keeps them for each of its statements. */
    private static final int ENFORCER_BYTES = 320;

    private final List<Link> links;

    /** By the index of the link, from its first affected key on. */
    private final @Nullable LinkCheck[] checks;

    private final @Nullable Cascades cascades;
    private final Map<Integer, CascadedInsertions> insertionsByTableId = new HashMap<>(0);
    private final MemoryContext memory;
    private final long maxBytes;

    /** Receives a change of one row, or with a negative {@code diff} its retraction. */
    public interface ChangeSink {
        void addChange(TableDefinition table, Row oldRow, @Nullable Row newRow, long diff);
    }

    /** {@code cascadeSink} receives the changes that referential actions make. */
    public ReferenceEnforcer(
            ReferenceRules rules, StatementContext context, DataflowLimits limits, ChangeSink cascadeSink) {
        memory = limits.memory().createChild();
        maxBytes = limits.maxStatementBytes();
        links = rules.getLinks();
        checks = new LinkCheck[links.size()];
        memory.addBytes(ENFORCER_BYTES + (long) Long.BYTES * checks.length);
        rules.getInsertedCascadeTables()
                .forEach(table -> insertionsByTableId.put(table.id(), new CascadedInsertions(memory)));
        cascades = rules.getCascadeTables().isEmpty()
                ? null
                : new Cascades(rules.getCascadingLinks(), context, memory, (table, oldRow, newRow, diff) -> {
                    addCheckedChange(table.id(), oldRow, newRow, diff);
                    if (insertionsByTableId.get(table.id()) instanceof CascadedInsertions insertions) {
                        insertions.addDerivedChange(oldRow, newRow, diff);
                    }
                    cascadeSink.addChange(table, oldRow, newRow, diff);
                });
    }

    /** Adds one of the statement's own changes, or with a negative {@code diff} retracts one. */
    public void addChange(int tableId, @Nullable Row oldRow, @Nullable Row newRow, long diff) {
        addCheckedChange(tableId, oldRow, newRow, diff);
        if (cascades != null) {
            cascades.addChange(tableId, oldRow, newRow, diff);
            if (insertionsByTableId.get(tableId) instanceof CascadedInsertions insertions) {
                insertions.addOwnChange(oldRow, newRow, diff);
            }
        }
        checkMemory();
    }

    /** Returns the rows that the statement inserts into the table {@code tableId} and its cascades delete. */
    public List<Row> listCascadedInsertions(int tableId) {
        return insertionsByTableId.get(tableId) instanceof CascadedInsertions insertions
                ? insertions.listRows()
                : List.of();
    }

    private void addCheckedChange(int tableId, @Nullable Row oldRow, @Nullable Row newRow, long diff) {
        WorkBudget.chargeActive(checks.length);
        for (int index = 0; index < checks.length; index++) {
            int linkIndex = index;
            LinkCheck.addChange(links.get(index), () -> getOrCreateCheck(linkIndex), tableId, oldRow, newRow, diff);
        }
    }

    private LinkCheck getOrCreateCheck(int linkIndex) {
        LinkCheck check = checks[linkIndex];
        if (check == null) {
            check = new LinkCheck(links.get(linkIndex), memory);
            checks[linkIndex] = check;
        }
        return check;
    }

    private void checkMemory() {
        if (memory.getUsedBytes() > maxBytes) {
            throw SqlException.createAbort(SqlError.of(SqlState.OUT_OF_MEMORY, "out of memory")
                    .withDetail(
                            "Enforcing the foreign keys of the statement needs more than " + (maxBytes >> 20) + " MiB.")
                    .withHint("Write fewer rows in one statement."));
        }
    }

    /** Passes the cascades of the changes so far to the sink, or their corrections. */
    public void deriveCascades(DataSource source, long timestamp, Cancellation cancellation) {
        if (cascades != null) {
            cascades.deriveChanges(source, timestamp, () -> {
                cancellation.throwIfCancelled();
                checkMemory();
                memory.awaitCapacity();
            });
        }
    }

    /** Returns an error of a row that a cascade changes, if there is any, and preferably {@code expected}. */
    public @Nullable SqlError findCascadeError(@Nullable SqlError expected) {
        if (cascades == null) {
            return null;
        }
        return expected != null && cascades.getErrors().getCount(expected) > 0
                ? expected
                : cascades.getErrors().findFirst();
    }

    /** Returns the first violation of the changes so far. Of a foreign key that satisfies {@code isDeferred}, only RESTRICT counts. */
    public @Nullable SqlError findViolation(DataSource source, long timestamp, Predicate<ForeignKey> isDeferred) {
        for (LinkCheck check : getChecks()) {
            if (check.findViolation(
                            source, timestamp, isDeferred.test(check.getLink().getForeignKey()))
                    instanceof SqlError error) {
                return error;
            }
        }
        return null;
    }

    /** Returns the checks of the links whose keys the changes have affected. */
    List<LinkCheck> getChecks() {
        List<LinkCheck> created = new ArrayList<>();
        for (LinkCheck check : checks) {
            if (check != null) {
                created.add(check);
            }
        }
        return created;
    }

    /** Adds the reads of parents that the checks will make unless one fails, for prefetching. */
    public void collectParentReads(List<ReadSpec> reads) {
        for (LinkCheck check : getChecks()) {
            if (check.findParentRead() instanceof ReadSpec read) {
                reads.add(read);
            }
        }
    }

    /** Applies the changes in {@code (afterTimestamp, timestamp]} to what it has read. */
    public void advanceTimestamp(DataSource source, long afterTimestamp, long timestamp) {
        getChecks().forEach(check -> check.advanceTimestamp(source, afterTimestamp, timestamp));
        if (cascades != null) {
            cascades.advanceTimestamp(source, afterTimestamp, timestamp);
        }
    }

    /** Makes the next checks read again. The statement must only insert rows, so that it has no cascades. */
    public void forgetReads() {
        getChecks().forEach(LinkCheck::forgetReads);
    }

    @Override
    public void close() {
        memory.close();
    }
}
