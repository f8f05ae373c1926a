package dev.tidemark.commit.slot;

import dev.tidemark.core.SqlError;
import dev.tidemark.core.SqlException;
import dev.tidemark.core.SqlState;
import java.util.Collections;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * A replication slot.
 *
 * @param id distinguishes slots that have had the same name
 * @param term that of the log when the slot was created
 * @param publicationNames those whose tables it holds and numbers; empty for all, until its first stream names some
 * @param isStreamed whether a consumer may know positions that were counted from a restart point
 * @param restart the changes after it stay readable
 * @param confirmedPosition the consumer needs no transaction that ends at or before it. It is at least that of {@code restart}.
 * @param invalidation null while the slot is valid
 */
public record Slot(
        String name,
        long id,
        long term,
        Set<String> publicationNames,
        boolean isStreamed,
        RestartPoint restart,
        long confirmedPosition,
        @Nullable Invalidation invalidation) {
    /** Why a slot can deliver no more changes. */
    public enum Invalidation {
        SIZE_LIMIT("wal_removed", "its history exceeded max_slot_wal_keep_size or its share of a disk"),
        SCHEMA_LIMIT("too_many_schema_changes", "its consumer fell behind by too many changes of table definitions"),
        RESTORE("restore", "a backup was restored into the cluster"),
        FORCE_REJOIN("force_rejoin", "the log may have lost transactions in a force-rejoin");

        private final String code;
        private final String description;

        Invalidation(String code, String description) {
            this.code = code;
            this.description = description;
        }

        /** Returns the value of {@code pg_replication_slots.invalidation_reason}. */
        public String getCode() {
            return code;
        }
    }

    public boolean isValid() {
        return invalidation == null;
    }

    public double computeLagSeconds(long lastTimestamp) {
        return (lastTimestamp - restart.timestamp()) / 1e6;
    }

    public void checkValid() {
        if (invalidation != null) {
            throw SqlError.of(
                            SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
                            "can no longer access replication slot \"" + name + "\"")
                    .withDetail("This replication slot has been invalidated because " + invalidation.description + ".")
                    .withHint("Drop the slot, create it again, and copy the tables at its snapshot.")
                    .toException();
        }
    }

    public static SqlException createMissingError(String name) {
        return new SqlException(SqlState.UNDEFINED_OBJECT, "replication slot \"" + name + "\" does not exist");
    }

    /** Returns whether the slot holds and numbers the changes of {@code table}. */
    public boolean includesTable(PublishedTable table) {
        return publicationNames.isEmpty()
                || !Collections.disjoint(
                        publicationNames, table.operationsByPublication().keySet());
    }

    /** An earlier reason stays. */
    public Slot invalidate(Invalidation reason) {
        return isValid()
                ? new Slot(name, id, term, publicationNames, isStreamed, restart, confirmedPosition, reason)
                : this;
    }

    Slot startStream(Set<String> requestedNames) {
        return new Slot(
                name,
                id,
                term,
                publicationNames.isEmpty() ? requestedNames : publicationNames,
                true,
                restart,
                confirmedPosition,
                invalidation);
    }

    /** A confirmation that arrives late has no effect. */
    Slot confirm(RestartPoint newRestart, long position) {
        return new Slot(
                name,
                id,
                term,
                publicationNames,
                isStreamed,
                newRestart.timestamp() > restart.timestamp() ? newRestart : restart,
                Math.max(confirmedPosition, position),
                invalidation);
    }
}
