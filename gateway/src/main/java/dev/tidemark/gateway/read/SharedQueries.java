package dev.tidemark.gateway.read;

import dev.tidemark.commit.change.ExecutablePlan;
import dev.tidemark.core.Cancellation;
import dev.tidemark.core.Row;
import dev.tidemark.core.Update;
import dev.tidemark.dataflow.source.Cursors;
import dev.tidemark.dataflow.source.UpdateCursor;
import dev.tidemark.gateway.cluster.Platform;
import it.unimi.dsi.fastutil.HashCommon;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicReferenceArray;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Evaluates equal queries by key at one timestamp once. The queries that a gateway starts at about the same time share their
 * snapshot, so the work for a busy key follows the number of snapshots and not the number of sessions. Any thread may use it.
 */
public final class SharedQueries {
    private static final int SLOT_COUNT = 1024;

    /** Bounds the parameters and the result of a query each. */
    private static final int MAX_BYTES = 2048;

    /** The latest query of each hash. A collision only costs an evaluation. */
    private final AtomicReferenceArray<@Nullable Query> slots = new AtomicReferenceArray<>(SLOT_COUNT);

    private final Platform platform;

    /** {@code result} is empty if the query failed or returned too much, and each reader must evaluate it. */
    private record Query(
            ExecutablePlan plan, Row parameters, long timestamp, CompletableFuture<Optional<List<Update>>> result) {
        boolean isSameAs(Query other) {
            return timestamp == other.timestamp && plan.equals(other.plan) && parameters.equals(other.parameters);
        }
    }

    SharedQueries(Platform platform) {
        this.platform = platform;
    }

    /** Returns the rows of {@code opener}, which evaluates {@code plan} with {@code parameters} on the committed rows at {@code timestamp}. */
    public UpdateCursor openQuery(
            ExecutablePlan plan,
            Row parameters,
            long timestamp,
            Cancellation cancellation,
            Supplier<UpdateCursor> opener) {
        if (plan.isPointAccess()
                || !plan.readsFewRows()
                || !plan.isDeterministic()
                || parameters.getEncoded().length > MAX_BYTES) {
            return opener.get();
        }
        Query query = new Query(plan, parameters, timestamp, new CompletableFuture<>());
        int slot = HashCommon.mix(31 * plan.hashCode() + parameters.hashCode()) & (SLOT_COUNT - 1);
        Query latest = slots.accumulateAndGet(
                slot,
                query,
                (known, _) ->
                        known != null && (known.isSameAs(query) || known.timestamp() > timestamp) ? known : query);
        if (latest == null || !latest.isSameAs(query)) {
            return opener.get();
        }
        if (latest.equals(query)) {
            return evaluateQuery(opener, query.result());
        }
        if (!latest.result().isDone()) {
            platform.awaitCompletion(latest.result(), cancellation);
        }
        return latest.result().resultNow().map(UpdateCursor::of).orElseGet(opener);
    }

    /** Releases the plans and results of the queries before {@code timestamp}. */
    void discardQueries(long timestamp) {
        for (int slot = 0; slot < SLOT_COUNT; slot++) {
            slots.updateAndGet(slot, query -> query == null || query.timestamp() < timestamp ? null : query);
        }
    }

    private static UpdateCursor evaluateQuery(
            Supplier<UpdateCursor> opener, CompletableFuture<Optional<List<Update>>> result) {
        try {
            return Cursors.retainIfSmall(opener.get(), MAX_BYTES, rows -> {
                result.complete(Optional.of(rows));
                return rows;
            });
        } finally {
            result.complete(Optional.empty());
        }
    }
}
