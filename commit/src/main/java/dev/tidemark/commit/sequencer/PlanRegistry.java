package dev.tidemark.commit.sequencer;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import com.google.common.primitives.Ints;
import dev.tidemark.commit.change.ExecutablePlan;
import dev.tidemark.commit.change.PlanDigest;
import dev.tidemark.commit.change.RowPlan;
import dev.tidemark.commit.change.TooLargeException;
import dev.tidemark.commit.protocol.CommitRequest;
import dev.tidemark.core.Bytes;
import dev.tidemark.core.WorkBudget;
import dev.tidemark.sql.catalog.Catalog;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** The plans that gateways have sent, by digest. A plan is compiled when a fold first needs it. Thread-safe. */
final class PlanRegistry {
    private static final int MAX_PLAN_BYTES = 4 << 20;
    private static final int PLAN_BYTES_PER_STEP = 2;

    /** Compiled plans may take this many times {@link #MAX_PLAN_BYTES} of the heap. */
    private static final int COMPILED_BYTES_PER_WEIGHT = 4;

    private final Cache<PlanDigest, Entry> entries = Caffeine.newBuilder()
            .maximumWeight(MAX_PLAN_BYTES)
            .weigher((PlanDigest _, Entry entry) -> entry.getWeight())
            .executor(Runnable::run)
            .build();

    void registerAll(Map<PlanDigest, Bytes> plans) {
        plans.forEach((digest, encoded) -> entries.asMap().putIfAbsent(digest, new Entry(encoded, null)));
    }

    /** Returns the plan as a gateway sent it, or null if it is unknown. */
    @Nullable
    Bytes findEncoded(PlanDigest digest) {
        Entry entry = entries.getIfPresent(digest);
        return entry == null ? null : entry.encoded;
    }

    /** Returns a plan of {@code request}. Throws {@link TooLargeException} if it is unknown: the next attempt carries it. */
    ExecutablePlan getPlan(PlanDigest digest, CommitRequest request, Catalog catalog) {
        return getCompiled(digest, request, catalog).plan();
    }

    /** The same for a plan that has a {@code RowShape}. */
    RowPlan getRowPlan(PlanDigest digest, CommitRequest request, Catalog catalog) {
        return Objects.requireNonNull(getCompiled(digest, request, catalog).rowPlan());
    }

    private Compiled getCompiled(PlanDigest digest, CommitRequest request, Catalog catalog) {
        Entry entry = getEntry(digest, request);
        if (entry.compiled() instanceof Compiled compiled && compiled.catalogVersion() == catalog.version()) {
            return compiled;
        }
        WorkBudget.chargeActive(entry.encoded().getLength() / PLAN_BYTES_PER_STEP);
        ExecutablePlan plan = ExecutablePlan.decode(entry.encoded(), catalog);
        Compiled compiled =
                new Compiled(catalog.version(), plan, plan.getRowShape() == null ? null : new RowPlan(plan));
        entries.asMap().computeIfPresent(digest, (_, _) -> new Entry(entry.encoded(), compiled));
        return compiled;
    }

    private Entry getEntry(PlanDigest digest, CommitRequest request) {
        Entry entry = entries.getIfPresent(digest);
        if (entry != null) {
            return entry;
        }
        // The cache may have declined a plan that the request carries.
        Bytes encoded = request.plans().get(digest);
        if (encoded == null) {
            throw new TooLargeException();
        }
        return new Entry(encoded, null);
    }

    private record Compiled(
            long catalogVersion,
            ExecutablePlan plan,
            @Nullable RowPlan rowPlan) {}

    private record Entry(Bytes encoded, @Nullable Compiled compiled) {
        int getWeight() {
            long compiledBytes = compiled == null
                    ? 0
                    : compiled.plan().getHeapBytes() + compiled.plan().getDefinitionBytes();
            return Ints.saturatedCast(Math.max(encoded.getLength(), compiledBytes / COMPILED_BYTES_PER_WEIGHT));
        }
    }
}
