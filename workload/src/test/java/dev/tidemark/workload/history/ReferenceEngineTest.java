package dev.tidemark.workload.history;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Iterables;
import dev.tidemark.workload.PostgresExtension;
import dev.tidemark.workload.client.Sql;
import dev.tidemark.workload.history.HistoryEvent.Response;
import dev.tidemark.workload.load.Violations;
import java.sql.SQLException;
import java.time.Duration;
import java.util.EnumSet;
import java.util.HashSet;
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
    private final Set<SchemaChanger.Change> appliedChanges = new HashSet<>();
    private long timestamp;

    @Test
    void agreesWithPostgresOnRandomOperations() throws SQLException {
        OperationGenerator generator = new OperationGenerator(new SplittableRandom(1), EnumSet.allOf(Feature.class));
        try (HistoryConnection connection = new HistoryConnection(
                        POSTGRES.connectToDatabase(),
                        HistoryOptions.ofDefaultRetentions(Set.of()),
                        HistorySchema.getCreateStatements("VIEW"));
                HistoryChecker checker = new HistoryChecker(violations)) {
            for (Sql write : HistorySchema.getInitialWrites()) {
                checker.addEvent(executeTransaction(connection, List.of(write)));
            }
            for (int index = 0; index < 3000; index++) {
                Operation operation = index % 200 == 0
                        ? generator.drawSweep(index % 400 == 0)
                        : generator.drawOperation(index % 3 == 0);
                if (index % 50 == 0) {
                    SchemaChanger.Change change =
                            SchemaChanger.TABLE_CHANGES.get(index / 50 % SchemaChanger.TABLE_CHANGES.size());
                    String ddl = appliedChanges.contains(change) ? change.revertStatement() : change.applyStatement();
                    HistoryEvent event = executeTransaction(connection, List.of(Sql.of(ddl)));
                    checker.addEvent(event);
                    if (event.hasCommitted() && !appliedChanges.add(change)) {
                        appliedChanges.remove(change);
                    }
                }
                operation
                        .transactions()
                        .forEach(transaction ->
                                checker.addEvent(executeTransaction(connection, transaction.statements())));
            }
            for (HistorySchema.Relation view : HistorySchema.TRANSIENT_VIEWS) {
                checker.addEvent(executeTransaction(connection, List.of(Sql.of(view.formatCreateView("VIEW")))));
            }
            for (HistorySchema.Relation relation :
                    Iterables.concat(HistorySchema.TABLES, HistorySchema.VIEWS, HistorySchema.TRANSIENT_VIEWS)) {
                checker.addEvent(executeTransaction(connection, List.of(relation.createFullScan())));
            }
            checker.finishReplay();
        }
        assertThat(violations.getMessages()).isEmpty();
        assertThat(sqlStates).containsExactly("23502", "23503", "23505", "23514", "42703");
    }

    private HistoryEvent executeTransaction(HistoryConnection connection, List<Sql> statements) {
        Operation operation =
                Operation.of(Operation.Kind.INTERACTIVE_COMMIT, PlannedTransaction.Type.DEPENDENT, statements);
        Reply reply = connection.sendSubmission(
                new RequestSubmission(operation, null, false, 0, timestamp % 4 == 0, Duration.ZERO));
        Response response = new Response.Commit(reply.results(), HoldInterval.NONE);
        if (reply.error() != null) {
            sqlStates.add(reply.getEnding());
            response = new Response.Failure(reply.getEnding());
        }
        return new HistoryEvent("id", 0, 0, ++timestamp, statements, response);
    }
}
