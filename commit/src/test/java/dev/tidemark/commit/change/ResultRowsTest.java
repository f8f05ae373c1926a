package dev.tidemark.commit.change;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.core.Row;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class ResultRowsTest {
    @Test
    void spilledRowsKeepTheirOrderAndHonourRetractions() {
        ResultRows rows = new ResultRows();
        LongStream.range(0, 100_000).forEach(value -> rows.add(Row.of(value), 1));
        rows.add(Row.of(5L), -1);
        rows.add(Row.of(99_998L), -1);
        rows.add(Row.of(-1L), -1);
        rows.add(Row.of(-1L), 1);

        List<Long> values = new ArrayList<>();
        rows.openCursor().drain(update -> values.add(update.row().getLong(0)));

        assertThat(values)
                .isEqualTo(LongStream.range(0, 100_000)
                        .filter(value -> value != 5 && value != 99_998)
                        .boxed()
                        .toList());
    }
}
