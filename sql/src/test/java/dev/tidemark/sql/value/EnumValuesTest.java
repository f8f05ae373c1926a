package dev.tidemark.sql.value;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.core.KeyCodec;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class EnumValuesTest {
    /** The first steps repeat one position, which exhausts the digits there. */
    @ParameterizedTest
    @ValueSource(ints = {0, 1, 2, 93, 94, 9_000})
    void valuesSortInDeclaredOrderAndNeverChange(int initialCount) {
        Random random = new Random(initialCount);
        List<String> labels = new ArrayList<>(IntStream.range(0, initialCount)
                .mapToObj(index -> "~ " + -index)
                .toList());
        List<String> values = EnumValues.createValues(labels);
        for (int step = 0; step < 1_000; step++) {
            int index = switch (step / 200) {
                case 0 -> 0;
                case 1 -> labels.size();
                case 2 -> labels.size() / 2;
                default -> random.nextInt(labels.size() + 1);
            };
            labels.add(index, " !" + step);
            List<String> extended = EnumValues.insertValue(values, index, labels.get(index));
            List<String> others = new ArrayList<>(extended);
            others.remove(index);
            assertThat(others).isEqualTo(values);
            values = extended;
        }
        assertThat(values.stream().map(KeyCodec::encode).sorted().toList())
                .isEqualTo(values.stream().map(KeyCodec::encode).toList());
        assertThat(values.stream().map(EnumValues::getLabel).toList()).isEqualTo(labels);
    }
}
