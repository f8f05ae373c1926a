package dev.tidemark.dataflow.operator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.core.Cancellation;
import dev.tidemark.core.Row;
import dev.tidemark.core.Update;
import dev.tidemark.dataflow.source.Cursors;
import dev.tidemark.dataflow.source.UpdateBatch;
import dev.tidemark.dataflow.source.UpdateCursor;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.stream.LongStream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;

class BatchSizeTest {
    private static final List<String> VALUES = List.of("", "x".repeat(3000), "y".repeat(700_000));

    @Property(seed = "1", tries = 20)
    void mappedBatchesKeepTheOrderAndExceedTheLimitsByAtMostOneRow(@ForAll long seed) {
        Random random = new Random(seed);
        List<Update> input = LongStream.range(0, 30)
                .mapToObj(index -> new Update(Row.of(index, VALUES.get(random.nextInt(3))), random.nextInt(3000)))
                .toList();
        List<Update> expected = input.stream()
                .flatMap(update -> Collections.nCopies((int) update.diff(), update).stream())
                .toList();
        assertBatches(Cursors.fromIterator(expected.iterator()), expected);
        assertBatches(
                Cursors.mapUpdates(
                        UpdateCursor.of(input),
                        new Cancellation(),
                        (update, output) -> output.addAll(Collections.nCopies((int) update.diff(), update))),
                expected);
    }

    private static void assertBatches(UpdateCursor cursor, List<Update> expected) {
        List<Update> output = new ArrayList<>();
        for (List<Update> batch = cursor.next(); batch != null; batch = cursor.next()) {
            long textBytes = batch.stream()
                    .limit(Math.max(0, batch.size() - 1))
                    .mapToLong(update -> String.valueOf(update.row().get(1)).length())
                    .sum();
            assertThat(batch.size()).isLessThanOrEqualTo(UpdateBatch.MAX_ROW_COUNT);
            assertThat(textBytes).isLessThan(UpdateBatch.MAX_BYTES);
            output.addAll(batch);
        }
        assertThat(output.equals(expected)).isTrue();
    }
}
