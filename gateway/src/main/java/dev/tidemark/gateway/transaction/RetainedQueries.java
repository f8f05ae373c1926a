package dev.tidemark.gateway.transaction;

import com.google.common.base.Equivalence;
import com.google.common.collect.MapMaker;
import dev.tidemark.commit.change.ExecutablePlan;
import dev.tidemark.core.memory.MemoryContext;
import dev.tidemark.gateway.statement.Statement;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Counts the texts and parse trees that a transaction keeps, so that it can plan its queries again after DDL. For one thread. */
final class RetainedQueries {
    /** The first queries probably share their parse trees with the plan cache. */
    private static final long MAX_UNCOUNTED_BYTES = 256 << 10;

    private static final long MAX_COUNTED_BYTES = 64 << 20;

    private final MemoryContext memory;
    private long uncountedBytes;
    private long countedBytes;

    /** The text that was counted with each plan. Weak keys are compared by identity. */
    private @Nullable Map<ExecutablePlan, String> countedTexts;

    RetainedQueries(MemoryContext memory) {
        this.memory = memory;
    }

    /**
     * Counts {@code query}, or returns false if there is no room for it.
     *
     * @param keepsEachText whether the caller keeps every execution of {@code plan}, and not only the first
     */
    boolean tryRetainQuery(Statement query, ExecutablePlan plan, boolean keepsEachText) {
        long byteCount = query.digest().getRetainedBytes();
        if (uncountedBytes + byteCount <= MAX_UNCOUNTED_BYTES) {
            uncountedBytes += byteCount;
            return true;
        }
        if (countedTexts == null) {
            countedTexts = new MapMaker().weakKeys().concurrencyLevel(1).makeMap();
        }
        String text = query.digest().getText();
        if (countedTexts.get(plan) instanceof String counted) {
            if (!keepsEachText || Equivalence.identity().equivalent(counted, text)) {
                return true;
            }
            // Texts that differ in their literals share one parse tree.
            byteCount = text.length();
        }
        if (countedBytes + byteCount > MAX_COUNTED_BYTES || !memory.mayRetain(byteCount)) {
            return false;
        }
        countedBytes += byteCount;
        memory.addBytes(byteCount);
        countedTexts.putIfAbsent(plan, text);
        return true;
    }
}
