package dev.tidemark.gateway.monitor;

import dev.tidemark.gateway.statement.Progress;
import org.jspecify.annotations.Nullable;

/**
 * One session at one moment.
 *
 * @param statementText the running or last statement, cut to {@link #MAX_STATEMENT_LENGTH}
 * @param progress present while the coordinator runs the statement
 */
public record SessionReport(
        String sessionId,
        int nodeId,
        int processId,
        String userName,
        String applicationName,
        String clientAddress,
        long startMicros,
        SessionActivity.Phase phase,
        String statementText,
        long statementStartMicros,
        @Nullable Progress progress) {
    static final int MAX_STATEMENT_LENGTH = 1024;
}
