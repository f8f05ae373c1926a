package dev.tidemark.workload.history;

import com.google.common.collect.Comparators;
import java.time.Duration;
import java.util.Set;

/** What a history run sends, and the retentions that its cluster is configured with. */
record HistoryOptions(
        Set<Feature> features, Duration outcomeRetention, Duration historyRetention, boolean hasLongFaults) {
    private static final Duration DEFAULT_OUTCOME_RETENTION = Duration.ofSeconds(600);
    private static final Duration DEFAULT_HISTORY_RETENTION = Duration.ofSeconds(60);
    private static final Duration MAX_SOCKET_TIMEOUT = Duration.ofSeconds(20);
    private static final Duration EXPIRY_DELAY = Duration.ofSeconds(20);
    private static final Duration RECOVERY_TIMEOUT = Duration.ofSeconds(120);

    static HistoryOptions ofDefaultRetentions(Set<Feature> features) {
        return new HistoryOptions(features, DEFAULT_OUTCOME_RETENTION, DEFAULT_HISTORY_RETENTION, false);
    }

    boolean hasFeature(Feature feature) {
        return features.contains(feature);
    }

    boolean hasAudits() {
        return hasFeature(Feature.LATE_RESUBMISSION) || hasFeature(Feature.REUSED_ID) || hasFeature(Feature.OTHER_USER);
    }

    /** Returns whether {@code operation} may be sent again under its request id. */
    boolean mayResubmit(Operation operation) {
        return operation.getWriteCount() > 0
                && operation.kind().commitsOnSuccess()
                && operation.kind() != Operation.Kind.INTERRUPTED_COMMIT
                && (operation.kind() != Operation.Kind.DDL || hasFeature(Feature.RESUBMITTED_DDL));
    }

    /** Leaves a session time for two submissions and a look-up before their outcome expires. */
    Duration getSocketTimeout() {
        return Comparators.min(MAX_SOCKET_TIMEOUT, outcomeRetention.dividedBy(4));
    }

    /** Returns the time after which even the fence of a request that timed out is past the retention. */
    Duration getLongFaultDuration() {
        return getSocketTimeout().plus(outcomeRetention).plus(EXPIRY_DELAY);
    }

    /** Returns how long a session repeats a connection attempt or a look-up. */
    Duration getRetryTimeout() {
        return RECOVERY_TIMEOUT.plus(hasLongFaults ? getLongFaultDuration() : Duration.ZERO);
    }
}
