package dev.tidemark.commit.sequencer;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.commit.protocol.ChangeCursor;
import dev.tidemark.commit.protocol.RowLocks;
import java.util.List;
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
        history.recordCommit(lockRow(TABLE_ID, -1, START_TIMESTAMP), 20);
        assertThat(history.hasConflict(lockRow(TABLE_ID, -2, 19))).isFalse();

        for (int keyHash = 0; keyHash < LockHistory.MAX_ROW_COUNT; keyHash++) {
            history.recordCommit(lockRow(TABLE_ID + 1, keyHash, 20), 21 + keyHash);
        }

        assertThat(history.hasConflict(lockRow(TABLE_ID, -1, 19))).isTrue();
        assertThat(history.hasConflict(lockRow(TABLE_ID, -1, 20))).isFalse();
        assertThat(history.hasConflict(lockRow(TABLE_ID + 1, -1, 19))).isFalse();
    }

    private static RowLocks lockRow(int tableId, int keyHash, long snapshotTimestamp) {
        return new RowLocks(snapshotTimestamp, List.of(ChangeCursor.combineIdentity(tableId, keyHash)), List.of());
    }
}
