package dev.tidemark.workload.history;

import dev.tidemark.workload.client.ClientResult;
import dev.tidemark.workload.client.Sql;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Classifies the generated statements by their text. */
final class Statements {
    private static final Pattern LOCKING_CLAUSE = Pattern.compile(" FOR (UPDATE|SHARE)( NOWAIT| SKIP LOCKED)?");
    private static final String RECOVERABLE_SUFFIX = " /* recoverable */";
    private static final String ERROR_PREFIX = "SQLSTATE ";

    private Statements() {}

    static boolean isQuery(Sql statement) {
        return hasPrefix(statement, "SELECT");
    }

    static boolean isLockingQuery(Sql statement) {
        return isQuery(statement) && hasLockingClause(statement);
    }

    static boolean hasLockingClause(Sql statement) {
        return LOCKING_CLAUSE.matcher(statement.text()).find();
    }

    static boolean isWrite(Sql statement) {
        return !hasPrefix(statement, "SELECT", "SAVEPOINT", "RELEASE", "ROLLBACK TO");
    }

    /** Returns whether a ROLLBACK TO undoes the statement at {@code index}. Savepoints must not be nested. */
    static boolean isRolledBack(List<Sql> statements, int index) {
        return statements.subList(index + 1, statements.size()).stream()
                .filter(later -> hasPrefix(later, "SAVEPOINT", "ROLLBACK TO"))
                .limit(1)
                .anyMatch(later -> hasPrefix(later, "ROLLBACK TO"));
    }

    /** Returns whether one of {@code statements}, which have {@code results}, is a write that has neither failed nor been rolled back. */
    static boolean hasEffectiveWrite(List<Sql> statements, List<ClientResult> results) {
        return IntStream.range(0, statements.size())
                .anyMatch(index -> isWrite(statements.get(index))
                        && !isErrorResult(results.get(index))
                        && !isRolledBack(statements, index));
    }

    static boolean hasSharedLock(Sql lockingQuery) {
        return lockingQuery.text().contains(" FOR SHARE");
    }

    static String removeLockingClauses(String text) {
        return LOCKING_CLAUSE.matcher(text).replaceAll("");
    }

    /** Returns whether {@code statement} is a write whose command tag has a row count. */
    static boolean isCountedWrite(Sql statement) {
        return hasPrefix(statement, "INSERT", "UPDATE", "DELETE", "MERGE", "COPY");
    }

    /** Returns false if no statement of {@code writes} can change a result of {@code reads}. */
    static boolean mayAffect(List<Sql> writes, List<Sql> reads) {
        return writes.stream().anyMatch(Statements::namesBatches)
                || reads.stream()
                        .anyMatch(read -> !namesBatches(read) && !read.text().contains("SAVEPOINT"));
    }

    /** Such a statement reads no other table that changes. */
    static boolean namesBatches(Sql statement) {
        return statement.text().contains("history_batch");
    }

    /**
     * Marks a statement of an explicit transaction that is sent after a savepoint. If it gets an expected error, the
     * client rolls back to the savepoint, takes {@link #createErrorResult} as its result, and continues.
     */
    static Sql markRecoverable(Sql statement) {
        return new Sql(statement.text() + RECOVERABLE_SUFFIX, statement.parameters());
    }

    static boolean isRecoverable(Sql statement) {
        return statement.text().endsWith(RECOVERABLE_SUFFIX);
    }

    static ClientResult createErrorResult(String sqlState) {
        return new ClientResult(0, List.of(List.of(ERROR_PREFIX + sqlState)));
    }

    static boolean isErrorResult(ClientResult result) {
        return result.rowCount() == 0 && !result.rows().isEmpty();
    }

    /** Returns the SQLSTATE of a result of {@link #createErrorResult}, or {@code ok}. */
    static String getEnding(ClientResult result) {
        return isErrorResult(result)
                ? String.valueOf(result.rows().getFirst().getFirst()).substring(ERROR_PREFIX.length())
                : "ok";
    }

    private static boolean hasPrefix(Sql statement, String... prefixes) {
        return Stream.of(prefixes).anyMatch(statement.text()::startsWith);
    }
}
