package dev.tidemark.gateway.transaction;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.commit.change.ExecutablePlan;
import dev.tidemark.commit.change.RequestLimits;
import dev.tidemark.commit.protocol.CommitRequest;
import dev.tidemark.core.Cancellation;
import dev.tidemark.core.Row;
import dev.tidemark.core.SqlError;
import dev.tidemark.core.SqlState;
import dev.tidemark.core.Update;
import dev.tidemark.dataflow.source.UpdateCursor;
import dev.tidemark.gateway.statement.Statement;
import dev.tidemark.sql.expression.StatementContext;
import dev.tidemark.sql.parser.StatementParser;
import dev.tidemark.sql.statement.Action;
import dev.tidemark.sql.statement.Planner;
import java.util.ArrayList;
import java.util.List;
import java.util.function.UnaryOperator;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A COPY and the UPDATE of its offset, on both sides of the limits of a request, while another session inserts a key. */
class CopyLimitTest {
    private static final RequestLimits LIMITS = new RequestLimits(10, 1 << 20, 64);

    @ParameterizedTest
    @CsvSource({"8, false", "11, false", "38, false", "41, true"})
    void commitsUnlessAConcurrentKeyCollides(long rowCount, boolean isStaged) {
        for (long concurrentKey : new long[] {1, 2 * (rowCount - 1)}) {
            ScriptedSession.runScript(LIMITS, session -> {
                session.executeElsewhere(
                        "CREATE TABLE events (id bigint PRIMARY KEY)",
                        "CREATE TABLE offsets (consumer int PRIMARY KEY, next_offset bigint)",
                        "INSERT INTO offsets VALUES (1, 0)");
                Transaction transaction = session.beginTransaction();
                transaction.bufferWrite(createCopy(rowCount), SimulatedClient.ATOMIC, new Cancellation());
                session.answerPipeline(
                        transaction, "UPDATE offsets SET next_offset = next_offset + 1 WHERE consumer = 1");
                session.executeElsewhere(
                        "INSERT INTO events VALUES (" + concurrentKey + ")",
                        "UPDATE offsets SET next_offset = 100 WHERE consumer = 1");
                List<CommitRequest> requests = new ArrayList<>();
                session.cluster.setCommitListener(requests::add);

                SqlError error = session.commit(transaction).error();

                boolean collides = concurrentKey % 2 == 0;
                assertThat(error == null ? null : error.state())
                        .isEqualTo(collides ? SqlState.SERIALIZATION_FAILURE : null);
                if (!collides) {
                    assertThat(requests).singleElement().matches(request -> (request.stage() != null) == isStaged);
                }
                assertThat(session.queryRows("SELECT (SELECT count(*) FROM events), next_offset FROM offsets"))
                        .containsExactly(collides ? Row.of(1L, 100L) : Row.of(rowCount + 1, 101L));
            });
        }
    }

    private static Statement createCopy(long rowCount) {
        return new Statement(
                catalog -> {
                    Action action = new Planner(List.of(), UnaryOperator.identity())
                            .plan(
                                    StatementParser.parse("COPY events FROM STDIN")
                                            .getFirst(),
                                    catalog,
                                    List.of())
                            .action();
                    return ExecutablePlan.compile(((Action.CopyIn) action).plan(), catalog);
                },
                StatementContext.EMPTY,
                UpdateCursor.of(LongStream.range(0, rowCount)
                        .mapToObj(index -> new Update(Row.of(2 * index), 1))
                        .toList()));
    }
}
