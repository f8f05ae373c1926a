package dev.tidemark.commit.sequencer;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.commit.protocol.RowLock;
import dev.tidemark.commit.protocol.RowLocks;
import dev.tidemark.sql.syntax.LockingClause.Mode;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class LockHistoryTest {
    private static final long START_TIMESTAMP = 10;
    private static final int TABLE_ID = 100;

    private final LockHistory history = new LockHistory(START_TIMESTAMP);

    @Test
    void snapshotBeforeTheSequencerStartedConflicts() {
        assertThat(history.hasConflict(lockRow(TABLE_ID, 1, START_TIMESTAMP - 1)))
                .isTrue();
        assertThat(history.hasConflict(lockRow(TABLE_ID, 1, START_TIMESTAMP))).isFalse();
    }

    @Test
    void evictedLockConflictsWithOlderSnapshotsOfItsTable() {
        recordCommit(lockRow(TABLE_ID, -1, START_TIMESTAMP), 20);
        assertThat(history.hasConflict(lockRow(TABLE_ID, -2, 19))).isFalse();

        for (int keyHash = 0; keyHash < LockHistory.MAX_ROW_COUNT; keyHash++) {
            recordCommit(lockRow(TABLE_ID + 1, keyHash, 20), 21 + keyHash);
        }

        assertThat(history.hasConflict(lockRow(TABLE_ID, -1, 19))).isTrue();
        assertThat(history.hasConflict(lockRow(TABLE_ID, -1, 20))).isFalse();
        assertThat(history.hasConflict(lockRow(TABLE_ID + 1, -1, 19))).isFalse();
    }

    @ParameterizedTest
    @EnumSource
    void committedLockConflictsOnlyInConflictingModes(Mode committedMode) {
        recordCommit(lockRow(TABLE_ID, 1, committedMode, START_TIMESTAMP), 20);
        for (Mode mode : Mode.values()) {
            assertThat(history.hasConflict(lockRow(TABLE_ID, 1, mode, 19)))
                    .isEqualTo(mode.conflictsWith(committedMode));
            assertThat(history.hasConflict(lockRow(TABLE_ID, 1, mode, 20))).isFalse();
        }
    }

    @Test
    void snapshotGivesTheSameAnswersFromItsStart() {
        Random random = new Random(1);
        long since = 50;
        for (long timestamp = START_TIMESTAMP + 1; timestamp <= 2 * since; timestamp++) {
            recordCommit(drawLocks(random, 0), timestamp);
        }
        LockHistory restored = new LockHistory(history.takeSnapshot(since));

        for (int count = 0; count < 10_000; count++) {
            RowLocks.Held locks = drawLocks(random, random.nextLong(2 * since));
            assertThat(restored.hasConflict(locks))
                    .isEqualTo(locks.grantTimestamp() < since || history.hasConflict(locks));
        }
    }

    private void recordCommit(RowLocks.Held locks, long timestamp) {
        history.recordCommit(LockHistory.createRecord(locks, timestamp));
    }

    private static RowLocks.Held drawLocks(Random random, long snapshotTimestamp) {
        int tableId = TABLE_ID + random.nextInt(10);
        return random.nextInt(10) == 0
                ? new RowLocks.Held(snapshotTimestamp, List.of(), List.of(tableId))
                : lockRow(tableId, random.nextInt(5), snapshotTimestamp);
    }

    private static RowLocks.Held lockRow(int tableId, int keyHash, long snapshotTimestamp) {
        return lockRow(tableId, keyHash, Mode.UPDATE, snapshotTimestamp);
    }

    /** The ids of one row in all modes are consecutive, so the hashes of two rows differ by more. */
    private static RowLocks.Held lockRow(int tableId, int keyHash, Mode mode, long grantTimestamp) {
        long lockId = (long) keyHash * Mode.values().length << Integer.SIZE;
        return new RowLocks.Held(grantTimestamp, List.of(new RowLock(tableId, lockId, mode)), List.of());
    }
}
