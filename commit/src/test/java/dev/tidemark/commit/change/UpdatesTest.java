package dev.tidemark.commit.change;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.core.Row;
import dev.tidemark.core.Update;
import java.math.BigDecimal;
import java.util.List;
import org.junit.jupiter.api.Test;

class UpdatesTest {
    @Test
    void additiveRowTakesTheKeyThatReplacesAnEqualOne() {
        List<Update> updates =
                List.of(createAdditiveRow("1.0", 1), createAdditiveRow("1.00", 1), createAdditiveRow("1.0", -1));
        assertThat(Updates.sumAdditiveRows(updates, 1)).containsExactly(createAdditiveRow("1.00", 1));
    }

    private static Update createAdditiveRow(String key, long count) {
        return new Update(Row.of(new BigDecimal(key), count), 1);
    }
}
