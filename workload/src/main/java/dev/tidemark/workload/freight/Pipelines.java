package dev.tidemark.workload.freight;

import dev.tidemark.workload.client.ErrorClass;
import dev.tidemark.workload.client.RetryingClient;
import dev.tidemark.workload.client.Sql;
import dev.tidemark.workload.client.WriteResult;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.IntSupplier;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;

/** Pipelines of one kind on Zipf-distributed shipments. */
final class Pipelines implements RequestSource {
    private static final String INSERT_ORDER = "INSERT INTO dispatch_orders VALUES (?, ?, ?)";

    private final FreightState state;
    private final RandomGenerator random;
    private final RequestKind kind;
    private final IntSupplier keys;

    Pipelines(FreightState state, RandomGenerator random, RequestKind kind) {
        this.state = state;
        this.random = random;
        this.kind = kind;
        this.keys = state.trucks().createKeys(random);
    }

    @Override
    public Request createRequest() {
        Pipeline pipeline = Pipeline.drawPipeline(kind, random);
        // Ascending keys keep concurrent batches from deadlocking on a server that locks rows.
        int[] shipmentIds =
                IntStream.generate(keys).limit(pipeline.length()).sorted().toArray();
        return new Request(kind, client -> sendPipeline(client, pipeline, shipmentIds));
    }

    private void sendPipeline(RetryingClient client, Pipeline pipeline, int[] shipmentIds) throws SQLException {
        long[] orderIds = state.tables().orderIds.allocateIds(pipeline.length());
        boolean duplicateKey = random.nextBoolean();
        List<Sql> statements = new ArrayList<>();
        for (int index = 0; index < pipeline.length(); index++) {
            long shipmentId = shipmentIds[index];
            if (index == pipeline.failureIndex()) {
                statements.add(
                        duplicateKey
                                ? Sql.of(INSERT_ORDER, Pipeline.EXISTING_ORDER_ID, shipmentId, 1)
                                : Sql.of(INSERT_ORDER, orderIds[index], shipmentId, null));
            } else if (pipeline.isBlind(index)) {
                statements.add(Sql.of(INSERT_ORDER, orderIds[index], shipmentId, Dataset.drawDepotId(random)));
            } else {
                statements.add(Sql.of(Corrections.SET_DOCK, Dataset.drawDock(random), shipmentId));
                state.versions().beginWrite(shipmentIds[index]);
            }
        }
        int committedCount = sendStatements(client, pipeline, statements, duplicateKey ? "23505" : "23502");
        for (int index = 0; index < pipeline.length(); index++) {
            if (!pipeline.isBlind(index)) {
                state.versions().endWrite(index < committedCount, shipmentIds[index]);
            } else if (index < committedCount) {
                state.tables().recordCommittedOrder(orderIds[index]);
            }
        }
    }

    /** Returns how many leading statements must have committed, given the response. */
    private int sendStatements(RetryingClient client, Pipeline pipeline, List<Sql> statements, String failureSqlState)
            throws SQLException {
        int[] ends = pipeline.getTransactionEnds();
        List<Sql> transactions = new ArrayList<>();
        List<Boolean> commitsWithNext = new ArrayList<>();
        int start = 0;
        for (int end : ends) {
            transactions.add(Sql.joinStatements(statements.subList(start, end)));
            commitsWithNext.add(pipeline.isBlind(start));
            start = end;
        }
        WriteResult result = client.writeTransactions(transactions, commitsWithNext);
        SQLException error = result.error();
        if (error != null && ErrorClass.classifyError(error) != ErrorClass.PERMANENT) {
            return result.committedCount() == 0 ? 0 : ends[result.committedCount() - 1];
        }
        String expectedSqlState = pipeline.failureIndex() < 0 ? null : failureSqlState;
        if (!Objects.equals(expectedSqlState, error == null ? null : error.getSQLState())) {
            state.violations()
                    .report(
                            "pipeline_error",
                            "%s: expected SQLSTATE %s, but got %s",
                            pipeline,
                            expectedSqlState,
                            error == null ? "no error" : ErrorClass.describeError(error));
        }
        return pipeline.getExpectedCommitCount();
    }
}
