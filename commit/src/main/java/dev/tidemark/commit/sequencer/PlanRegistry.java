package dev.tidemark.commit.sequencer;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import com.google.common.primitives.Ints;
import dev.tidemark.commit.change.ExecutablePlan;
import dev.tidemark.commit.change.InPlacePlan;
import dev.tidemark.commit.change.PlanDigest;
import dev.tidemark.commit.change.TooLargeException;
import dev.tidemark.commit.protocol.CommitRequest;
import dev.tidemark.core.Bytes;
import dev.tidemark.core.WorkBudget;
import dev.tidemark.sql.catalog.Catalog;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The plans that gateways have sent, by digest. A plan is compiled when a fold first needs it. */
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
        plans.forEach((digest, encoded) -> entries.asMap().putIfAbsent(digest, new Entry(encoded)));
    }

    /** Returns the plan as a gateway sent it, or null if it is unknown. Any thread may call this method. */
    @Nullable
    Bytes findEncoded(PlanDigest digest) {
        Entry entry = entries.getIfPresent(digest);
        return entry == null ? null : entry.encoded;
    }

    /** Returns a plan of {@code request}. Throws {@link TooLargeException} if it is unknown: the next attempt carries it. */
    ExecutablePlan getPlan(PlanDigest digest, CommitRequest request, Catalog catalog) {
        return getCompiledEntry(digest, request, catalog).getPlan(catalog);
    }

    /** The same for a plan whose strategy is {@code InPlace}. */
    InPlacePlan getInPlacePlan(PlanDigest digest, CommitRequest request, Catalog catalog) {
        return getCompiledEntry(digest, request, catalog).getInPlacePlan(catalog);
    }

    private Entry getCompiledEntry(PlanDigest digest, CommitRequest request, Catalog catalog) {
        Entry entry = getEntry(digest, request);
        if (entry.plan == null) {
            entry.getPlan(catalog);
            // The cache weighs an entry only when it is written.
            entries.asMap().replace(digest, entry, entry);
        }
        return entry;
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
        return new Entry(encoded);
    }

    private static final class Entry {
        private final Bytes encoded;
        private long catalogVersion;
        private @Nullable ExecutablePlan plan;
        private @Nullable InPlacePlan inPlacePlan;

        Entry(Bytes encoded) {
            this.encoded = encoded;
        }

        int getWeight() {
            long compiledBytes = plan == null ? 0 : plan.getHeapBytes();
            return Ints.saturatedCast(Math.max(encoded.getLength(), compiledBytes / COMPILED_BYTES_PER_WEIGHT));
        }

        ExecutablePlan getPlan(Catalog catalog) {
            if (plan == null || catalogVersion != catalog.version()) {
                WorkBudget.chargeActive(encoded.getLength() / PLAN_BYTES_PER_STEP);
                plan = ExecutablePlan.decode(encoded, catalog);
                inPlacePlan = null;
                catalogVersion = catalog.version();
            }
            return plan;
        }

        InPlacePlan getInPlacePlan(Catalog catalog) {
            ExecutablePlan current = getPlan(catalog);
            if (inPlacePlan == null) {
                inPlacePlan = InPlacePlan.compile(current);
            }
            return inPlacePlan;
        }
    }
}
