package dev.tidemark.commit.sequencer;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.commit.format.ControlRecord;
import dev.tidemark.commit.protocol.ChangeCursor;
import dev.tidemark.commit.protocol.RowLocks;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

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

    @Test
    void snapshotGivesTheSameAnswersFromItsStart() {
        Random random = new Random(1);
        long since = 50;
        for (long timestamp = START_TIMESTAMP + 1; timestamp <= 2 * since; timestamp++) {
            recordCommit(drawLocks(random, 0), timestamp);
        }
        LockHistory restored = new LockHistory(history.takeSnapshot(since));

        for (int count = 0; count < 10_000; count++) {
            RowLocks locks = drawLocks(random, random.nextLong(2 * since));
            assertThat(restored.hasConflict(locks))
                    .isEqualTo(locks.snapshotTimestamp() < since || history.hasConflict(locks));
        }
    }

    private void recordCommit(RowLocks locks, long timestamp) {
        history.recordCommit(new ControlRecord.RowsLocked(timestamp, locks.rowIds(), locks.tableIds()));
    }

    private static RowLocks drawLocks(Random random, long snapshotTimestamp) {
        int tableId = TABLE_ID + random.nextInt(10);
        return random.nextInt(10) == 0
                ? new RowLocks(snapshotTimestamp, List.of(), List.of(tableId))
                : lockRow(tableId, random.nextInt(5), snapshotTimestamp);
    }

    private static RowLocks lockRow(int tableId, int keyHash, long snapshotTimestamp) {
        return new RowLocks(snapshotTimestamp, List.of(ChangeCursor.combineIdentity(tableId, keyHash)), List.of());
    }
}
