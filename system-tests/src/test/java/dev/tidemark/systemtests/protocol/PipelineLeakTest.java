package dev.tidemark.systemtests.protocol;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Lists;
import java.sql.BatchUpdateException;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntPredicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Assertions;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;

/** Fails a batch of 40 statements at every position, and checks that exactly the promised prefix stays. */
class PipelineLeakTest extends ProtocolFixture {
    private static final int BATCH_SIZE = 40;

    /** Which statements of a batch are read-dependent. The others are blind. */
    enum Shape {
        BLIND(_ -> false),
        READ_DEPENDENT(_ -> true),
        MIXED(index -> index % 7 == 2 || index % 7 == 3);

        private final IntPredicate readDependent;

        Shape(IntPredicate readDependent) {
            this.readDependent = readDependent;
        }
    }

    /** The stages at which a statement can fail. */
    enum Failure {
        PLANNING("INSERT INTO missing VALUES (1)", "42P01"),
        KEY_PROBE(formatInsert(0), "23505"),
        EVALUATION("UPDATE t SET v = 1 / (v - v) WHERE id = 0", "22012");

        private final String sql;
        private final String code;

        Failure(String sql, String code) {
            this.sql = sql;
            this.code = code;
        }
    }

    enum Client {
        RAW_PIPELINE,
        SIMPLE_QUERY,
        JDBC_BATCH
    }

    static Stream<Arguments> listCases() {
        return Lists.cartesianProduct(List.of(Client.values()), List.of("split", "atomic"), List.of(Shape.values()))
                .stream()
                .map(values -> Arguments.of(values.toArray()));
    }

    @ParameterizedTest
    @MethodSource("listCases")
    void keepsExactlyCommittedPrefix(Client kind, String mode, Shape shape) throws SQLException {
        try (Connection connection = cluster.connect(1);
                Statement jdbc = connection.createStatement()) {
            jdbc.execute("SET tidemark.pipeline_mode = " + mode);
            client.runQuery("SET tidemark.pipeline_mode = " + mode);
            for (Failure failure : Failure.values()) {
                for (int position = 0; position < BATCH_SIZE; position++) {
                    resetTable();
                    List<String> batch = createBatch(shape);
                    batch.set(position, failure.sql);
                    String message = kind == Client.JDBC_BATCH
                            ? failJdbcBatch(jdbc, batch, position, failure)
                            : failRawBatch(kind, batch, position, failure);
                    int committedCount = mode.equals("atomic")
                            ? 0
                            : IntStream.range(0, position)
                                            .filter(shape.readDependent)
                                            .max()
                                            .orElse(-1)
                                    + 1;
                    assertThat(readTable())
                            .as("%s at %s", failure, position)
                            .isEqualTo(describeTable(shape, committedCount));
                    if (committedCount == 0) {
                        assertThat(message).doesNotContain("committed");
                    } else {
                        assertThat(message)
                                .contains(
                                        "statement " + committedCount + " at timestamp",
                                        "rolled back or skipped: statement " + (committedCount + 1) + " ");
                    }
                }
            }
            resetTable();
            assertThat(client.runPipeline(createBatch(shape).toArray(String[]::new)))
                    .doesNotContain("E(");
            assertThat(readTable()).isEqualTo(describeTable(shape, BATCH_SIZE));
        }
    }

    private String failRawBatch(Client kind, List<String> batch, int position, Failure failure) {
        String transcript = kind == Client.SIMPLE_QUERY
                ? client.runQuery(String.join(";", batch))
                : client.runPipeline(batch.toArray(String[]::new));
        String expectedResults = batch.stream()
                .limit(position)
                .map(sql -> sql.equals(INCREMENT) ? "C(UPDATE 1) " : "C(INSERT 0 1) ")
                .collect(Collectors.joining());
        assertThat(transcript.replace("N(01000) ", "")).isEqualTo(expectedResults + "E(" + failure.code + ") Z(I)");
        return client.getLastMessage();
    }

    private static String failJdbcBatch(Statement jdbc, List<String> batch, int position, Failure failure)
            throws SQLException {
        for (String sql : batch) {
            jdbc.addBatch(sql);
        }
        BatchUpdateException error = Assertions.assertThrows(BatchUpdateException.class, jdbc::executeBatch);
        assertThat(error.getSQLState()).isEqualTo(failure.code);
        assertThat(error.getMessage()).startsWith("Batch entry " + position + " ");
        return error.getNextException().getMessage();
    }

    private static List<String> createBatch(Shape shape) {
        return IntStream.range(0, BATCH_SIZE)
                .mapToObj(index -> shape.readDependent.test(index) ? INCREMENT : formatInsert(index + 1))
                .collect(Collectors.toCollection(ArrayList::new));
    }

    /** Returns the table after the first {@code statementCount} statements of a batch. */
    private static String describeTable(Shape shape, int statementCount) {
        return "0="
                + IntStream.range(0, statementCount).filter(shape.readDependent).count()
                + IntStream.range(0, statementCount)
                        .filter(shape.readDependent.negate())
                        .mapToObj(index -> " " + (index + 1) + "=0")
                        .collect(Collectors.joining());
    }
}
