package dev.tidemark.commit.sequencer;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.core.KeyCodec;
import dev.tidemark.core.Row;
import dev.tidemark.sql.catalog.SystemTables;
import dev.tidemark.sql.catalog.TableDefinition;
import java.util.Collections;
import org.junit.jupiter.api.Test;

class ContentionTrackerTest {
    private static final TableDefinition TABLE = SystemTables.PERMANENT_OUTCOMES;

    private final ContentionTracker tracker = new ContentionTracker();

    private void recordConflict(String key) {
        tracker.recordConflict(
                TABLE,
                KeyCodec.encode(key),
                Row.of(Collections.nCopies(TABLE.columns().size(), key).toArray()));
    }

    @Test
    void sampledCountsAreCloseToTheTrueOnes() {
        for (int index = 0; index < 300_000; index++) {
            recordConflict(index % 3 == 0 ? "rare" : "frequent");
        }
        assertThat(tracker.getMostContended().keys())
                .satisfiesExactly(
                        key -> assertThat(key.conflictCount()).isBetween(180_000L, 220_000L),
                        key -> assertThat(key.conflictCount()).isBetween(90_000L, 110_000L));
    }

    @Test
    void longKeysAreBoundedByTheirSizeAndKeepTheMostContended() {
        for (int index = 0; index < 1_000; index++) {
            recordConflict("contended");
        }
        for (int index = 0; index < 30; index++) {
            recordConflict(index + "k".repeat(1 << 20));
        }
        assertThat(tracker.getMostContended().keys().stream().map(key -> key.conflictCount() > 1))
                .hasSizeLessThan(12)
                .startsWith(true);
    }
}
