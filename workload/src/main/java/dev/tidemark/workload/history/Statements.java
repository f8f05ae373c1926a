package dev.tidemark.workload.history;

import dev.tidemark.workload.client.ClientResult;
import dev.tidemark.workload.client.Sql;
import java.util.List;
import java.util.stream.Stream;

/** Classifies the generated statements by their text. */
final class Statements {
    static final String LOCKING_CLAUSE = " FOR UPDATE";
    private static final String RECOVERABLE_SUFFIX = " /* recoverable */";

    private Statements() {}

    static boolean isQuery(Sql statement) {
        return hasPrefix(statement, "SELECT");
    }

    static boolean isLockingQuery(Sql statement) {
        return isQuery(statement) && statement.text().endsWith(LOCKING_CLAUSE);
    }

    static boolean isDdl(Sql statement) {
        return hasPrefix(statement, "CREATE", "ALTER", "DROP");
    }

    /** Returns whether {@code statement} is a write whose command tag has a row count. */
    static boolean isCountedWrite(Sql statement) {
        return hasPrefix(statement, "INSERT", "UPDATE", "DELETE", "COPY");
    }

    /** Returns whether {@code statement} names the table whose constraints change, or its unique index. */
    static boolean namesAlteredTable(Sql statement) {
        return statement.text().contains("history_docks");
    }

    /**
     * Marks a statement of an explicit transaction that is sent after a savepoint. If it violates a constraint, the
     * client rolls back to the savepoint, takes {@link #createErrorResult} as its result, and continues.
     */
    static Sql markRecoverable(Sql statement) {
        return new Sql(statement.text() + RECOVERABLE_SUFFIX, statement.parameters());
    }

    static boolean isRecoverable(Sql statement) {
        return statement.text().endsWith(RECOVERABLE_SUFFIX);
    }

    static ClientResult createErrorResult(String sqlState) {
        return new ClientResult(0, List.of(List.of("SQLSTATE " + sqlState)));
    }

    static boolean isConstraintViolation(ClientResult result) {
        return Stream.of("23502", "23505", "23514")
                .map(Statements::createErrorResult)
                .anyMatch(result::equals);
    }

    private static boolean hasPrefix(Sql statement, String... prefixes) {
        return Stream.of(prefixes).anyMatch(statement.text()::startsWith);
    }
}
