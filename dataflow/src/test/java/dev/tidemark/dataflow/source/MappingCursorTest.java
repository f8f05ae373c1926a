package dev.tidemark.dataflow.source;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.core.Cancellation;
import dev.tidemark.core.Row;
import dev.tidemark.core.Update;
import dev.tidemark.sql.value.ValueMeter;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class MappingCursorTest {
    @Test
    void batchEndsAfterARowForWhichALargeValueWasComputed() {
        List<Update> input = LongStream.range(0, 100)
                .mapToObj(id -> new Update(Row.of(id), 1))
                .toList();

        try (UpdateCursor cursor = Cursors.mapUpdates(UpdateCursor.of(input), new Cancellation(), (update, output) -> {
            ValueMeter.reserveBytes(update.row().getLong(0) == 9 ? 30_000_000 : 0);
            output.add(update);
        })) {
            assertThat(cursor.next()).isEqualTo(input.subList(0, 10));
            assertThat(cursor.next()).isEqualTo(input.subList(10, 100));
        }
    }
}
