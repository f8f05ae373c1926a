package dev.tidemark.dataflow.operator;

import dev.tidemark.core.Row;
import dev.tidemark.core.SqlError;
import dev.tidemark.core.SqlException;
import dev.tidemark.core.SqlState;
import dev.tidemark.core.Update;
import dev.tidemark.core.memory.MemoryContext;
import dev.tidemark.dataflow.DataflowLimits;
import dev.tidemark.dataflow.Environment;
import dev.tidemark.dataflow.sort.ExternalSort;
import dev.tidemark.dataflow.sort.SpillStore;
import dev.tidemark.dataflow.source.Cursors;
import dev.tidemark.dataflow.source.DataSource;
import dev.tidemark.dataflow.source.LargeRowCursor;
import dev.tidemark.dataflow.source.MappingCursor;
import dev.tidemark.dataflow.source.UpdateCursor;
import dev.tidemark.sql.expression.StatementContext;
import dev.tidemark.sql.plan.SortKey;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/**
 * What the operators of one dataflow, or of one part of it with a shorter life, share: the environment and a memory
 * account. Closing it releases all memory and temporary files that they hold. Used by one thread at a time.
 */
public final class Execution implements AutoCloseable {
    /** The root execution reports to its {@link MemoryContext} once it has changed by this much. */
    private static final long POOL_GRANULARITY_BYTES = 1 << 14;

    /** When memory is scarce, an operator spills once it holds the memory of a sort run divided by this. */
    private static final int SCARCE_MEMORY_DIVISOR = 4;

    private final Environment environment;
    private final StatementContext context;
    private final DataSource source;
    private final DataflowLimits limits;
    private final boolean live;
    private final @Nullable Execution parent;
    private long reservedBytes;
    private long pooledBytes;

    /** The open stores of this execution and of its descendants. */
    private @Nullable Set<SpillStore> stores;

    /** Children and siblings inherit it. */
    private @Nullable LookupTrackers trackers;

    private @Nullable MemoryContext concurrentMemory;

    public Execution(Environment environment, boolean live) {
        this(environment, environment.getSource(), environment.getLimits(), live, null);
    }

    private Execution(
            Environment environment,
            DataSource source,
            DataflowLimits limits,
            boolean live,
            @Nullable Execution parent) {
        this.limits = limits;
        this.source = source;
        this.environment = environment;
        this.context = environment.getContext();
        this.live = live;
        this.parent = parent;
        trackers = parent == null ? null : parent.trackers;
    }

    /** Returns an execution whose memory counts toward this one until it is closed. */
    Execution createChild(boolean childLive) {
        return createChild(childLive, source);
    }

    Execution createChild(boolean childLive, DataSource childSource) {
        return new Execution(environment, childSource, limits, childLive, this);
    }

    /** Returns an execution that does not advance, for one of {@code threadCount} other threads. Any thread may call it. */
    Execution createSibling(DataSource siblingSource, int threadCount) {
        Execution sibling = new Execution(environment, siblingSource, limits.divideAmong(threadCount), false, null);
        sibling.trackers = trackers;
        return sibling;
    }

    /** Returns a child that does not advance, and whose joins report their keys to {@code childTrackers}. */
    Execution createTrackedChild(DataSource childSource, LookupTrackers childTrackers) {
        Execution child = createChild(false, childSource);
        child.trackers = childTrackers;
        return child;
    }

    LookupTrackers.@Nullable CountingTracker findTracker(JoinInput input) {
        return trackers == null ? null : trackers.findTracker(input);
    }

    /** Returns a context that any thread may use, and that is closed with the root execution. */
    MemoryContext getConcurrentMemory() {
        Execution root = getRoot();
        if (root.concurrentMemory == null) {
            root.concurrentMemory = limits.memory().createChild();
        }
        return root.concurrentMemory;
    }

    DataSource getSource() {
        return source;
    }

    /** Performs a look-up: loads {@code keys} from a new operator, which keeps no state after the cursor is closed. */
    UpdateCursor evaluateOnce(Node node, @Nullable List<Row> keys, long timestamp) {
        Execution lookup = createChild(false);
        return Cursors.withCloseAction(node.start(lookup).loadRows(keys, timestamp), lookup::close);
    }

    /** Drains {@code updates} within the memory limits, and returns their net effect with retractions first. */
    List<Update> consolidateUpdates(UpdateCursor updates) {
        List<Update> buffered = new ArrayList<>();
        try (Execution buffer = createChild(false)) {
            updates.drain(update -> {
                buffer.reserveBytes(estimateBytes(update.row()));
                buffered.add(update);
            });
            return Cursors.consolidate(buffered);
        }
    }

    /** As {@link Cursors#tryCollect}, and counts the updates while it collects them. */
    @Nullable
    List<Update> tryCollect(UpdateCursor cursor, long maxCount) {
        try (MemoryContext memory = limits.memory().createChild()) {
            return Cursors.tryCollect(cursor, maxCount, memory);
        }
    }

    Environment getEnvironment() {
        return environment;
    }

    StatementContext getContext() {
        return context;
    }

    DataflowLimits getLimits() {
        return limits;
    }

    /** Returns whether operators must keep the state that {@link Operator#advance} needs. */
    public boolean isLive() {
        return live;
    }

    /** Returns whether all reads are of committed data, and their results are never retracted. */
    boolean readsCommittedSnapshot() {
        return !live && source.servesCommittedHistory();
    }

    /** Returns {@code input} for a consumer that encodes its rows. See {@link LargeRowCursor}. */
    UpdateCursor admitLargeRows(UpdateCursor input) {
        return new LargeRowCursor(input, limits.memory());
    }

    /** Like {@link Cursors#mapUpdates}, with the cancellation and the memory of this execution. */
    UpdateCursor mapUpdates(UpdateCursor input, BiConsumer<Update, List<Update>> mapper) {
        return new MappingCursor(input, environment.getCancellation(), limits.memory(), mapper);
    }

    /** Returns whether the operator that has this execution as its memory account should move its state to disk. */
    boolean shouldSpill() {
        return reservedBytes > limits.sortRunBytes() / SCARCE_MEMORY_DIVISOR
                && (getBytesUntilSpill() < 0 || limits.memory().isUnderPressure());
    }

    long getReservedBytes() {
        return reservedBytes;
    }

    /** Returns how much more the operator may hold unless memory is scarce. */
    long getBytesUntilSpill() {
        return Math.min(
                limits.getOperatorBytes() - reservedBytes, limits.maxStatementBytes() / 2 - getRoot().reservedBytes);
    }

    /** Returns how much more the dataflow may hold before it fails with 53200. */
    long getAvailableBytes() {
        return limits.maxStatementBytes() - getRoot().reservedBytes;
    }

    /** Returns whether an operator of {@code byteCount} bytes should spill because memory is scarce. Any thread may call it. */
    boolean isUnderPressureAt(long byteCount) {
        return byteCount > limits.sortRunBytes() / SCARCE_MEMORY_DIVISOR
                && limits.memory().isUnderPressure();
    }

    private Execution getRoot() {
        return parent == null ? this : parent.getRoot();
    }

    /** Returns an empty store, which is closed with this execution or with any of its ancestors. */
    SpillStore createStore() {
        SpillStore store = new SpillStore(limits, environment.getCancellation());
        for (Execution owner = this; owner != null; owner = owner.parent) {
            owner.stores = owner.stores == null ? new HashSet<>() : owner.stores;
            owner.stores.add(store);
        }
        return store;
    }

    /** Returns a sort by the ascending key of {@code columns}, which is closed with this execution. */
    ExternalSort createSort(List<Integer> columns) {
        return new ExternalSort(SortKey.appendColumns(List.of(), columns), createStore());
    }

    /** Returns {@code updates} in the ascending order of the key of {@code columns}. */
    UpdateCursor sortUpdates(UpdateCursor updates, List<Integer> columns) {
        Execution sort = createChild(false);
        return Cursors.withCloseAction(sort.createSort(columns).sort(updates), sort::close);
    }

    /** Accounts for {@code byteCount} more bytes, or fewer if it is negative, and waits or throws as {@link MemoryContext#reserveBytes} does. */
    void reserveBytes(long byteCount) {
        reservedBytes += byteCount;
        if (parent != null) {
            parent.reserveBytes(byteCount);
        } else if (Math.abs(reservedBytes - pooledBytes) >= POOL_GRANULARITY_BYTES) {
            synchronizeWithPool();
        }
    }

    private void synchronizeWithPool() {
        long changeBytes = reservedBytes - pooledBytes;
        if (changeBytes > 0 && reservedBytes > limits.maxStatementBytes()) {
            throw SqlException.createAbort(SqlError.of(SqlState.OUT_OF_MEMORY, "out of memory")
                    .withDetail("The statement needs more than " + (limits.maxStatementBytes() >> 20) + " MiB.")
                    .withHint("Select fewer rows."));
        }
        pooledBytes = reservedBytes;
        limits.memory().reserveBytes(changeBytes);
    }

    /** Returns the approximate heap size of a decoded row and its entry in a collection. */
    static long estimateBytes(Row row) {
        return 160 + 4L * row.getEncoded().length;
    }

    @Override
    public void close() {
        if (parent != null) {
            parent.releaseQuietly(reservedBytes);
        } else if (pooledBytes != 0) {
            limits.memory().addBytes(-pooledBytes);
        }
        reservedBytes = 0;
        pooledBytes = 0;
        if (concurrentMemory != null) {
            concurrentMemory.close();
        }
        if (stores != null) {
            for (Execution owner = parent; owner != null; owner = owner.parent) {
                if (owner.stores != null) {
                    owner.stores.removeAll(stores);
                }
            }
            stores.forEach(SpillStore::close);
            stores = null;
        }
    }

    /** Leaves the pool to the next reservation, so that closing never throws. */
    private void releaseQuietly(long byteCount) {
        reservedBytes -= byteCount;
        if (parent != null) {
            parent.releaseQuietly(byteCount);
        }
    }
}
