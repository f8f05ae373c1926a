package dev.tidemark.workload.history;

/** The optional parts of the history workload. Leaving some out narrows a violation down. */
enum Feature {
    COPY,
    TRUNCATE,
    /** Columns and constraints of {@code history_docks} change while sessions write to it. */
    ALTER_TABLE,
    SUBSCRIBE,
    /** DDL is resubmitted like any other write. */
    RESUBMITTED_DDL,
    /** Resolved requests are looked up and resubmitted again later, also after the outcome retention. */
    LATE_RESUBMISSION,
    /** Committed request ids are sent with other statements or other parameters. */
    REUSED_ID,
    /** Committed requests are sent by a second user, which the run creates. It has no password. */
    OTHER_USER,
    /** Most request ids are timed, and are set with transaction scope. */
    TIMED_ID,
    /** One look-up resolves all transactions of a pipeline. */
    PIPELINE_LOOK_UP,
    /** BEGIN ... COMMIT with read-dependent writes and savepoints, in atomic mode. */
    INTERACTIVE,
    /** Atomic pipelines with a Flush after each statement. Their connections use neither TLS nor a password. */
    FLUSH,
    /** Explicit transactions start with SELECT ... FOR UPDATE. */
    FOR_UPDATE,
    /** Large transactions continue after a cancel request, a timeout or a refusal. */
    INTERRUPTION,
    /** DDL follows blind writes in a pipeline, runs inside BEGIN, and changes the table of an open transaction. */
    DDL_IN_TRANSACTION,
    /** Views are read under random predicates, and then without them. */
    VIEW_PREDICATE,
    /** Writes to tables with foreign keys, whose checks and cascades race. */
    FOREIGN_KEY,
    /** MERGE into those tables. */
    MERGE,
    /** The queries of a resubmitted block return their first results. A rolling upgrade omits it, because release 0.5.0 runs them again. */
    REPEATED_QUERY,
    /** Each 40001 needs a cause, and no retryable SQLSTATE follows a commit without a request id. A rolling upgrade omits it, because release 0.5.0 breaks both. */
    ERROR_CAUSE
}
