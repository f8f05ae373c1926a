package dev.tidemark.workload.benchmark;

/** The distribution of a statement parameter. */
enum Parameter {
    /** Statement i of n draws from the ith of n key ranges, so a batch is uniform and in ascending lock order. */
    UNIFORM_KEY,
    ZIPF_KEY,
    HOT_KEY,
    /** A new key, ascending within each session. */
    SEQUENCE,
    DEPOT;

    static final int DEPOT_COUNT = 500;

    /** The distance between the first sequence values of two sessions. */
    static final long SEQUENCE_STRIDE = 1L << 40;
}
