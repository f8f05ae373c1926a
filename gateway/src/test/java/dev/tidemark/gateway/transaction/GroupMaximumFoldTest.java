package dev.tidemark.gateway.transaction;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.commit.change.RequestLimits;
import dev.tidemark.gateway.statement.CommitReport;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** The fold of a write that reads the extremes of one group does not examine the changes of other groups, in simulated time. */
class GroupMaximumFoldTest {
    private static final int GROUP_COUNT = 5;
    private static final int BATCH_SIZE = 500;

    /** One scan budget covers these changes for both extremes, but not twice as many. */
    private static final int BATCHES_PER_COMMIT = 20;

    private int lastId;

    /** An open block stands for a request that waits at the sequencer. */
    @Test
    void oldWriteIsFoldedAfterManyInsertsIntoOtherGroups() {
        SimulatedPlatform platform = new SimulatedPlatform(1);
        SimulatedCluster cluster = new SimulatedCluster(platform, 64 << 20);
        List<SimulatedClient> sessions = IntStream.rangeClosed(0, GROUP_COUNT)
                .mapToObj(index -> new SimulatedClient(
                        "session" + index, platform, cluster, RequestLimits.DEFAULT, new SimulatedHistory()))
                .toList();
        SimulatedClient writer = sessions.getLast();
        List<Integer> attemptCounts = new ArrayList<>();
        platform.runInBackground(() -> {
            writer.executeDdl("CREATE TABLE invoices (id int PRIMARY KEY, account_id int NOT NULL)");
            writer.executeDdl("CREATE INDEX ON invoices (account_id, id)");
            writer.executeDdl("CREATE TABLE settlements (account_id int PRIMARY KEY, invoice_id int, first_id int)");
            IntStream.range(0, GROUP_COUNT).forEach(account -> insertInvoices(writer, account, 10));
            sessions.forEach(SimulatedClient::connect);
            List<Transaction> transactions = IntStream.range(0, GROUP_COUNT)
                    .mapToObj(account -> sessions.get(account)
                            .runInteractively(
                                    "INSERT INTO settlements SELECT %1$d, max(id), min(id) FROM invoices WHERE account_id = %1$d"
                                            .formatted(account)))
                    .toList();
            for (int account = 0; account < GROUP_COUNT; account++) {
                for (int batch = 0; batch < BATCHES_PER_COMMIT; batch++) {
                    insertInvoices(writer, GROUP_COUNT, BATCH_SIZE);
                }
                insertInvoices(writer, account, 1);

                CommitReport report = sessions.get(account).commitInteractively(transactions.get(account));

                attemptCounts.add(report.statistics().attemptCount());
                String sql =
                        "DELETE FROM settlements WHERE account_id = %d AND invoice_id = %d".formatted(account, lastId);
                assertThat(writer.executeWrite(sql).results().getFirst().rowCount())
                        .as(sql)
                        .isOne();
            }
        });
        platform.runUntilIdle(TimeUnit.MINUTES.toNanos(1));
        assertThat(attemptCounts).hasSize(GROUP_COUNT).containsOnly(1);
    }

    private void insertInvoices(SimulatedClient writer, int account, int rowCount) {
        writer.executeWrite("INSERT INTO invoices SELECT n, %d FROM generate_series(%d, %d) AS n"
                .formatted(account, lastId + 1, lastId + rowCount));
        lastId += rowCount;
    }
}
