package dev.tidemark.workload.history;

import dev.tidemark.workload.client.ClientResult;
import dev.tidemark.workload.client.Sql;
import dev.tidemark.workload.history.SchemaChanger.Change;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Finds the DDL that must follow a snapshot to explain the results of a transaction that rolled back. As in PostgreSQL, a
 * statement has the rows of its snapshot, but the latest columns and constraints.
 */
final class SnapshotExplainer {
    private static final ClientResult NO_ROWS = ClientResult.ofRowCount(0);
    private static final ClientResult VIOLATION_FOUND = new ClientResult(1, List.of(List.of(1L)));

    private static final List<SchemaError> SCHEMA_ERRORS = List.of(
            new SchemaError("23514", "history_docks SET quantity", SchemaChanger.CAPACITY_CHECK, "quantity >= 480"),
            new SchemaError("23502", "history_docks SET carrier", SchemaChanger.CARRIER_NOT_NULL, "carrier IS NULL"),
            new SchemaError(
                    "23505",
                    "history_docks SET carrier",
                    SchemaChanger.UNIQUE_CARRIER,
                    "carrier IN (SELECT carrier FROM history_docks GROUP BY carrier HAVING count(*) > 1)"),
            new SchemaError("42703", "label", SchemaChanger.BATCH_LABEL.invertChange(), null));

    /**
     * An error that statements with the text {@code fragment} can get while {@code change} is applied.
     *
     * @param violationCondition for a constraint, holds for the rows that violate it
     */
    private record SchemaError(
            String sqlState,
            String fragment,
            Change change,
            @Nullable String violationCondition) {}

    private SnapshotExplainer() {}

    /** Returns the texts of that DDL for the state of {@code engine}, or nothing if no DDL explains {@code receivedResults}. */
    static Optional<Set<String>> findRequiredDdl(
            ReferenceEngine engine, List<Sql> sentStatements, List<ClientResult> receivedResults) throws SQLException {
        List<Sql> statements = new ArrayList<>(sentStatements);
        List<ClientResult> results = new ArrayList<>(receivedResults);
        Set<String> requiredDdl = new HashSet<>();
        while (true) {
            List<ClientResult> expected =
                    engine.evaluateTransaction(statements, false).results();
            int index = 0;
            while (index < results.size()
                    && expected.get(index)
                            .describeDifference(results.get(index))
                            .isEmpty()) {
                index++;
            }
            if (index == results.size()) {
                return Optional.of(requiredDdl);
            }
            Sql statement = statements.get(index);
            if (findSchemaError(statement, expected.get(index)) instanceof SchemaError error) {
                requiredDdl.add(error.change.revertStatement());
                statements.add(index, Sql.of(error.change.revertStatement()));
                results.add(index, NO_ROWS);
            } else if (findSchemaError(statement, results.get(index)) instanceof SchemaError error) {
                requiredDdl.add(error.change.applyStatement());
                statements.remove(index);
                results.remove(index);
                if (error.violationCondition != null) {
                    if (expected.get(index).rowCount() == 0) {
                        return Optional.empty();
                    }
                    statements.addAll(index, createViolationProbe(statement, error.violationCondition));
                    results.addAll(index, List.of(NO_ROWS, expected.get(index), VIOLATION_FOUND, NO_ROWS));
                }
            } else {
                return Optional.empty();
            }
        }
    }

    /** Other rows of the snapshot can violate a later constraint, so it is not added. The last parameter of {@code update} is its key. */
    private static List<Sql> createViolationProbe(Sql update, String condition) {
        return List.of(
                Sql.of("SAVEPOINT probe"),
                update,
                Sql.of(
                        "SELECT 1 FROM history_docks WHERE id = ? AND " + condition,
                        update.parameters().getLast()),
                Sql.of("ROLLBACK TO SAVEPOINT probe"));
    }

    private static @Nullable SchemaError findSchemaError(Sql statement, ClientResult result) {
        return SCHEMA_ERRORS.stream()
                .filter(error -> statement.text().contains(error.fragment)
                        && result.equals(Statements.createErrorResult(error.sqlState)))
                .findFirst()
                .orElse(null);
    }
}
