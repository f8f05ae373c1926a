package dev.tidemark.gateway;

import static dev.tidemark.core.Conditions.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.util.concurrent.Uninterruptibles;
import dev.tidemark.core.memory.MemoryContext;
import dev.tidemark.core.memory.MemoryPool;
import dev.tidemark.gateway.admission.Admission;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongSupplier;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class BackPressureTest extends GatewayFixture {
    private static final long POOL_BYTES = 6 << 20;

    private final MemoryPool smallPool = new MemoryPool(POOL_BYTES);

    private Gateway startSmallGateway(long maxWaitMillis) {
        return startGateway(
                GatewayOptions.createLoopback(2, 0),
                Admission.create(1, smallPool, maxWaitMillis, new SimpleMeterRegistry()));
    }

    private WireClient connectTo(Gateway target) {
        return register(WireClient.connect(target.getPort()));
    }

    /** Waits until {@code progress} is positive and has stopped growing, and returns it. */
    private static long waitUntilStalled(LongSupplier progress) {
        long[] previous = {0};
        waitUntil(() -> {
            previous[0] = progress.getAsLong();
            Uninterruptibles.sleepUninterruptibly(Duration.ofMillis(200));
            return previous[0] > 0 && previous[0] == progress.getAsLong();
        });
        return previous[0];
    }

    @Test
    void refusesStatementWithRetryableErrorWhenFull() {
        Gateway small = startSmallGateway(20);
        WireClient blocked = connectTo(small)
                .addMessage('Q', formatUpdate(FakeCoordinator.BLOCKING_KEY))
                .send();
        waitUntil(() -> coordinator.blockedCount.get() == 1);
        WireClient refused = connectTo(small);
        assertThat(refused.runQuery(formatUpdate(1))).isEqualTo("E(53000) Z(I)");
        assertThat(refused.queryRow("SELECT count(*) FROM tidemark.statements WHERE phase = 'catching_up'"))
                .isNotEqualTo("0");
        coordinator.unblocked.complete(true);
        blocked.readUntilReady();
        assertThat(refused.runQuery(formatUpdate(2))).isEqualTo("C(UPDATE 1) Z(I)");
        assertThat(coordinator.commits).containsExactly("[999]", "[2]");
    }

    @Test
    void delaysStatementUntilCapacityIsFree() {
        Gateway small = startSmallGateway(20_000);
        connectTo(small)
                .addMessage('Q', formatUpdate(FakeCoordinator.BLOCKING_KEY))
                .send();
        waitUntil(() -> coordinator.blockedCount.get() == 1);
        WireClient delayed = connectTo(small).addMessage('Q', formatUpdate(1)).send();
        waitUntil(
                () -> client.queryRow("SELECT count(*) FROM tidemark.statements WHERE phase = 'waiting_for_admission'")
                        .equals("1"));
        coordinator.unblocked.complete(true);
        assertThat(delayed.readUntilReady()).isEqualTo("C(UPDATE 1) Z(I)");
    }

    @ParameterizedTest
    @ValueSource(strings = {"%s", "BEGIN; %s; COMMIT"})
    void delaysBulkWritesWhilePointStatementsAreSlow(String template) {
        Admission admission = Admission.createDefault(coordinator.resources.memory(), new SimpleMeterRegistry());
        Gateway paced = startGateway(GatewayOptions.createLoopback(2, 0), admission);
        WireClient writer = connectTo(paced);
        WireClient observer = connectTo(paced);
        String bulkWrite = template.formatted("INSERT INTO t /*" + "x".repeat(1 << 19) + "*/ VALUES (1, 0)");
        AtomicBoolean isStopped = new AtomicBoolean();
        CompletableFuture<Void> writes = CompletableFuture.runAsync(
                () -> {
                    while (!isStopped.get()) {
                        assertThat(writer.runQuery(bulkWrite)).contains("C(INSERT 0 1)");
                    }
                },
                Thread.ofPlatform()::start);
        try {
            waitUntil(() -> {
                long nowNanos = System.nanoTime();
                for (int count = 0; count < 100; count++) {
                    admission.bulkWrites().getLimit().recordPointStatement(nowNanos - 60_000_000_000L, nowNanos);
                }
                return observer.queryRow(
                                "SELECT count(*) FROM tidemark.statements WHERE phase = 'waiting_for_admission'")
                        .equals("1");
            });
        } finally {
            isStopped.set(true);
        }
        writes.join();
    }

    @Test
    void removesQueuedStatementsOfDisconnectedClientsUnlessTheyCanCommit() {
        Gateway small = startSmallGateway(600_000);
        connectTo(small)
                .addMessage('Q', formatUpdate(FakeCoordinator.BLOCKING_KEY))
                .send();
        waitUntil(() -> coordinator.blockedCount.get() == 1);
        List<WireClient> waiting = Stream.of(
                        "SELECT id FROM t WHERE id = 1",
                        "BEGIN;" + formatInsert(1),
                        "BEGIN;" + formatInsert(2),
                        formatInsert(3))
                .map(sql -> connectTo(small).addMessage('Q', sql).send())
                .toList();
        String countQuery = "SELECT count(*) FROM tidemark.statements WHERE phase = 'waiting_for_admission'";
        waitUntil(() -> client.queryRow(countQuery).equals("4"));
        waiting.get(2).addMessage('Q', "COMMIT").send();
        waiting.forEach(WireClient::close);
        try {
            waitUntil(() -> client.queryRow(countQuery).equals("2"));
        } finally {
            coordinator.unblocked.complete(true);
        }
        waitUntil(() -> coordinator.commits.size() == 3);
        assertThat(coordinator.commits).containsExactlyInAnyOrder("[999]", "[2]", "[3]");
    }

    @Test
    void timesOutStatementThatWaitsForAdmission() {
        Gateway small = startSmallGateway(600_000);
        WireClient blocked = connectTo(small)
                .addMessage('Q', formatUpdate(FakeCoordinator.BLOCKING_KEY))
                .send();
        waitUntil(() -> coordinator.blockedCount.get() == 1);
        WireClient waiting = connectTo(small);
        assertThat(waiting.runQuery("SET statement_timeout = 100;" + formatUpdate(1)))
                .isEqualTo("C(SET) E(57014) Z(I)");
        coordinator.unblocked.complete(true);
        blocked.readUntilReady();
        assertThat(waiting.runQuery(formatUpdate(2))).isEqualTo("C(UPDATE 1) Z(I)");
    }

    @Test
    void interruptsMessageThatWaitsForMemory() {
        Gateway small = startSmallGateway(600_000);
        WireClient waiting = connectTo(small);
        String largeQuery = "SELECT length('" + "x".repeat(200_000) + "')";
        try (MemoryContext _ = fillSmallPool()) {
            waiting.addMessage('Q', largeQuery).send();
            waitUntil(() -> client.queryRow(
                            "SELECT count(*) FROM tidemark.sessions WHERE node_id = 2 AND state = 'active'")
                    .equals("1"));
            waiting.sendCancelRequest(small.getPort(), 0);
            assertThat(waiting.readUntilReady()).isEqualTo("E(57014) Z(I)");

            WireClient timed = register(WireClient.connect(small.getPort(), "statement_timeout", "50"));
            assertThat(timed.runQuery(largeQuery)).isEqualTo("E(57014) Z(I)");
            assertThat(timed.addParse("", "").addParse("", largeQuery).sync()).endsWith("E(57014) Z(I)");

            waiting.addMessage('Q', largeQuery).send();
            waitUntil(() -> smallPool.getWaiterCount() == 1);
        }
        assertThat(waiting.readUntilReady()).isEqualTo("T D(200000) C(SELECT 1) Z(I)");
    }

    @Test
    void discardsRestOfFailedCopyWithoutMemory() {
        WireClient copying = connectTo(startSmallGateway(20));
        try (MemoryContext _ = fillSmallPool()) {
            assertThat(copying.runQuery("COPY missing FROM STDIN")).isEqualTo("E(42P01) Z(I)");
            copying.addCopyData("x".repeat(200_000)).addMessage('c');
            assertThat(copying.runPipeline(formatUpdate(1))).isEqualTo("C(UPDATE 1) Z(I)");
        }
    }

    private MemoryContext fillSmallPool() {
        MemoryContext context = smallPool.openNonBlockingContext();
        context.addBytes(POOL_BYTES);
        context.checkRetention();
        return context;
    }

    @Test
    void servesSessionsWhileComputationsOccupyEveryCarrier() throws InterruptedException {
        AtomicBoolean stopped = new AtomicBoolean();
        List<Thread> computations = Stream.generate(() -> Thread.startVirtualThread(() -> {
                    while (!stopped.get()) {
                        Thread.onSpinWait();
                    }
                }))
                .limit(Runtime.getRuntime().availableProcessors() + 2L)
                .toList();
        try {
            assertThat(connect().runQuery(formatUpdate(1))).isEqualTo("C(UPDATE 1) Z(I)");
        } finally {
            stopped.set(true);
        }
        for (Thread computation : computations) {
            computation.join();
        }
    }

    @Test
    void suspendsQueryOfClientThatStopsReadingWithoutBlockingOthers() {
        Gateway small = startSmallGateway(20);
        WireClient slow =
                connectTo(small).addMessage('Q', formatSelect(1_000_000_000)).send();
        assertThat(waitUntilStalled(coordinator.producedRowCount::get)).isLessThan(5_000_000);
        assertThat(connectTo(small).runQuery(formatUpdate(1))).isEqualTo("C(UPDATE 1) Z(I)");
        assertThat(connectTo(small).runQuery(formatSelect(1))).isEqualTo("T D(1) C(SELECT 1) Z(I)");
        assertThat(connectTo(small).runQuery(formatSelect(10_000))).isEqualTo("E(53000) Z(I)");
        slow.sendCancelRequest(small.getPort(), 0);
        waitUntil(() -> coordinator.openCount.get() == 0);
        assertThat(slow.readUntilReady()).endsWith("E(57014) Z(I)");
        assertThat(slow.runQuery(formatSelect(10_000))).endsWith("C(SELECT 10000) Z(I)");
    }

    @Test
    void endsSessionOfStalledClientWhosePermitAnotherQueryWaitsFor() {
        Gateway small = startSmallGateway(600_000);
        WireClient stalled =
                connectTo(small).addMessage('Q', formatSelect(1_000_000_000)).send();
        waitUntilStalled(coordinator.producedRowCount::get);

        assertThat(connectTo(small).runQuery(formatSelect(10_000))).endsWith("C(SELECT 10000) Z(I)");
        assertThat(stalled.readUntilReady() + stalled.readUntilReady()).endsWith("EOF");
    }

    @Test
    void stopsReadingFromClientWhoseStatementIsBlocked() {
        client.addMessage('Q', formatUpdate(FakeCoordinator.BLOCKING_KEY)).send();
        int messageCount = 2_000;
        byte[] ignoredMessage =
                client.addMessage('d', (Object) new byte[50_000]).takePendingBytes();
        AtomicLong sentCount = new AtomicLong();
        CompletableFuture<?> sender = CompletableFuture.runAsync(() -> {
            for (; sentCount.get() < messageCount; sentCount.incrementAndGet()) {
                client.addBytes(ignoredMessage).send();
            }
        });
        assertThat(waitUntilStalled(sentCount::get)).isLessThan(messageCount / 2);
        coordinator.unblocked.complete(true);
        sender.join();
        assertThat(client.readUntilReady()).isEqualTo("C(UPDATE 1) Z(I)");
    }

    @Test
    void refusesAtomicBatchAboveMemoryLimit() {
        WireClient large = connectTo(startSmallGateway(20));
        large.runQuery("SET tidemark.pipeline_mode = atomic");
        assertThat(large.runPipeline(Collections.nCopies(5_000, formatUpdate(1)).toArray(String[]::new)))
                .endsWith("E(54000) Z(I)");
        assertThat(coordinator.commits).isEmpty();
        assertThat(large.runPipeline(formatUpdate(1))).isEqualTo("C(UPDATE 1) Z(I)");
    }

    @Test
    void refusesStatementThatIsTooLargeToPlan() {
        WireClient large = connectTo(startSmallGateway(20));
        String manyTokens = formatInsert(1) + ",(1,1)".repeat(5_000);
        assertThat(large.runQuery(manyTokens)).isEqualTo("E(54000) Z(I)");
        assertThat(large.runPipeline(manyTokens)).isEqualTo("E(54000) Z(I)");
        assertThat(large.queryRow("SELECT length('" + manyTokens + "')"))
                .isEqualTo(String.valueOf(manyTokens.length()));
        assertThat(client.runQuery(manyTokens)).isEqualTo("C(INSERT 0 1) Z(I)");
    }

    @Test
    void boundsBufferedStatementsOfExplicitTransaction() {
        WireClient large = connectTo(startSmallGateway(20));
        large.runQuery("BEGIN");
        String[] inserts = Collections.nCopies(100, formatInsert(1)).toArray(String[]::new);
        assertThat(Stream.generate(() -> large.runPipeline(inserts)).limit(100))
                .anyMatch(transcript -> transcript.endsWith("E(54000) Z(E)"));
        assertThat(large.runQuery("ROLLBACK;" + formatInsert(2))).isEqualTo("C(ROLLBACK) C(INSERT 0 1) Z(I)");
    }

    @Test
    void parametersOfIdleTransactionsLeaveRoomForRunningStatements() {
        Gateway small = startSmallGateway(2_000);
        String transcript = "";
        while (!transcript.contains("E(")) {
            WireClient idle = connectTo(small);
            idle.addStatements("BEGIN").addParse("s", "INSERT INTO t VALUES (1, length($1::text))");
            for (int index = 0; index < 20 && !transcript.contains("E("); index++) {
                transcript = idle.addBind("", "s", "x".repeat(50_000))
                        .addExecute("", 0)
                        .sync();
            }
        }
        assertThat(transcript).endsWith("E(53000) Z(E)");
        assertThat(connectTo(small).queryRow("SELECT length('" + "x".repeat(50_000) + "')"))
                .isEqualTo("50000");
    }

    @Test
    void splitsLongPipelineIntoBoundedRounds() {
        client.addParse("s", "UPDATE t SET v = $1");
        for (int index = 0; index < 2_500; index++) {
            client.addBind("", "s", 1).addExecute("", 0);
        }
        assertThat(client.addStatements("SELEC").sync()).endsWith("C(UPDATE 1) E(42601) Z(I)");
        assertThat(client.getLastMessage())
                .contains("statements 1 to 2401 at timestamps 101 to 2501", "statement 2501 and all later ones");
        assertThat(coordinator.commits).hasSize(2_500);
        assertThat(coordinator.roundCount.get()).isGreaterThanOrEqualTo(3);
    }

    @Test
    void refusesSessionAboveLimit() {
        GatewayOptions defaults = GatewayOptions.createLoopback(2, 0);
        Gateway small = startGateway(
                new GatewayOptions(
                        2, defaults.listenAddress(), null, false, defaults.initialUser(), 1, defaults.clusterSecret()),
                Admission.createDefault(coordinator.resources.memory(), meters));
        WireClient first = connectTo(small);
        assertThat(openSocket(small).addStartup().readUntilReady()).isEqualTo("E(53300) EOF");
        first.close();
        waitUntil(() -> openSocket(small).addStartup().readUntilReady().endsWith("Z(I)"));
    }
}
