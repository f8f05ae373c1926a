package dev.tidemark.gateway.coordinator;

import dev.tidemark.core.SqlError;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * How one {@link CommitRound} ended, with indexes that start at its first statement. It may have committed only a prefix of
 * its statements without any error; the rest then need another round.
 */
record RoundResult(
        List<StatementResult> results,
        int committedStatementCount,
        List<Long> timestamps,
        @Nullable SqlError error,
        long errorTimestamp) {}
