package dev.tidemark.commit.change;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.core.SqlState;
import dev.tidemark.core.memory.MemoryContext;
import dev.tidemark.core.memory.MemoryPool;
import dev.tidemark.dataflow.FakeDatabase;
import dev.tidemark.sql.catalog.Catalog;
import dev.tidemark.sql.expression.StatementContext;
import dev.tidemark.sql.statement.Action;
import dev.tidemark.sql.statement.PlannerFixture;
import java.util.List;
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
        LimitedHost host = new LimitedHost(new FakeDatabase(catalog, 0), memory);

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
}
