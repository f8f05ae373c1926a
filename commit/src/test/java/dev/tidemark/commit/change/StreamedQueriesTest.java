package dev.tidemark.commit.change;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.core.SqlType;
import dev.tidemark.core.memory.MemoryContext;
import dev.tidemark.core.memory.MemoryPool;
import dev.tidemark.dataflow.source.KeyCondition;
import dev.tidemark.dataflow.source.ReadSpec;
import dev.tidemark.sql.expression.Expression;
import dev.tidemark.sql.expression.StatementContext;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class StreamedQueriesTest {
    private static final int TABLE_ID = 7;
    private static final int FILTER_BYTES = 100_000;

    /** The small pool runs out before the fixed limit is reached. */
    @ParameterizedTest
    @ValueSource(ints = {8 << 20, 1 << 30})
    void readsWidenToTheirTableInsteadOfGrowingWithoutBound(int poolBytes) {
        MemoryContext memory = new MemoryPool(poolBytes).openNonBlockingContext();
        StreamedQueries queries = new StreamedQueries(memory);
        for (int index = 0; index < 1000; index++) {
            Expression filter =
                    new Expression.IsNull(new Expression.Constant(index + "x".repeat(FILTER_BYTES), SqlType.TEXT));
            queries.add(0, null, StatementContext.EMPTY)
                    .getReads()
                    .add(new ReadSpec(TABLE_ID, KeyCondition.ALL, filter, null));
        }

        List<ReadSpec> reads = queries.collectReads().toSpecs();
        assertThat(reads.size() * (long) FILTER_BYTES).isLessThan(Math.min(poolBytes, 32 << 20));
        assertThat(reads.contains(ReadSpec.of(TABLE_ID, KeyCondition.ALL))).isTrue();
        assertThat(memory.getUsedBytes()).isGreaterThanOrEqualTo((reads.size() - 2L) * FILTER_BYTES);
    }
}
