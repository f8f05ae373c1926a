package dev.tidemark.gateway.transaction;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.commit.change.RequestLimits;
import dev.tidemark.core.Cancellation;
import dev.tidemark.core.Row;
import dev.tidemark.core.SqlException;
import dev.tidemark.gateway.statement.Statement;
import dev.tidemark.sql.expression.StatementContext;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** Runs queries by primary key without a dataflow, and with one in a transaction. Any call to the cluster can fail. */
class KeyQueryTest {
    private static final TransactionOptions OPTIONS = new TransactionOptions(null, null, 0, (_, _) -> List.of());
    private static final List<String> OUTPUTS = List.of("*", "note", "amount, id, amount", "added", "", "amount + 1");
    private static final List<String> KEYS =
            List.of("= 1", "= 2", "= 3", "= 4", "= 9", "= NULL", "= 1.5", "IN (1, 2)", "IN (2, NULL)");
    private static final List<String> SUFFIXES = List.of(
            "",
            "",
            "AND amount > 0",
            "AND 10 / amount = 2",
            "AND note IS NULL",
            "ORDER BY amount",
            "LIMIT 0",
            "AND added = 7");

    @Test
    void returnsTheRowsAndErrorsOfTheDataflow() {
        ScriptedSession.runScript(RequestLimits.DEFAULT, session -> {
            session.executeElsewhere(
                    "CREATE TABLE items (id bigint PRIMARY KEY, dropped int, amount int, note text)",
                    "INSERT INTO items VALUES (1, 1, 5, 'a'), (2, 2, 0, NULL), (3, 3, NULL, ''), (4, 4, 5, repeat('x', 40000))",
                    "ALTER TABLE items DROP COLUMN dropped",
                    "ALTER TABLE items ADD COLUMN added int DEFAULT 7");
            session.cluster.setFaultProbability(0.03);
            SplittableRandom random = new SplittableRandom(1);
            int keyQueryCount = 0;
            for (int index = 0; index < 600; index++) {
                String sql = "SELECT %s FROM items WHERE id %s %s"
                        .formatted(
                                pickElement(random, OUTPUTS), pickElement(random, KEYS), pickElement(random, SUFFIXES));
                Statement query = session.createStatement(sql);
                assertThat(runQuery(new DirectExecution(new TransactionState(session.services, OPTIONS)), query))
                        .as(sql)
                        .isEqualTo(runQuery(session.beginTransaction(), query));
                keyQueryCount += query.planner()
                                        .apply(session.cluster.getState().catalog())
                                        .findKeyQuery()
                                == null
                        ? 0
                        : 1;
            }
            assertThat(keyQueryCount).isGreaterThan(200);
        });
    }

    /** With this many combinations, the read has only the first column of the key. */
    @Test
    void returnsAllRowsOfAListThatIsTooLongForTheRead() {
        ScriptedSession.runScript(RequestLimits.DEFAULT, session -> {
            session.executeElsewhere(
                    "CREATE TABLE items (tenant int, id bigint, PRIMARY KEY (tenant, id))",
                    "INSERT INTO items VALUES (1, 1), (1, 2), (1, 3)");
            Statement template =
                    session.createStatement("SELECT id FROM items WHERE tenant = 1 AND id = ANY($1::bigint[])");
            Object ids = Row.of(LongStream.rangeClosed(1, 70_000).boxed().toArray());
            Statement query = new Statement(
                    template.planner(),
                    template.namedColumns(),
                    new StatementContext(Row.of(ids), 0, 0, Map.of()),
                    null,
                    false,
                    () -> 0);
            assertThat((Set<?>) runQuery(new DirectExecution(new TransactionState(session.services, OPTIONS)), query))
                    .hasSize(3);
        });
    }

    private static Object runQuery(ClusterExecution execution, Statement query) {
        try (execution) {
            Set<Object> rows = new HashSet<>();
            execution.executeQuery(query, new Cancellation()).drain(rows::add);
            return rows;
        } catch (SqlException e) {
            return e.getError();
        }
    }

    private static String pickElement(SplittableRandom random, List<String> elements) {
        return elements.get(random.nextInt(elements.size()));
    }
}
