package dev.tidemark.workload.history;

import dev.tidemark.workload.client.Sql;
import java.util.List;

/** Statements that commit at one timestamp, or that read at one timestamp. */
record PlannedTransaction(Type type, List<Sql> statements) {
    /** How a transaction ends within a pipeline. */
    enum Type {
        /** Commits together with the following read-dependent transaction, if there is one. */
        BLIND,
        DEPENDENT,
        READ_ONLY
    }

    static PlannedTransaction of(Type type, Sql statement) {
        return new PlannedTransaction(type, List.of(statement));
    }
}
