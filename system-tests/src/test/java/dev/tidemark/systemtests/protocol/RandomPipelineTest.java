package dev.tidemark.systemtests.protocol;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.gateway.WireClient;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Fails random pipelines after each of their statements. The SQLSTATE, the look-up and the data must agree, and a resubmission
 * must leave every write applied once. Each write adds one row to {@code effects}, which has no key.
 */
class RandomPipelineTest extends ProtocolFixture {
    private static final int SEED_COUNT = 8;
    private static final int STATEMENT_COUNT = 5;

    private int runNumber;

    private enum Failure {
        QUERY_ERROR,
        WRITE_ERROR,
        DDL_ERROR,
        CANCELLATION,
        DISCONNECTION
    }

    /** In {@code statements}, # stands for the number of the run. */
    private record Pipeline(boolean atomic, boolean inBlock, List<String> statements) {
        boolean isOneUnit() {
            return atomic || inBlock;
        }
    }

    @BeforeAll
    void createEffects() {
        try (WireClient session = connect(1)) {
            assertThat(session.runQuery("CREATE TABLE effects (run int, position int); CREATE INDEX ON effects (run)"))
                    .doesNotContain("E(");
        }
    }

    static IntStream listSeeds() {
        return IntStream.range(0, SEED_COUNT);
    }

    @ParameterizedTest
    @MethodSource("listSeeds")
    void errorLookUpAndDataAgree(int seed) {
        Random random = new Random(seed);
        Pipeline pipeline = generatePipeline(seed % 2 == 0, seed % 3 == 0, random);
        for (int position = 0; position <= pipeline.statements().size(); position++) {
            for (Failure failure : Failure.values()) {
                checkFailure(pipeline, failure, position, random.nextBoolean());
            }
        }
    }

    private static Pipeline generatePipeline(boolean atomic, boolean inBlock, Random random) {
        List<String> statements = new ArrayList<>();
        for (int position = 0; position < STATEMENT_COUNT; position++) {
            String write = (atomic || !inBlock) && random.nextBoolean()
                    ? "INSERT INTO effects SELECT #, " + position + " FROM t WHERE id = 0"
                    : "INSERT INTO effects VALUES (#, " + position + ")";
            statements.add(
                    switch (random.nextInt(position == 0 ? 4 : 7)) {
                        case 0, 1 -> write;
                        case 2 -> write + " RETURNING position";
                        // No outcome retains this row.
                        case 3 -> write + " RETURNING repeat('x', 1100000)";
                        case 4 -> "SELECT id FROM t";
                        // The session is still sending these rows when a cancellation arrives.
                        case 5 -> "SELECT repeat('x', 500000) FROM t, generate_series(1, 16)";
                        default -> "SET LOCAL application_name = 'random'";
                    });
        }
        return new Pipeline(atomic, inBlock, statements);
    }

    private void checkFailure(Pipeline pipeline, Failure failure, int position, boolean resubmits) {
        String id = "random-" + ++runNumber;
        List<String> statements = new ArrayList<>(pipeline.statements());
        switch (failure) {
            case QUERY_ERROR -> statements.add(position, "SELECT 1 / 0");
            case WRITE_ERROR -> statements.add(position, "INSERT INTO effects VALUES (#, 1 / 0)");
            case DDL_ERROR -> statements.add(position, "ALTER TABLE t ADD CHECK (id < 0)");
            case CANCELLATION, DISCONNECTION -> {}
        }
        String transcript;
        String message;
        try (WireClient session = connect(1)) {
            transcript = runFailing(session, pipeline, frameStatements(pipeline, id, statements), failure, position);
            message = transcript.contains("E(") ? session.getLastMessage() : "";
        }
        List<Integer> writes = IntStream.range(0, STATEMENT_COUNT)
                .filter(index -> pipeline.statements().get(index).startsWith("INSERT"))
                .boxed()
                .toList();
        String description = "%s after %d of %s: %s".formatted(failure, position, pipeline, message);
        List<Integer> applied = readEffects();
        assertThat(applied).as(description).isEqualTo(writes.subList(0, applied.size()));
        if (transcript.endsWith("Z(I)") && !transcript.contains("E(")) {
            assertThat(applied).as(description).isEqualTo(writes);
        } else {
            // Only a read-dependent write of a split pipeline commits before the pipeline ends.
            int lastCommitIndex = IntStream.range(0, pipeline.isOneUnit() ? 0 : position)
                    .filter(index -> pipeline.statements().get(index).startsWith("INSERT INTO effects SELECT"))
                    .max()
                    .orElse(-1);
            if (failure != Failure.CANCELLATION || pipeline.isOneUnit()) {
                assertThat(applied)
                        .as(description)
                        .isEqualTo(writes.stream()
                                .filter(index -> index <= lastCommitIndex)
                                .toList());
            }
            if (failure != Failure.DISCONNECTION) {
                assertThat(message.contains("committed earlier"))
                        .as(description)
                        .isEqualTo(!applied.isEmpty());
            }
        }
        if (resubmits) {
            resubmitTwice(pipeline, id, description);
            applied = readEffects();
            assertThat(applied).as(description).isEqualTo(writes);
        }
        assertThat(observer.queryRow("SELECT status, (SELECT coalesce(sum(n), 0) FROM unnest(row_counts) AS n)"
                        + " FROM tidemark.outcome('" + id + "')"))
                .as(description)
                .isEqualTo((applied.isEmpty() ? "not_committed," : "committed,") + applied.size());
    }

    private List<String> frameStatements(Pipeline pipeline, String id, List<String> statements) {
        List<String> framed = new ArrayList<>(List.of(
                "SET LOCAL tidemark.pipeline_mode = " + (pipeline.atomic() ? "atomic" : "split"),
                pipeline.inBlock() ? "BEGIN" : "SET LOCAL application_name = 'implicit'",
                "SET LOCAL tidemark.request_id = '" + id + "'"));
        statements.forEach(sql -> framed.add(sql.replace("#", Integer.toString(runNumber))));
        if (pipeline.inBlock()) {
            framed.add("COMMIT");
        }
        return framed;
    }

    private String runFailing(
            WireClient session, Pipeline pipeline, List<String> statements, Failure failure, int position) {
        int completedCount = frameStatements(pipeline, "", List.of()).size() - (pipeline.inBlock() ? 1 : 0) + position;
        if (failure == Failure.DISCONNECTION) {
            session.addStatements(statements.subList(0, completedCount).toArray(String[]::new))
                    .addMessage('H');
        } else {
            session.addStatements(statements.toArray(String[]::new)).addMessage('S');
        }
        if (failure == Failure.DISCONNECTION || failure == Failure.CANCELLATION) {
            IntStream.range(0, completedCount).forEach(_ -> session.readUntil('C'));
        }
        if (failure == Failure.CANCELLATION) {
            session.sendCancelRequest(cluster.getSqlPort(1), 0);
        }
        return failure == Failure.DISCONNECTION ? "" : session.readUntilReady();
    }

    /** The second resubmission has a Flush after each statement, so the server answers each of them before the commit. */
    private void resubmitTwice(Pipeline pipeline, String id, String description) {
        for (boolean flushes : List.of(false, true)) {
            try (WireClient session = connect(3)) {
                for (String sql : frameStatements(pipeline, id, pipeline.statements())) {
                    session.addStatements(sql);
                    if (flushes) {
                        session.addMessage('H');
                    }
                }
                String transcript = session.sync();
                assertThat(transcript.substring(transcript.lastIndexOf(')', transcript.length() - 2) - 7))
                        .as(description)
                        .matches("E\\(TM001\\) Z\\(I\\)|(?!.*E\\().* Z\\(I\\)");
            }
        }
    }

    private List<Integer> readEffects() {
        String positions = observer.queryRow("SELECT coalesce(string_agg(position::text, '' ORDER BY position), '')"
                + " FROM effects WHERE run = " + runNumber);
        return positions.chars().map(digit -> digit - '0').boxed().toList();
    }
}
