package dev.tidemark.workload.benchmark;

import dev.tidemark.workload.client.ClientResult;
import dev.tidemark.workload.client.Database;
import dev.tidemark.workload.client.RetryingClient;
import dev.tidemark.workload.client.Sql;
import dev.tidemark.workload.load.ArrivalSchedule;
import dev.tidemark.workload.load.ClientPool;
import dev.tidemark.workload.load.LatencySummary;
import dev.tidemark.workload.load.TimedRun;
import dev.tidemark.workload.load.Violations;
import java.sql.SQLException;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.LongAdder;
import org.HdrHistogram.ConcurrentHistogram;
import org.HdrHistogram.Histogram;

/** Runs a trial with one thread and one JDBC connection per session. */
record JdbcDriver(Database database, Trial trial, Violations violations) {
    Trial.Measurement measureTrial() throws SQLException {
        Histogram latencies = new ConcurrentHistogram(2);
        LongAdder requestCount = new LongAdder();
        SplittableRandom seeds = new SplittableRandom(trial.seed());
        try (ClientPool pool = new ClientPool(database, Database.BULK_TIMEOUT)) {
            boolean isConsumer = trial.benchmark().effect == Microbenchmark.Effect.CONSUME;
            List<RetryingClient> clients = pool.openClients(
                    trial.sessionCount(), isConsumer || trial.benchmark() == Microbenchmark.ATOMIC_BATCH);
            TimedRun run = new TimedRun(trial.warmup(), trial.duration());
            for (int index = 0; index < clients.size(); index++) {
                RetryingClient client = clients.get(index);
                SplittableRandom random = seeds.split();
                RequestGenerator generator = new RequestGenerator(trial, index, random);
                OffsetConsumer consumer = new OffsetConsumer(trial, index, violations);
                run.startSession(ArrivalSchedule.CLOSED_LOOP, random, latencies, () -> {
                    if (isConsumer) {
                        return () -> {
                            consumer.commitBatch(client);
                            requestCount.increment();
                        };
                    }
                    Sql request = generator.createRequest();
                    return () -> {
                        sendRequest(client, request, generator.getLastValue());
                        requestCount.increment();
                    };
                });
            }
            run.awaitSessions();
        }
        return new Trial.Measurement(
                requestCount.sum(),
                LatencySummary.summarize(latencies, trial.duration().toMillis() / 1e3));
    }

    private void sendRequest(RetryingClient client, Sql request, long lastParameter) throws SQLException {
        List<ClientResult> results =
                client.sendWithoutRequestId(request, trial.benchmark() != Microbenchmark.SPLIT_PIPELINE);
        for (ClientResult result : results) {
            violations.checkEquals(
                    "row_count", trial.benchmark(), trial.benchmark().rowsPerStatement, result.rowCount());
            for (List<?> row : result.rows()) {
                if (!row.getLast().equals(MicroRunner.LABEL_PREFIX + lastParameter)) {
                    violations.report("label", "a read of counter %d returned %s", lastParameter, row);
                }
            }
        }
    }
}
