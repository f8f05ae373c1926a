package dev.tidemark.commit.disk;

import dev.tidemark.core.SqlError;
import dev.tidemark.core.SqlState;

/**
 * The allowances for the entries after {@code timestamp}, by kind of write.
 *
 * @param stageBytes the quota of each stage that is no deletion
 * @param reclaimableBytes what deleting released files and the history beyond its quota will add to the allowances
 * @param refusesGrowth whether even that leaves no allowance for growth
 * @param detail describes the volume that limits growth
 */
public record DiskLimits(
        long timestamp,
        long growthBytes,
        long updateBytes,
        long stagedDeletionBytes,
        long deletionBytes,
        long stageBytes,
        long reclaimableBytes,
        boolean refusesGrowth,
        String detail) {
    public static final long UNLIMITED_BYTES = Long.MAX_VALUE;
    public static final DiskLimits UNLIMITED = new DiskLimits(
            0, UNLIMITED_BYTES, UNLIMITED_BYTES, UNLIMITED_BYTES, UNLIMITED_BYTES, UNLIMITED_BYTES, 0, false, "");
    private static final String GROWTH_HINT =
            "Nothing was written. Free space with DELETE, TRUNCATE or DROP, or enlarge the"
                    + " disks; writes then resume by themselves.";

    public SqlError createGrowthError() {
        return createError("not enough disk space for this write", GROWTH_HINT);
    }

    public SqlError createStageError() {
        return createError(
                "not enough disk space for a transaction of this size",
                "Nothing was written. One transaction may take half of the space above the watermark. Write fewer rows at a time, free space with DELETE, TRUNCATE or DROP, or enlarge the disks.");
    }

    public SqlError createDeletionError() {
        return createError(
                "not enough disk space to record this deletion",
                "Nothing was written. A deletion needs as much space as its rows until it is compacted. Delete fewer rows at a"
                        + " time, use DROP TABLE, or enlarge the disks.");
    }

    private SqlError createError(String message, String hint) {
        return SqlError.of(SqlState.DISK_FULL, message).withDetail(detail).withHint(hint);
    }
}
