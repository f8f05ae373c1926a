package dev.tidemark.dataflow.sort;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.core.Cancellation;
import dev.tidemark.core.Row;
import dev.tidemark.core.Update;
import dev.tidemark.core.memory.MemoryPool;
import dev.tidemark.dataflow.DataflowLimits;
import dev.tidemark.dataflow.FakeDatabase;
import dev.tidemark.dataflow.source.RowOrder;
import dev.tidemark.dataflow.source.UpdateCursor;
import dev.tidemark.sql.plan.SortKey;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.StringLength;
import net.jqwik.api.constraints.WithNull;
import org.junit.jupiter.api.Test;

class ExternalSortTest {
    @Test
    void spilledRunsMergeInOrderAndReleaseTheirMemory() {
        Random random = new Random(1);
        List<Update> input = Stream.generate(
                        () -> new Update(Row.of(random.nextLong(), "padding"), 1 + random.nextInt(2)))
                .limit(50_000)
                .toList();
        MemoryPool pool = new MemoryPool(1 << 20);
        DataflowLimits limits = new DataflowLimits(
                pool.openContext(Cancellation::new, 0), FakeDatabase.EXECUTORS, 1 << 20, 1, 1, 1, 1, 1 << 19);

        List<Update> output = new ArrayList<>();
        new ExternalSort(List.of(new SortKey(0, true, true)), limits)
                .sort(UpdateCursor.of(input))
                .drain(output::add);

        assertThat(output)
                .isEqualTo(input.stream()
                        .sorted(Comparator.<Update>comparingLong(
                                        update -> update.row().getLong(0))
                                .reversed())
                        .toList());
        assertThat(pool.getUsedBytes()).isZero();
    }

    @Property(seed = "1", tries = 200)
    void orderEqualsThatOfTheComparator(
            @ForAll List<@WithNull @StringLength(max = 2) String> values,
            @ForAll boolean descending,
            @ForAll boolean nullsFirst) {
        List<SortKey> order = List.of(new SortKey(0, descending, nullsFirst), new SortKey(1, false, false));
        List<Update> input = IntStream.range(0, values.size())
                .mapToObj(index -> new Update(Row.of(values.get(index), (long) -index), 1))
                .toList();

        List<Update> output = new ArrayList<>();
        new ExternalSort(order, DataflowLimits.DEFAULT)
                .sort(UpdateCursor.of(input))
                .drain(output::add);

        assertThat(output)
                .isSortedAccordingTo(Comparator.comparing(Update::row, new RowOrder(order)))
                .hasSameSizeAs(input);
    }
}
