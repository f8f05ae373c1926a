package dev.tidemark.commit.change;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.commit.format.RowChange;
import dev.tidemark.core.Bytes;
import dev.tidemark.core.KeyCodec;
import dev.tidemark.core.Row;
import dev.tidemark.core.memory.MemoryContext;
import dev.tidemark.core.memory.MemoryPool;
import dev.tidemark.dataflow.source.KeyCondition;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class IndexedChangesTest {
    private static final int ROW_COUNT = 300;
    private static final int VALUE_COUNT = 12;
    private static final int STEP_COUNT = 3_000;

    /** Once the index exists, a read examines only the changes that it selects. */
    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3})
    void candidatesOfRepeatedReadsAreExactlyTheMatches(long seed) {
        Random random = new Random(seed);
        Map<Long, Row> rows = new HashMap<>();
        for (long id = 0; id < ROW_COUNT; id += 2) {
            rows.put(id, createRow(id, random));
        }
        IndexedChanges changes = new IndexedChanges(Map.of(), MemoryContext.UNTRACKED);
        for (int step = 0; step < STEP_COUNT; step++) {
            long id = random.nextInt(ROW_COUNT);
            Row newRow = rows.containsKey(id) && random.nextBoolean() ? null : createRow(id, random);
            changes.applyChange(new RowChange(
                    KeyCodec.encode(id), newRow == null ? rows.remove(id) : rows.put(id, newRow), newRow));
            KeyCondition condition = random.nextBoolean()
                    ? new KeyCondition.Range(List.of(1), createKey(random), createKey(random))
                    : new KeyCondition.Equal(List.of(1), Set.copyOf(List.of(createKey(random), createKey(random))));

            Collection<RowChange> candidates = changes.selectCandidates(condition);

            List<RowChange> expected = changes.getChanges().values().stream()
                    .filter(change -> (change.oldRow() != null && condition.matches(change.oldRow()))
                            || (change.newRow() != null && condition.matches(change.newRow())))
                    .toList();
            assertThat(candidates).containsAll(expected);
            if (step > ROW_COUNT) {
                assertThat(candidates).hasSameSizeAs(expected);
            }
        }
    }

    /** The index of 200,000 changes takes about 20 MiB, and the smaller pool is scarce from 8 MiB on. */
    @ParameterizedTest
    @CsvSource({"16, 1000, false", "16, 200000, false", "64, 1000, true", "64, 200000, true"})
    void indexCountsInThePoolAndExistsOnlyIfItFits(long poolMebibytes, int firstReadRowCount, boolean isIndexed) {
        MemoryContext memory = new MemoryPool(poolMebibytes << 20).openNonBlockingContext();
        IndexedChanges changes = new IndexedChanges(Map.of(), memory);
        KeyCondition condition = new KeyCondition.Equal(List.of(1), Set.of(KeyCodec.encode(1L)));
        int rowCount = 200_000;
        for (long id = 1; id <= rowCount; id++) {
            changes.applyChange(new RowChange(KeyCodec.encode(id), null, Row.of(id, id)));
            for (int readCount = 0; id == firstReadRowCount && readCount < 20; readCount++) {
                changes.selectCandidates(condition);
            }
        }

        assertThat(changes.selectCandidates(condition).size()).isEqualTo(isIndexed ? 1 : rowCount);
        assertThat(memory.getUsedBytes() > 16 << 20).isEqualTo(isIndexed);
        changes.dropIndexes();
        assertThat(memory.getUsedBytes()).isZero();
    }

    private static Row createRow(long id, Random random) {
        return Row.of(id, random.nextInt(VALUE_COUNT) == 0 ? null : random.nextLong(VALUE_COUNT));
    }

    private static Bytes createKey(Random random) {
        return KeyCodec.encode(random.nextLong(VALUE_COUNT));
    }
}
