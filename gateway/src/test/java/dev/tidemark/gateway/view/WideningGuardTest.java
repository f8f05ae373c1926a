package dev.tidemark.gateway.view;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tidemark.core.Row;
import dev.tidemark.core.SqlException;
import dev.tidemark.core.SqlState;
import dev.tidemark.core.Update;
import dev.tidemark.dataflow.source.DataSource;
import dev.tidemark.dataflow.source.KeyCondition;
import dev.tidemark.dataflow.source.ReadSpec;
import dev.tidemark.dataflow.source.UpdateCursor;
import java.util.Collections;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class WideningGuardTest {
    private static final Row MEGABYTE_ROW = Row.wrapEncoded(new byte[1 << 20]);
    private static final long UNCHECKED_ROW_COUNT = WideningGuard.MAX_UNCHECKED_BYTES >> 20;

    @ParameterizedTest
    @ValueSource(ints = {1, 100})
    void outputIsLimitedByTheLargerOfTheFixedSizeAndAMultipleOfTheInput(int inputRowCount) {
        WideningGuard guard = new WideningGuard();
        DataSource source = guard.observeSource(new DataSource() {
            @Override
            public UpdateCursor read(ReadSpec spec, long timestamp) {
                return UpdateCursor.of(Collections.nCopies(inputRowCount, new Update(MEGABYTE_ROW, 1)));
            }

            @Override
            public UpdateCursor readChanges(ReadSpec spec, long afterTimestamp, long timestamp) {
                return read(spec, timestamp);
            }
        });
        source.readChanges(ReadSpec.of(1, KeyCondition.ALL), 0, 1).drain(_ -> {});

        long allowedRowCount = Math.max(UNCHECKED_ROW_COUNT, (long) WideningGuard.MAX_WIDENING_FACTOR * inputRowCount);
        LongStream.range(0, allowedRowCount).forEach(_ -> guard.countWrittenRow(MEGABYTE_ROW));
        assertThatThrownBy(() -> guard.countWrittenRow(MEGABYTE_ROW))
                .isInstanceOfSatisfying(
                        SqlException.class, e -> assertThat(e.getState()).isEqualTo(SqlState.PROGRAM_LIMIT_EXCEEDED));
    }
}
