package dev.tidemark.workload.history;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Iterables;
import dev.tidemark.workload.PostgresExtension;
import dev.tidemark.workload.client.Session;
import dev.tidemark.workload.client.Sql;
import dev.tidemark.workload.history.HistoryEvent.Response;
import dev.tidemark.workload.load.Violations;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeSet;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** Shows that SQLite is a valid reference for the generated statements: a serial run on PostgreSQL must check. */
class ReferenceEngineTest {
    @RegisterExtension
    static final PostgresExtension POSTGRES = new PostgresExtension();

    private final Violations violations = new Violations();
    private final Set<String> sqlStates = new TreeSet<>();
    private long timestamp;

    @Test
    void agreesWithPostgresOnRandomOperations() throws SQLException {
        OperationGenerator generator = new OperationGenerator(new SplittableRandom(1));
        try (Session session = POSTGRES.connectToDatabase()
                        .openSession(Duration.ofSeconds(60), HistorySchema.getCreateStatements("VIEW"));
                HistoryChecker checker = new HistoryChecker(violations)) {
            for (Sql write : HistorySchema.getInitialWrites()) {
                checker.addEvent(executeTransaction(session, List.of(write)));
            }
            for (int index = 0; index < 3000; index++) {
                Operation operation = index % 200 == 0
                        ? generator.drawSweep(index % 400 == 0)
                        : generator.drawOperation(index % 3 == 0);
                operation
                        .transactions()
                        .forEach(
                                transaction -> checker.addEvent(executeTransaction(session, transaction.statements())));
            }
            for (HistorySchema.Relation view : HistorySchema.TRANSIENT_VIEWS) {
                session.execute(Sql.of(view.formatCreateView("VIEW")));
            }
            for (HistorySchema.Relation relation :
                    Iterables.concat(HistorySchema.TABLES, HistorySchema.VIEWS, HistorySchema.TRANSIENT_VIEWS)) {
                checker.addEvent(executeTransaction(session, List.of(relation.createFullScan())));
            }
            checker.finishReplay();
        }
        assertThat(violations.getMessages()).isEmpty();
        assertThat(sqlStates).containsExactly("23502", "23505", "23514");
    }

    private HistoryEvent executeTransaction(Session session, List<Sql> statements) {
        Sql pipeline = Sql.joinStatements(statements);
        Response response;
        try {
            response =
                    new Response.Commit(session.execute(timestamp % 4 == 0 ? pipeline.inlineParameters() : pipeline));
        } catch (SQLException e) {
            sqlStates.add(e.getSQLState());
            response = new Response.Failure(e.getSQLState());
        }
        return new HistoryEvent("id", 0, 0, ++timestamp, statements, response);
    }
}
