package dev.tidemark.commit.change;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tidemark.core.Limits;
import dev.tidemark.core.Row;
import dev.tidemark.core.SqlException;
import dev.tidemark.core.SqlState;
import dev.tidemark.sql.catalog.TableDefinition;
import dev.tidemark.sql.statement.PlannerFixture;
import java.util.ArrayList;
import java.util.List;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.Test;

/** The unique keys that a write adds are limited like its rows, and refused before the write has any effect. */
class UniqueKeySizeTest {
    private static final String PADDED_CODE = "CREATE UNIQUE INDEX ON labels (rpad(code, width))";
    private static final int MAX_WIDTH = Limits.MAX_ROW_BYTES - 16;

    private final List<TableUpdate> updates = new ArrayList<>();

    @Test
    void computedKeyMayBeAsLargeAsARow() {
        TableDefinition labels = createLabels(PADDED_CODE);
        EffectBuilder effect = createEffect(labels);

        assertIsRefused(() -> effect.addOutput(Row.of(null, createLabel("a", MAX_WIDTH + 16), null), 1));
        assertIsRefused(() -> effect.addSideChange(labels, null, createLabel("a", MAX_WIDTH + 16), 1));
        effect.addOutput(Row.of(null, createLabel("a", MAX_WIDTH), null), 1);

        assertThat(updates).hasSize(2);
        assertThat(effect.getRowCount()).isEqualTo(1);
    }

    @Test
    void storedKeyOverTheLimitMayChangeButNotGrow() {
        EffectBuilder effect = createEffect(createLabels(PADDED_CODE));
        Row stored = createLabel("a", 2 * Limits.MAX_UNIQUE_KEY_BYTES_PER_ROW);

        assertIsRefused(() -> effect.addOutput(
                Row.of(stored, createLabel("a", 2 * Limits.MAX_UNIQUE_KEY_BYTES_PER_ROW + 1), null), 1));
        effect.addOutput(Row.of(stored, createLabel("b", 2 * Limits.MAX_UNIQUE_KEY_BYTES_PER_ROW), null), 1);
        effect.addOutput(Row.of(stored, null, null), 1);

        assertThat(effect.getRowCount()).isEqualTo(2);
    }

    @Test
    void sumOfThePlainKeysOfARowIsLimited() {
        EffectBuilder effect = createEffect(createLabels("""
                ALTER TABLE labels ADD UNIQUE (code);
                ALTER TABLE labels ADD UNIQUE (code, width);
                ALTER TABLE labels ADD UNIQUE (width, code)"""));

        assertIsRefused(() -> effect.addOutput(Row.of(null, createLabel("a".repeat(3 << 20), 1), null), 1));
        effect.addOutput(Row.of(null, createLabel("a".repeat(2 << 20), 1), null), 1);

        assertThat(updates).hasSize(4);
    }

    private void assertIsRefused(ThrowingCallable write) {
        assertThatThrownBy(write)
                .isInstanceOfSatisfying(
                        SqlException.class, e -> assertThat(e.getState()).isEqualTo(SqlState.PROGRAM_LIMIT_EXCEEDED));
        assertThat(updates.size()).isZero();
    }

    private EffectBuilder createEffect(TableDefinition table) {
        return new EffectBuilder(table, (_, _) -> {}, updates::add);
    }

    private static TableDefinition createLabels(String constraints) {
        return new PlannerFixture()
                .applyDdl("CREATE TABLE labels (id int PRIMARY KEY, code text, width int); " + constraints)
                .getTable("labels");
    }

    private static Row createLabel(String code, long width) {
        return Row.of(1L, code, width);
    }
}
