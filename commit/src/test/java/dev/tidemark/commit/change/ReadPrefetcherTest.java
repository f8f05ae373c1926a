package dev.tidemark.commit.change;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.core.Cancellation;
import dev.tidemark.core.Row;
import dev.tidemark.core.SqlError;
import dev.tidemark.core.SqlState;
import dev.tidemark.core.memory.MemoryContext;
import dev.tidemark.core.memory.MemoryPool;
import dev.tidemark.dataflow.DataflowLimits;
import dev.tidemark.dataflow.FakeDatabase;
import dev.tidemark.dataflow.source.DataSource;
import dev.tidemark.sql.catalog.Catalog;
import dev.tidemark.sql.expression.StatementContext;
import dev.tidemark.sql.statement.Action;
import dev.tidemark.sql.statement.PlannerFixture;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

class ReadPrefetcherTest {
    /** Each further statement would wait for memory again, for up to 30 s. */
    @Test
    void stopsAtTheFirstStatementThatIsRefusedMemory() {
        PlannerFixture schema = new PlannerFixture().applyDdl("CREATE TABLE scans (id int PRIMARY KEY)");
        Catalog catalog = schema.getCatalog();
        ExecutablePlan insertion = ExecutablePlan.compile(
                ((Action.Write) schema.planStatement("INSERT INTO scans VALUES (1)")
                                .action())
                        .plan(),
                catalog);
        MemoryContext memory = new MemoryPool(8 << 20).openNonBlockingContext();
        memory.addBytes(8 << 20);
        Host host = new Host(new FakeDatabase(catalog, 0), memory);

        try (LiveTransaction transaction = new LiveTransaction(host, catalog, 0, WorkingSet.of(List.of()), false)) {
            for (int index = 0; index < 3; index++) {
                transaction.add(LiveStatement.create(insertion, StatementContext.EMPTY, null));
            }
            transaction.prefetchReads();

            assertThat(transaction.getStatements())
                    .extracting(LiveStatement::isHydrated)
                    .containsExactly(true, false, false);
            transaction.evaluateStatements();
            assertThat(transaction.getError().state()).isEqualTo(SqlState.OUT_OF_MEMORY);
        }
    }

    private record Host(DataSource getSource, MemoryContext memory) implements TransactionHost {
        @Override
        public Cancellation getCancellation() {
            return new Cancellation();
        }

        @Override
        public RequestLimits getLimits() {
            return RequestLimits.DEFAULT;
        }

        @Override
        public DataflowLimits getDataflowLimits() {
            return DataflowLimits.DEFAULT.withMemory(memory);
        }

        @Override
        public void stageUpdate(TableUpdate update) {
            throw new UnsupportedOperationException();
        }

        @Override
        public @Nullable SqlError validateStage(long timestamp) {
            throw new UnsupportedOperationException();
        }

        @Override
        public long allocateSequenceValue(int sequenceId, long expectedCount) {
            throw new UnsupportedOperationException();
        }

        @Override
        public List<Row> readSystemRelation(String name, Row arguments) {
            throw new UnsupportedOperationException();
        }
    }
}
