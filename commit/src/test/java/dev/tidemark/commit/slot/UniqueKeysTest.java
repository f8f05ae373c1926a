package dev.tidemark.commit.slot;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.core.Row;
import dev.tidemark.core.SqlType;
import dev.tidemark.sql.plan.LinearPlan;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class UniqueKeysTest {
    @Test
    void transferHasTheSameSizeForKeysOfAnyLength() {
        UniqueKeys keys = new UniqueKeys(new PublishedTable(
                1,
                "seats",
                List.of(),
                false,
                List.of(),
                Map.of(),
                false,
                List.of(LinearPlan.createColumns(List.of(SqlType.TEXT))),
                List.of()));
        String prefix = "x".repeat(100_000);

        UniqueKeys.Transfer first = keys.computeTransfer(Row.of(prefix + 1), Row.of(prefix + 2));
        UniqueKeys.Transfer second = keys.computeTransfer(Row.of(prefix + 2), Row.of(prefix + 3));

        assertThat(first.releasedKeys().getFirst().getArray().length).isEqualTo(16);
        assertThat(first.acquiredKeys().getFirst().getArray().length).isEqualTo(16);
        assertThat(first.acquiredKeys()).isEqualTo(second.releasedKeys()).isNotEqualTo(second.acquiredKeys());
    }
}
