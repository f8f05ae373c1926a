package dev.tidemark.commit.change;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.core.memory.MemoryContext;
import dev.tidemark.core.memory.MemoryPool;
import dev.tidemark.dataflow.FakeDatabase;
import dev.tidemark.sql.expression.StatementContext;
import dev.tidemark.sql.statement.Action;
import dev.tidemark.sql.statement.PlannerFixture;
import org.junit.jupiter.api.Test;

class RetainedUpdatesTest {
    @Test
    void writeFreesItsUpdatesBeforeItsTransactionOutgrowsThePool() {
        PlannerFixture schema = new PlannerFixture().applyDdl("CREATE TABLE scans (id int PRIMARY KEY)");
        Action.Write write = (Action.Write) schema.planStatement("INSERT INTO scans SELECT generate_series(1, 200000)")
                .action();
        MemoryContext memory = new MemoryPool(128 << 20).openNonBlockingContext();
        memory.addBytes(90 << 20);
        LimitedHost host = new LimitedHost(new FakeDatabase(schema.getCatalog(), 0), memory);
        LiveStatement insertion = LiveStatement.create(
                ExecutablePlan.compile(write.plan(), schema.getCatalog()), StatementContext.EMPTY, null);

        try (LiveTransaction transaction = new LiveTransaction(host, schema.getCatalog(), 0, new WorkingSet(), false)) {
            transaction.add(insertion);
            transaction.evaluateStatements();

            assertThat(transaction.getError()).isNull();
            assertThat(insertion.getRowCount()).isEqualTo(200_000);
            assertThat(insertion.isOnlyStaged()).isTrue();
        }
    }
}
