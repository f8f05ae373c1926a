package dev.tidemark.workload.history;

import dev.tidemark.workload.client.Sql;
import java.util.ArrayList;
import java.util.List;

/** One request of a history session, divided into the transactions that the documented rules make of it. */
record Operation(Kind kind, List<Transaction> transactions) {
    /** The ways of sending transactions. */
    enum Kind {
        SINGLE_WRITE,
        SWEEP,
        READ,
        READ_AS_OF,
        /** A read of a view that was just created, which a delayed DROP from a failed gateway can remove. */
        READ_NEW_VIEW,
        SPLIT_PIPELINE,
        ATOMIC_PIPELINE,
        /** BEGIN, one round trip per statement, COMMIT. */
        EXPLICIT_COMMIT,
        /** BEGIN, one round trip per statement, ROLLBACK. */
        EXPLICIT_ROLLBACK,
        /** BEGIN, blind writes, and a read-dependent write that must be refused with 25001. */
        EXPLICIT_REFUSED;

        boolean isExplicit() {
            return this == EXPLICIT_COMMIT || this == EXPLICIT_ROLLBACK || this == EXPLICIT_REFUSED;
        }
    }

    static Operation of(Kind kind, Transaction.Type type, List<Sql> statements) {
        return new Operation(kind, List.of(new Transaction(type, statements)));
    }

    List<Sql> getStatements() {
        return transactions.stream()
                .flatMap(transaction -> transaction.statements().stream())
                .toList();
    }

    /** Returns the number of write transactions; a read-only transaction can only be the last. */
    int getWriteCount() {
        return transactions.size() - (transactions.getLast().type() == Transaction.Type.READ_ONLY ? 1 : 0);
    }

    /** Returns whether a second submission under the same request id must return the first results. */
    boolean isResubmittable() {
        // The queries of an explicit transaction are evaluated again.
        return kind == Kind.EXPLICIT_COMMIT
                ? getStatements().stream()
                        .noneMatch(statement -> statement.text().startsWith("SELECT"))
                : getWriteCount() > 0 && !kind.isExplicit();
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
        return transactions.get(index).type() == Transaction.Type.BLIND && index + 1 < getWriteCount();
    }
}
