package dev.tidemark.workload.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tidemark.workload.PostgresExtension;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Runs the client against a fake of Tidemark's outcome look-up, written as PostgreSQL functions. */
class RetryingClientTest {
    @RegisterExtension
    static final PostgresExtension POSTGRES = new PostgresExtension();

    private static final List<String> SCHEMA = List.of(
            "DROP SCHEMA IF EXISTS tidemark CASCADE",
            "CREATE SCHEMA tidemark",
            "CREATE TABLE tidemark.writes (request_id text, value int)",
            "CREATE SEQUENCE tidemark.attempts",
            """
            CREATE FUNCTION tidemark.outcome(id text) RETURNS TABLE (status text, row_counts bigint[])
            LANGUAGE sql AS $$ SELECT CASE count(*) WHEN 0 THEN 'not_committed' ELSE 'committed' END, coalesce(array_agg(1::bigint), '{}')
            FROM tidemark.writes WHERE request_id = id $$""",
            """
            CREATE FUNCTION tidemark.fail_once(code text) RETURNS void LANGUAGE plpgsql AS $$ BEGIN
              IF nextval('tidemark.attempts') > 1 THEN RETURN; END IF;
              IF code = '57P01' THEN PERFORM pg_terminate_backend(pg_backend_pid()), pg_sleep(10); END IF;
              RAISE 'planted error' USING ERRCODE = code;
            END $$""");

    private final ClientCounters counters = new ClientCounters();
    private RetryingClient client;

    @BeforeEach
    void createSchema() throws SQLException {
        client = new RetryingClient(
                POSTGRES.connectToDatabase().openSession(Duration.ofSeconds(60), List.of()),
                Dialect.TIDEMARK,
                counters);
        client.executeAll(SCHEMA);
    }

    @AfterEach
    void closeClient() {
        client.close();
    }

    @ParameterizedTest
    @ValueSource(strings = {"40003", "57P01"})
    void doesNotRepeatCommittedWriteAfterUnknownOutcome(String sqlState) throws SQLException {
        assertThat(client.write(Sql.joinStatements(List.of(createInsert(1), Sql.of("COMMIT"), createFailure(sqlState))))
                        .rowCount())
                .isEqualTo(1);
        assertThat(readValues()).containsExactly(1L);
        assertThat(counters.takeSnapshot().unknownCommitted()).isEqualTo(1);
    }

    @ParameterizedTest
    @ValueSource(strings = {"40001", "40003", "57P01"})
    void resumesPipelineAtFirstUncommittedTransaction(String sqlState) throws SQLException {
        Sql first = Sql.joinStatements(List.of(createInsert(1), Sql.of("COMMIT")));
        Sql second = Sql.joinStatements(List.of(createInsert(2), createFailure(sqlState)));
        assertThat(client.writeTransactions(List.of(first, second), List.of(false, false))
                        .committedCount())
                .isEqualTo(2);
        assertThat(readValues()).containsExactly(1L, 2L);
        assertThat(counters.takeSnapshot().retries()).isEqualTo(1);
    }

    @Test
    void doesNotRetryPermanentError() {
        assertThatThrownBy(() -> client.write(createFailure("23505"))).hasMessageContaining("planted error");
        assertThat(counters.takeSnapshot().retries()).isZero();
    }

    private static Sql createInsert(int value) {
        return Sql.of("INSERT INTO tidemark.writes VALUES (current_setting('tidemark.request_id'), ?)", value);
    }

    private static Sql createFailure(String sqlState) {
        return Sql.of("SELECT tidemark.fail_once(?)", sqlState);
    }

    private List<Object> readValues() throws SQLException {
        return client.read(Sql.of("SELECT value FROM tidemark.writes ORDER BY value")).rows().stream()
                .map(List::getFirst)
                .toList();
    }
}
