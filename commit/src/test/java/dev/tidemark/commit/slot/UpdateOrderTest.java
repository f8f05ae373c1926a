package dev.tidemark.commit.slot;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.commit.slot.UpdateOrder.Part;
import dev.tidemark.commit.slot.UpdateOrder.Step;
import dev.tidemark.core.Bytes;
import dev.tidemark.core.KeyCodec;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.stream.IntStream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.IntRange;

class UpdateOrderTest {
    @Property(seed = "1", tries = 2_000)
    void noStepAcquiresAKeyThatAnotherRowHas(
            @ForAll long seed,
            @ForAll @IntRange(max = 12) int rowCount,
            @ForAll @IntRange(min = 1, max = 3) int keyCount) {
        Random random = new Random(seed);
        List<UniqueKeys.Transfer> updates = IntStream.range(0, rowCount)
                .mapToObj(_ -> new UniqueKeys.Transfer(new ArrayList<>(), new ArrayList<>()))
                .toList();
        Set<Bytes> usedKeys = new HashSet<>();
        for (int keyIndex = 0; keyIndex < keyCount; keyIndex++) {
            List<Integer> values =
                    new ArrayList<>(IntStream.range(0, rowCount + 2).boxed().toList());
            Collections.shuffle(values, random);
            for (int index = 0; index < rowCount; index++) {
                usedKeys.add(encodeKey(keyIndex, index));
                if (values.get(index) != index) {
                    updates.get(index).releasedKeys().add(encodeKey(keyIndex, index));
                    updates.get(index).acquiredKeys().add(encodeKey(keyIndex, values.get(index)));
                }
            }
        }

        List<Integer> completedIndexes = new ArrayList<>();
        for (Step step : UpdateOrder.orderUpdates(updates)) {
            UniqueKeys.Transfer update = updates.get(step.index());
            if (step.part() != Part.INSERTION) {
                assertThat(update.releasedKeys()).allMatch(usedKeys::remove);
            }
            if (step.part() != Part.DELETION) {
                assertThat(update.acquiredKeys()).allMatch(usedKeys::add);
                completedIndexes.add(step.index());
            }
        }
        assertThat(completedIndexes)
                .containsExactlyInAnyOrderElementsOf(
                        IntStream.range(0, rowCount).boxed().toList());
    }

    private static Bytes encodeKey(int keyIndex, int value) {
        return KeyCodec.encode(100L * keyIndex + value);
    }
}
