package dev.tidemark.workload.freight;

import com.google.common.collect.Sets;
import java.util.Locale;
import java.util.Set;

/** The kinds of request whose latencies are recorded separately. */
enum RequestKind {
    UPDATE_BY_KEY,
    UPDATE_BY_INDEX,
    UPDATE_SUBQUERY,
    INSERT_SELECT,
    PIPELINE_BLIND,
    PIPELINE_SPLIT,
    PIPELINE_ATOMIC,
    READ_BY_KEY,
    READ_VIEW,
    INGEST,
    EXPIRY,
    HOLD_UPDATE,
    PROBE;

    static final Set<RequestKind> CORRECTIONS =
            Sets.immutableEnumSet(UPDATE_BY_KEY, UPDATE_BY_INDEX, UPDATE_SUBQUERY, INSERT_SELECT);

    static final Set<RequestKind> READS = Sets.immutableEnumSet(READ_BY_KEY, READ_VIEW);

    String getLabel() {
        return name().toLowerCase(Locale.ROOT);
    }
}
