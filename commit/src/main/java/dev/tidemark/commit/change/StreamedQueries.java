package dev.tidemark.commit.change;

import dev.tidemark.core.Row;
import dev.tidemark.core.memory.MemoryContext;
import dev.tidemark.dataflow.source.DataSource;
import dev.tidemark.dataflow.source.ReadSpec;
import dev.tidemark.sql.catalog.Catalog;
import dev.tidemark.sql.expression.StatementContext;
import java.util.ArrayList;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** The {@link StreamedQuery}s of one transaction, in order, and the timestamp at which their results hold. Not thread-safe. */
final class StreamedQueries {
    /** Further queries retain only their reads, so that a read-only transaction can run any number of them. */
    private static final long MAX_RETAINED_BYTES = 16 << 20;

    /** Past this size of all reads, further queries count as reads of their whole tables. */
    private static final long MAX_READ_BYTES = 32 << 20;

    /** Enough for the keys of as many point queries as {@link #MAX_RETAINED_BYTES} allows. */
    private static final long MAX_EXCESS_READ_BYTES = 2 << 20;

    /** The first plans are probably those that the plan cache shares. */
    private static final long MAX_UNCOUNTED_PLAN_HEAP_BYTES = 64 << 10;

    /** A query with a further plan retains only its reads. */
    private static final long MAX_PLAN_HEAP_BYTES = 64 << 20;

    private static final int QUERY_OVERHEAD_BYTES = 1024;

    private final List<StreamedQuery> queries = new ArrayList<>(0);
    private final MemoryContext memory;
    private final Set<ExecutablePlan> plans = Collections.newSetFromMap(new IdentityHashMap<>(0));
    private @Nullable StreamedQuery lastAdded;
    private long retainedBytes;
    private long planHeapBytes;
    private long readBytes;
    /** The part of {@link #readBytes} that was taken beyond the share of open transactions. */
    private long excessReadBytes;

    private long validatedTimestamp;
    /** The changes of each statement at {@link #validatedTimestamp}, while the transaction is at a later one. */
    private @Nullable List<List<TableChanges>> validatedChanges;

    /** A query for which {@code memory} has no room retains only its reads. */
    StreamedQueries(MemoryContext memory) {
        this.memory = memory;
    }

    /** Adds a query that sees {@code statementCount} statements. Without {@code plan}, its reads must not change at all. */
    StreamedQuery add(int statementCount, @Nullable ExecutablePlan plan, StatementContext context) {
        if (!queries.isEmpty()) {
            limitReads(Objects.requireNonNullElse(lastAdded, queries.getLast()));
        }
        int index = queries.size();
        while (index > 0 && queries.get(index - 1).getStatementIndex() > statementCount) {
            index--;
        }
        long queryBytes = QUERY_OVERHEAD_BYTES + context.parameters().getEncoded().length;
        long heapBytes = queryBytes;
        if (plan != null && retainedBytes <= MAX_RETAINED_BYTES && !plans.contains(plan)) {
            int planBytes = plan.getEncoded().getLength();
            queryBytes += planBytes;
            planHeapBytes += plan.getHeapBytes();
            heapBytes += planBytes + (planHeapBytes > MAX_UNCOUNTED_PLAN_HEAP_BYTES ? plan.getHeapBytes() : 0);
        }
        retainedBytes += queryBytes;
        if (plan != null
                && retainedBytes <= MAX_RETAINED_BYTES
                && (planHeapBytes <= MAX_PLAN_HEAP_BYTES || plans.contains(plan))
                && memory.mayRetain(heapBytes)) {
            memory.addBytes(heapBytes);
            plans.add(plan);
            queries.add(index++, new StreamedQuery(statementCount, plan, removeDecodedParameters(context)));
        } else if (index == 0
                || queries.get(index - 1).hasPlan()
                || queries.get(index - 1).getStatementIndex() != statementCount) {
            queries.add(index++, new StreamedQuery(statementCount, null, StatementContext.EMPTY));
        }
        lastAdded = queries.get(index - 1);
        return lastAdded;
    }

    private static StatementContext removeDecodedParameters(StatementContext context) {
        return context.withParameters(Row.wrapEncoded(context.parameters().getEncoded()));
    }

    /** Adds a query without a plan that sees no statement, and that any change to {@code reads} invalidates. */
    void addLockedReads(ReadSet reads) {
        queries.addFirst(new StreamedQuery(0, null, StatementContext.EMPTY, reads));
    }

    /** Makes any change to the reads of {@code earlier} a conflict. They are shared, because open cursors still add to them. */
    void inheritReads(StreamedQueries earlier) {
        queries.addAll(
                0,
                earlier.queries.stream()
                        .filter(query -> !query.isAbandoned())
                        .map(query -> new StreamedQuery(0, null, StatementContext.EMPTY, query.getReads()))
                        .toList());
    }

    /** Counts the reads of {@code query}, and widens them if there is no room for more. */
    private void limitReads(StreamedQuery query) {
        long growthBytes = query.takeReadGrowthBytes();
        if (readBytes + growthBytes > MAX_READ_BYTES || (growthBytes > 0 && !tryAdmitReads(growthBytes))) {
            query.getReads().widenToTables();
            growthBytes += query.takeReadGrowthBytes();
        }
        readBytes += growthBytes;
        memory.addBytes(growthBytes);
    }

    private boolean tryAdmitReads(long byteCount) {
        if (memory.mayRetain(byteCount)) {
            return true;
        }
        if (excessReadBytes + byteCount > MAX_EXCESS_READ_BYTES || !memory.mayRetainBeyondShare(byteCount)) {
            return false;
        }
        excessReadBytes += byteCount;
        return true;
    }

    /** Returns whether a query sees the statement at {@code statementIndex}. */
    boolean hasQueryAfter(int statementIndex) {
        return !queries.isEmpty() && queries.getLast().getStatementIndex() > statementIndex;
    }

    ReadSet collectReads() {
        ReadSet reads = new ReadSet();
        queries.stream().filter(query -> !query.isAbandoned()).forEach(query -> reads.addAll(query.getReads()));
        return reads;
    }

    boolean isEmpty() {
        return queries.isEmpty();
    }

    /** Notes the state of {@code statements} at {@code timestamp}, which they are about to leave. */
    void beginCatchUp(List<LiveStatement> statements, long timestamp) {
        if (!queries.isEmpty() && validatedChanges == null) {
            validatedTimestamp = timestamp;
            validatedChanges = listChanges(statements);
        }
    }

    boolean isCatchingUp() {
        return validatedChanges != null;
    }

    /** Returns whether every result holds at {@code timestamp}, at which the statements that the queries see are evaluated. */
    boolean finishCatchUp(
            List<LiveStatement> statements,
            @Nullable PartialCatchUp partial,
            long timestamp,
            Catalog catalog,
            TransactionHost host) {
        List<List<TableChanges>> previousChanges = validatedChanges;
        validatedChanges = null;
        if (previousChanges == null) {
            return true;
        }
        // With many queries, one read of the merged changes usually replaces one for each.
        if (queries.size() > 1
                && queries.stream().noneMatch(StreamedQuery::hasDataflow)
                && (partial == null
                        ? previousChanges.equals(listChanges(statements))
                        : !partial.hasCorrectionsAfter(validatedTimestamp))
                && !collectReads().hasChanges(host.getSource(), validatedTimestamp, timestamp)) {
            return true;
        }
        try (ChangeSubscriptions subscriptions = new ChangeSubscriptions(host)) {
            for (int index = 0; queries.size() > 1 && index < queries.size(); index++) {
                for (ReadSpec spec : queries.get(index).listUnchangedReads()) {
                    subscriptions.subscribe(index, spec);
                }
            }
            DataSource committed = subscriptions.fetchChanges(host.getSource(), validatedTimestamp, timestamp);
            return advanceQueries(statements, previousChanges, partial, committed, timestamp, catalog, host);
        }
    }

    private boolean advanceQueries(
            List<LiveStatement> statements,
            List<List<TableChanges>> previousChanges,
            @Nullable PartialCatchUp partial,
            DataSource tables,
            long timestamp,
            Catalog catalog,
            TransactionHost host) {
        if (partial != null) {
            try (PartialPass pass = partial.startPass(validatedTimestamp, timestamp)) {
                return queries.stream().allMatch(query -> {
                    pass.applyUpTo(query.getStatementIndex());
                    DataSource source = pass.createSource(new ValidatedSource(tables, catalog, query.getReads()));
                    return query.isAbandoned()
                            || query.advanceTimestamp(source, catalog, validatedTimestamp, timestamp, host);
                });
            }
        }
        Overlay previous = new Overlay(memory);
        Overlay current = new Overlay(memory);
        int index = 0;
        for (StreamedQuery query : queries) {
            for (; index < query.getStatementIndex(); index++) {
                LiveStatement statement = statements.get(index);
                previous.applyStatement(index, statement, previousChanges.get(index));
                current.applyStatement(index, statement, statement.getVisibleChanges());
            }
            DataSource committed = new ValidatedSource(tables, catalog, query.getReads());
            DataSource source = new OverlaySource(committed, catalog, timestamp, current, previous);
            if (!query.isAbandoned() && !query.advanceTimestamp(source, catalog, validatedTimestamp, timestamp, host)) {
                return false;
            }
        }
        previous.releaseMemory();
        current.releaseMemory();
        return true;
    }

    void close() {
        queries.forEach(StreamedQuery::close);
    }

    private List<List<TableChanges>> listChanges(List<LiveStatement> statements) {
        return statements.subList(0, queries.getLast().getStatementIndex()).stream()
                .map(LiveStatement::getVisibleChanges)
                .toList();
    }
}
