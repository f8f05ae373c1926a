package dev.tidemark.workload.client;

/** The kind of server behind a URL. Only Tidemark has request ids, pipeline modes and incremental views. */
public enum Dialect {
    TIDEMARK,
    POSTGRESQL
}
