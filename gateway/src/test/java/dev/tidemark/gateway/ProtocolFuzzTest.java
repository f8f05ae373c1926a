package dev.tidemark.gateway;

import static dev.tidemark.core.Conditions.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Lists;
import java.util.List;
import java.util.Random;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Sends seeded sequences of valid and damaged messages. The fixture checks that none leaks or causes an internal error. */
class ProtocolFuzzTest extends GatewayFixture {
    private static final List<String> STATEMENTS = List.of(
            formatInsert(1),
            formatInsert(FAILING_KEY),
            formatUpdate(2),
            formatUpdate(FAILING_KEY),
            formatUpdate(3) + " RETURNING v",
            formatSelect(3),
            formatSelect(FAILING_KEY),
            "SELECT $1::int",
            "SELECT 1",
            "",
            "SELEC",
            "BEGIN",
            "COMMIT",
            "ROLLBACK",
            "COMMIT AND CHAIN",
            "SAVEPOINT a",
            "ROLLBACK TO a",
            "RELEASE a",
            "SET tidemark.pipeline_mode = atomic",
            "SET LOCAL tidemark.pipeline_mode = split",
            "SET tidemark.request_id = 'a'",
            "SHOW ALL",
            "COPY t FROM STDIN",
            "COPY t TO STDOUT",
            "PREPARE a AS SELECT 1",
            "EXECUTE a",
            "DEALLOCATE ALL",
            "CLOSE ALL",
            "DISCARD ALL",
            "EXPLAIN ANALYZE " + formatUpdate(4),
            "TRUNCATE t",
            "CREATE TABLE IF NOT EXISTS t (id int)",
            "SELECT * FROM t AS OF 5");

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void survivesRandomMessages(boolean damaged) {
        for (int seed = 0; seed < 1_000; seed++) {
            Random random = new Random(seed);
            try (WireClient session = WireClient.connect(gateway.getPort())) {
                for (int index = 0; index < 30; index++) {
                    addRandomMessage(session, random);
                }
                byte[] bytes = session.takePendingBytes();
                for (int index = 0; damaged && index < 3; index++) {
                    bytes[random.nextInt(bytes.length)] = (byte) random.nextInt(256);
                }
                session.addBytes(bytes);
                if (!damaged) {
                    assertThat(session.addMessage('X').readUntil('\0'))
                            .as("seed %s", seed)
                            .doesNotContain("XX000")
                            .endsWith("EOF");
                }
                session.send();
            }
        }
        waitUntil(() -> meters.get("tidemark.gateway.sessions").gauge().value() == 1);
        assertThat(client.queryRow("SELECT 1")).isEqualTo("1");
    }

    private static void addRandomMessage(WireClient session, Random random) {
        String name = random.nextBoolean() ? "" : "a";
        String sql = STATEMENTS.get(random.nextInt(STATEMENTS.size()));
        char target = random.nextBoolean() ? 'S' : 'P';
        switch (random.nextInt(20)) {
            case 0 -> session.addParse(name, sql);
            case 1 ->
                session.addParse("", sql)
                        .addBind(name, "")
                        .addMessage('D', 'P', name)
                        .addExecute(name, 1);
            case 2 -> session.addBind(name, random.nextBoolean() ? "" : "a");
            case 3 -> session.addExecute(name, random.nextInt(3));
            case 4 -> session.addMessage('D', target, name);
            case 5 -> session.addMessage('C', target, name);
            case 6 -> session.addMessage('H');
            case 7, 8 -> session.addMessage('Q', sql + ";" + STATEMENTS.get(random.nextInt(STATEMENTS.size())));
            case 9, 10, 11, 12 -> session.addMessage('S');
            default -> session.addStatements(sql);
        }
        if (sql.endsWith("STDIN")) {
            session.addCopyData("1\t2\n").addMessage('c');
        }
    }

    /** Queueing must be invisible: a Flush after every statement, which prevents it, changes no response and no commit. */
    @Test
    void answersQueuedPipelineLikeUnqueuedOne() {
        List<String> choices = STATEMENTS.stream()
                .filter(sql -> !sql.matches("(COPY t FROM|EXPLAIN|SHOW|SET .*atomic).*"))
                .toList();
        for (int seed = 0; seed < 500; seed++) {
            Random random = new Random(seed);
            List<String> statements = Stream.generate(
                            () -> choices.get(random.nextInt(random.nextBoolean() ? 6 : choices.size())))
                    .limit(12)
                    .toList();
            assertThat(runAndRecord(statements, false)).as("%s", statements).isEqualTo(runAndRecord(statements, true));
        }
    }

    private String runAndRecord(List<String> statements, boolean flushEach) {
        coordinator.commits.clear();
        StringBuilder transcript = new StringBuilder();
        try (WireClient session = WireClient.connect(gateway.getPort())) {
            for (List<String> pipeline : Lists.partition(statements, 4)) {
                for (String sql : pipeline) {
                    session.addStatements(sql);
                    if (flushEach) {
                        session.addMessage('H');
                    }
                }
                transcript.append(session.sync().replace("N(00000) ", "")).append('\n');
            }
        }
        return transcript.toString() + coordinator.commits;
    }

    @Test
    void survivesRandomStartupPackets() {
        for (int seed = 0; seed < 300; seed++) {
            Random random = new Random(seed);
            try (WireClient session = WireClient.openSocket(gateway.getPort())) {
                byte[] bytes = session.addStartup("options", "-c statement_timeout=1s", "TimeZone", "UTC")
                        .takePendingBytes();
                bytes[Integer.BYTES + random.nextInt(bytes.length - Integer.BYTES)] = (byte) random.nextInt(256);
                assertThat(session.addBytes(bytes).readUntilReady())
                        .as("seed %s", seed)
                        .matches("(v )?(R K Z\\(I\\)|E\\([^X]+\\) EOF)");
            }
        }
    }
}
