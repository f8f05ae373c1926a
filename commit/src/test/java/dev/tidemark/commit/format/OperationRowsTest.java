package dev.tidemark.commit.format;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.core.KeyCodec;
import dev.tidemark.core.Row;
import dev.tidemark.core.Update;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

class OperationRowsTest {
    /** One entry has the halves of several keys if their hashes collide. */
    @Test
    void halvesOfEachKeyAreSummedInAnyOrder() {
        for (int seed = 0; seed < 200; seed++) {
            Random random = new Random(seed);
            List<Update> entry = new ArrayList<>();
            List<StatementChange> expected = new ArrayList<>();
            for (long key = 0; key < 4; key++) {
                for (int correctionCount = random.nextInt(3); correctionCount > 0; correctionCount--) {
                    Row retracted = Row.of(key, (long) random.nextInt(3));
                    entry.addAll(List.of(createHalf(retracted, true), createHalf(retracted, false)));
                }
                Row oldRow = random.nextBoolean() ? Row.of(key, 0L) : null;
                Row newRow = random.nextBoolean() ? Row.of(key, 1L) : null;
                if (oldRow != null) {
                    entry.add(createHalf(oldRow, false));
                }
                if (newRow != null) {
                    entry.add(createHalf(newRow, true));
                }
                if (oldRow != null || newRow != null) {
                    expected.add(new StatementChange(FeedPhase.OPERATION, 7, 0, oldRow, newRow));
                }
            }
            Collections.shuffle(entry, random);

            assertThat(OperationRows.decodeEntry(entry)).as("seed %d", seed).isEqualTo(expected);
        }
    }

    private static Update createHalf(Row row, boolean isAdded) {
        return new Update(OperationRows.encodeHalf(3, 7, KeyCodec.encode(row.getLong(0)), row, isAdded), 1);
    }
}
