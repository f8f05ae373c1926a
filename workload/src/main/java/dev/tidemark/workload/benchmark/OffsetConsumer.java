package dev.tidemark.workload.benchmark;

import dev.tidemark.workload.client.ClientSession;
import dev.tidemark.workload.client.RetryingClient;
import dev.tidemark.workload.client.Sql;
import dev.tidemark.workload.load.Violations;
import java.nio.charset.StandardCharsets;
import java.sql.Connection;
import java.sql.SQLException;

/** A session that commits each COPY together with its offset, like the consumer of one partition of a topic. Confined to one thread. */
final class OffsetConsumer {
    private final Trial trial;
    private final int consumerIndex;
    private final Violations violations;
    private long offset;

    OffsetConsumer(Trial trial, int consumerIndex, Violations violations) {
        this.trial = trial;
        this.consumerIndex = consumerIndex;
        this.violations = violations;
    }

    void commitBatch(RetryingClient client) throws SQLException {
        long endOffset = offset + trial.benchmark().rowsPerStatement;
        StringBuilder rows = new StringBuilder();
        for (long index = offset; index < endOffset; index++) {
            rows.append(index * trial.sessionCount() + consumerIndex)
                    .append('\t')
                    .append(index % Parameter.DEPOT_COUNT + 1)
                    .append("\tscanned\n");
        }
        byte[] data = rows.toString().getBytes(StandardCharsets.UTF_8);
        long updatedCount = client.callWithRetries(session -> runTransaction(session, data, endOffset));
        violations.checkEquals("row_count", trial.benchmark(), 1, updatedCount);
        offset = endOffset;
    }

    private long runTransaction(ClientSession session, byte[] data, long endOffset) throws SQLException {
        Connection connection = session.connectToAnyHost();
        connection.setAutoCommit(false);
        try {
            session.copyIn("micro_events", data);
            long updatedCount = session.execute(Sql.of(
                            trial.benchmark().getStatementText(trial.counterTable()), endOffset, consumerIndex, offset))
                    .getLast()
                    .rowCount();
            connection.commit();
            return updatedCount;
        } finally {
            if (!connection.isClosed()) {
                connection.rollback();
            }
        }
    }
}
