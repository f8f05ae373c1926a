package dev.tidemark.workload.history;

import java.util.List;

/** What a look-up says of one transaction. The timestamp and the row count are meaningful only if it has committed. */
record OutcomeLookup(String status, long commitTimestamp, long rowCount) {
    static final String COMMITTED = "committed";
    static final String NOT_COMMITTED = "not_committed";
    static final String UNKNOWN = "unknown";

    boolean isCommitted() {
        return status.equals(COMMITTED);
    }

    boolean isUnknown() {
        return status.equals(UNKNOWN);
    }

    static List<Long> getCommitTimestamps(List<OutcomeLookup> outcomes) {
        return outcomes.stream()
                .filter(OutcomeLookup::isCommitted)
                .map(OutcomeLookup::commitTimestamp)
                .toList();
    }
}
