package dev.tidemark.gateway.session;

import dev.tidemark.core.SqlException;
import dev.tidemark.core.SqlState;
import dev.tidemark.core.memory.MemoryContext;
import dev.tidemark.core.memory.MemoryPool;
import dev.tidemark.gateway.pipeline.SessionResources;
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

    /** The estimates for one text. {@code peakBytes} is 0 if it needs no admission. */
    record Estimate(long peakBytes, long parseTreeBytes, long planBytes) {}

    private PlanningMemory() {}

    static Estimate estimate(String text) {
        boolean isShort = text.length() <= MAX_SHORT_TEXT_LENGTH;
        TextSize size = isShort ? new TextSize(text.length() / CHARACTERS_PER_TOKEN, 0) : TextSize.measure(text);
        long peakBytes = (long) size.maxStatementTokenCount() * PEAK_BYTES_PER_TOKEN
                + (long) text.length() * PEAK_BYTES_PER_CHARACTER;
        return new Estimate(
                isShort ? 0 : peakBytes,
                (long) size.tokenCount() * PARSE_TREE_BYTES_PER_TOKEN,
                (long) size.tokenCount() * PLAN_BYTES_PER_TOKEN + text.length());
    }

    /** Runs {@code work} on a text once the gateway has the memory for it. */
    static <T extends @Nullable Object> T runAdmitted(SessionResources resources, Estimate estimate, Supplier<T> work) {
        if (estimate.peakBytes() == 0) {
            return work.get();
        }
        MemoryPool pool = resources.admission().memory();
        long maxBytes = pool.getCapacityBytes() / 8 * 5;
        if (estimate.peakBytes() > maxBytes) {
            throw new SqlException(
                    SqlState.PROGRAM_LIMIT_EXCEEDED,
                    "planning the statement needs about %d bytes, but the gateway's limit is %d"
                            .formatted(estimate.peakBytes(), maxBytes));
        }
        try (MemoryContext memory = resources.work().getMemory().createChild()) {
            memory.acquireBytes(estimate.peakBytes());
            return work.get();
        }
    }
}
