package dev.tidemark.worker.store;

/**
 * The fixed properties of a keyspace.
 *
 * @param servesLookUps whether look-ups of whole keys are frequent enough to pay for Bloom filters and hash tables of them.
 *     Otherwise the filters hold each {@link ScanPrefix}.
 */
public record KeyspaceOptions(ValueKind kind, boolean servesLookUps, Retention retention) {
    /** Which versions a keyspace may discard. */
    public enum Retention {
        /** Those that no read at or after {@code since} can see. */
        VISIBLE_VERSIONS,
        /** Those, and all that were written before the expiry timestamp. */
        UNTIL_EXPIRY,
        /** Those, and all that were written before the purge timestamp. */
        UNTIL_PURGE,
        /** Whole layers that end at or before {@code since}. Each key starts with its timestamp, and has one version. */
        TIME_ORDERED
    }

    boolean isTimeOrdered() {
        return retention == Retention.TIME_ORDERED;
    }

    /** Returns the builder of the filter of a run with at most {@code maxKeyCount} keys. */
    FilterBuilder createFilter(long maxKeyCount) {
        FilterBuilder.Kind scanKind = isTimeOrdered() ? FilterBuilder.Kind.NONE : FilterBuilder.Kind.PREFIXES;
        return new FilterBuilder(servesLookUps ? FilterBuilder.Kind.KEYS : scanKind, maxKeyCount);
    }
}
