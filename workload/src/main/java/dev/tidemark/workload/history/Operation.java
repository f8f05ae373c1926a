package dev.tidemark.workload.history;

import dev.tidemark.workload.client.Sql;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Pattern;

/** One request of a history session, divided into the transactions that the documented rules make of it. */
record Operation(Kind kind, List<PlannedTransaction> transactions) {
    static final String SWEEP_RETURNING_CLAUSE = " RETURNING age AS swept_age";
    private static final Pattern ALTERED_COLUMN_RETURNING = Pattern.compile(" RETURNING (extra|gate|door)$");

    /** The ways of sending transactions. */
    enum Kind {
        SINGLE_WRITE,
        SWEEP,
        READ,
        READ_AS_OF,
        /** A read of a view that was just created. */
        READ_NEW_VIEW,
        COPY,
        DDL,
        SPLIT_PIPELINE,
        ATOMIC_PIPELINE,
        /** BEGIN, one round trip per statement, COMMIT. */
        EXPLICIT_COMMIT,
        /** BEGIN, one round trip per statement, ROLLBACK. */
        EXPLICIT_ROLLBACK,
        /** BEGIN, blind writes, and a read-dependent write that must be refused with 25001. */
        EXPLICIT_REFUSED,
        /** In atomic mode: BEGIN, any statements with one round trip each, COMMIT. */
        INTERACTIVE_COMMIT,
        /** In atomic mode: BEGIN, any statements with one round trip each, ROLLBACK. */
        INTERACTIVE_ROLLBACK,
        /** Like {@link #INTERACTIVE_COMMIT}, but it continues after an {@link Interruption}, so it cannot be repeated exactly. */
        INTERRUPTED_COMMIT,
        /** In atomic mode: any statements, each followed by Flush, and then Sync. */
        FLUSHED_PIPELINE;

        /** Returns whether results arrive before the commit. */
        boolean isStepwise() {
            return this == EXPLICIT_COMMIT || this == EXPLICIT_ROLLBACK || this == EXPLICIT_REFUSED || isInteractive();
        }

        boolean isExplicit() {
            return isStepwise() && this != FLUSHED_PIPELINE;
        }

        /** Returns whether results of read-dependent writes arrive before the commit. */
        boolean isInteractive() {
            return this == INTERACTIVE_COMMIT
                    || this == INTERRUPTED_COMMIT
                    || this == INTERACTIVE_ROLLBACK
                    || this == FLUSHED_PIPELINE;
        }

        boolean commitsOnSuccess() {
            return this != EXPLICIT_ROLLBACK && this != EXPLICIT_REFUSED && this != INTERACTIVE_ROLLBACK;
        }

        /** Returns whether the outcomes of this kind need a higher sampling rate to be checked at all. */
        boolean isRare() {
            return this == SWEEP || this == DDL || this == COPY;
        }
    }

    static Operation of(Kind kind, PlannedTransaction.Type type, List<Sql> statements) {
        return new Operation(kind, List.of(new PlannedTransaction(type, statements)));
    }

    List<Sql> getStatements() {
        return transactions.stream()
                .flatMap(transaction -> transaction.statements().stream())
                .toList();
    }

    /** Returns the number of write transactions; a read-only transaction can only be the last. */
    int getWriteCount() {
        return transactions.size() - (transactions.getLast().type() == PlannedTransaction.Type.READ_ONLY ? 1 : 0);
    }

    /**
     * Returns whether a resubmission may lack the result of the statement at {@code index}. It cannot return the rows of a staged write, of one
     * that a savepoint undid, or of a dropped column, nor repeat a claim or a query that saw only a part of the writes.
     */
    boolean mayHaveUnrecordedResult(int index) {
        List<Sql> statements = getStatements();
        Sql statement = statements.get(index);
        boolean isRolledBack = Statements.isRolledBack(statements, index);
        if (!Statements.isQuery(statement)) {
            return statement.text().endsWith(SWEEP_RETURNING_CLAUSE)
                    || ALTERED_COLUMN_RETURNING.matcher(statement.text()).find()
                    || (isRolledBack && statement.text().contains(" RETURNING "));
        }
        return LockAttempts.skipsRows(statement)
                || (kind.isStepwise()
                        && statements.stream().limit(index).anyMatch(Statements::isWrite)
                        && (isRolledBack || statements.stream().skip(index).anyMatch(Statements::isWrite)));
    }

    Operation replaceStatements(int transactionIndex, List<Sql> statements) {
        List<PlannedTransaction> replaced = new ArrayList<>(transactions);
        replaced.set(
                transactionIndex,
                new PlannedTransaction(replaced.get(transactionIndex).type(), statements));
        return new Operation(kind, replaced);
    }

    /** Returns the statements that roll back as a unit if the transaction at {@code index} is the first to fail. */
    List<Sql> getRolledBackStatements(int index) {
        List<Sql> statements = new ArrayList<>(transactions.get(index).statements());
        if (commitsWithNext(index)) {
            statements.addAll(transactions.get(index + 1).statements());
        }
        return statements;
    }

    boolean commitsWithNext(int index) {
        return transactions.get(index).type() == PlannedTransaction.Type.BLIND && index + 1 < getWriteCount();
    }
}
