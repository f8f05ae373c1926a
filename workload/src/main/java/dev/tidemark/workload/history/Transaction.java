package dev.tidemark.workload.history;

import dev.tidemark.workload.client.Sql;
import java.util.List;

/** Statements that commit at one timestamp, or that read at one timestamp. */
record Transaction(Type type, List<Sql> statements) {
    /** How a transaction ends within a pipeline. */
    enum Type {
        /** Commits together with the following read-dependent transaction, if there is one. */
        BLIND,
        DEPENDENT,
        READ_ONLY
    }

    static Transaction of(Type type, Sql statement) {
        return new Transaction(type, List.of(statement));
    }
}
