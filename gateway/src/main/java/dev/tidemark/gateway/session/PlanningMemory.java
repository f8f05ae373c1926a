package dev.tidemark.gateway.session;

import dev.tidemark.gateway.admission.CapacityPool;
import dev.tidemark.gateway.admission.MemoryAccount;
import dev.tidemark.gateway.transaction.SessionResources;
import dev.tidemark.sql.parser.TextSize;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Admits the parsing and planning of long texts, which take hundreds of times their size. The factors were measured on a
 * multi-row INSERT. For the session's thread only.
 */
final class PlanningMemory {
    /** A shorter text is planned without admission: planning never blocks, so at most one runs per carrier thread. */
    private static final int MAX_SHORT_TEXT_LENGTH = 8 << 10;

    private static final int PEAK_BYTES_PER_TOKEN = 350;
    private static final int PEAK_BYTES_PER_CHARACTER = 8;
    private static final int PARSE_TREE_BYTES_PER_TOKEN = 32;
    private static final int PLAN_BYTES_PER_TOKEN = 96;
    private static final int CHARACTERS_PER_TOKEN = 8;

    /** The estimates for one text. {@code peakBlockCount} is 0 if it needs no admission. */
    record Estimate(int peakBlockCount, long parseTreeBytes, long planBytes) {}

    private PlanningMemory() {}

    static Estimate estimate(String text) {
        boolean isShort = text.length() <= MAX_SHORT_TEXT_LENGTH;
        TextSize size = isShort ? new TextSize(text.length() / CHARACTERS_PER_TOKEN, 0) : TextSize.measure(text);
        long peakBytes = (long) size.maxStatementTokenCount() * PEAK_BYTES_PER_TOKEN
                + (long) text.length() * PEAK_BYTES_PER_CHARACTER;
        return new Estimate(
                isShort ? 0 : Math.toIntExact(Math.ceilDiv(peakBytes, MemoryAccount.BLOCK_BYTES)),
                (long) size.tokenCount() * PARSE_TREE_BYTES_PER_TOKEN,
                (long) size.tokenCount() * PLAN_BYTES_PER_TOKEN + text.length());
    }

    /** Runs {@code work} on a text once the gateway has the memory for it. */
    static <T extends @Nullable Object> T runAdmitted(SessionResources resources, Estimate estimate, Supplier<T> work) {
        if (estimate.peakBlockCount() == 0) {
            return work.get();
        }
        CapacityPool pool = resources.admission().planningMemory();
        pool.acquire(estimate.peakBlockCount(), resources.activity().getCancellation());
        try {
            return work.get();
        } finally {
            pool.release(estimate.peakBlockCount());
        }
    }
}
