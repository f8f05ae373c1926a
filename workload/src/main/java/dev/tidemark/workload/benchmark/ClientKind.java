package dev.tidemark.workload.benchmark;

/** The driver of a microbenchmark, and whether it sends prepared statements or literals. */
enum ClientKind {
    JDBC_PREPARED,
    JDBC_LITERAL,
    PGBENCH_PREPARED,
    PGBENCH_LITERAL;

    boolean usesPgbench() {
        return this == PGBENCH_PREPARED || this == PGBENCH_LITERAL;
    }

    /** A pgbench statement can have at most 255 parameters, which is too few for an ingest batch, and cannot be a COPY. */
    boolean supportsBenchmark(Microbenchmark benchmark) {
        return !usesPgbench() || benchmark.rowsPerStatement == 1;
    }
}
