package dev.tidemark.workload.history;

import static dev.tidemark.workload.history.StatementShape.drawStatement;
import static dev.tidemark.workload.history.StatementShape.of;

import dev.tidemark.workload.client.Sql;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.random.RandomGenerator;

/**
 * Draws transactions that cross the size at which they are staged, and continue after failed statements. One session sends them and
 * no other writes {@code history_batches}, so that they commit although they are large.
 */
final class BatchTransactions {
    static final String OVERSIZED_VALUE = "repeat('x', 5000000)";

    /** The first statement takes the snapshot, and makes the transaction a write whatever else fails. */
    private static final List<StatementShape> FIRST_WRITES = List.of(
            of(
                    1,
                    "INSERT INTO history_batches (id, amount) VALUES ({dock}, {amount}) ON CONFLICT (id) DO UPDATE SET amount = excluded.amount"));

    private static final List<StatementShape> LARGE_WRITES = List.of(
            of(
                    6,
                    "INSERT INTO history_batches (id, amount) SELECT n + {unusedFlag}, n % 500 FROM history_numbers WHERE n <= {batchSize}"),
            of(
                    1,
                    "INSERT INTO history_batches (id, amount) SELECT n % 8192 + {unusedFlag}, 1 FROM history_numbers WHERE n <= {batchSize}"),
            of(2, "UPDATE history_batches SET amount = (amount + {amount}) % 500 WHERE amount < {cutoff}"),
            of(1, "DELETE FROM history_batches WHERE amount > {amount}"));

    private static final List<StatementShape> SMALL_STATEMENTS = List.of(
            of(3, "UPDATE history_batches SET payload = " + OVERSIZED_VALUE + " WHERE id = {dock}"),
            of(2, "UPDATE history_batches SET amount = amount + 1 WHERE id = {dock} RETURNING amount"),
            of(1, "DELETE FROM history_batches WHERE id = {dock}"),
            of(2, "INSERT INTO history_numbers VALUES (1); UPDATE history_batches SET amount = 0 WHERE id = 1"),
            of(1, "SELECT count(*), sum(amount) FROM history_batches"),
            of(1, "SELECT count(*) FROM history_batches WHERE amount = {amount}"),
            of(1, "SELECT * FROM history_batch_totals"));

    /** Statements that depend on the DDL of another session. */
    private static final List<StatementShape> SCHEMA_STATEMENTS = List.of(
            of(3, "SELECT amount, label FROM history_batches WHERE id = 1"),
            of(2, "UPDATE history_batches SET label = label + 1 WHERE id = {dock} RETURNING label"));

    /** Statements that are sent in this order. They leave the schema as it was, and a row that depends on their new objects. */
    private static final List<StatementShape> MIGRATION = List.of(
            of(1, "CREATE TABLE history_batch_copies (id bigint PRIMARY KEY, amount bigint)"),
            of(1, "INSERT INTO history_batch_copies SELECT id, amount FROM history_batches WHERE amount < {cutoff}"),
            of(1, "ALTER TABLE history_batch_copies ADD COLUMN bonus bigint NOT NULL DEFAULT 3"),
            of(1, "UPDATE history_batch_copies SET bonus = amount + 1 WHERE amount > {amount}"),
            of(
                    1,
                    "UPDATE history_batches SET amount = (SELECT coalesce(sum(bonus), 0) % 500 FROM history_batch_copies) WHERE id = {dock}"),
            of(1, "DROP TABLE history_batch_copies"),
            of(1, "SAVEPOINT migration"),
            of(1, "ALTER TABLE history_batches ADD COLUMN bonus bigint NOT NULL DEFAULT 3"),
            of(1, "UPDATE history_batches SET bonus = amount WHERE amount < {cutoff}"),
            of(1, "SELECT count(*), sum(bonus) FROM history_batches WHERE bonus > {amount}"),
            of(1, "ROLLBACK TO SAVEPOINT migration"));

    private BatchTransactions() {}

    static Operation drawTransaction(Set<Feature> features, RandomGenerator random) {
        if (random.nextInt(3) == 0) {
            return Operation.of(
                    Operation.Kind.SWEEP,
                    PlannedTransaction.Type.DEPENDENT,
                    List.of(Sql.of("DELETE FROM history_batches WHERE id > ?", HistorySchema.DOCK_COUNT)));
        }
        List<Sql> statements = new ArrayList<>(List.of(drawStatement(FIRST_WRITES, random)));
        for (int remaining = random.nextInt(1, 4); remaining > 0; remaining--) {
            List<Sql> section = new ArrayList<>();
            Sql write = drawStatement(LARGE_WRITES, random);
            if (random.nextInt(3) > 0) {
                int delayMillis = 1 + random.nextInt(1 << random.nextInt(2, 8));
                section.add(new Interruption(random.nextBoolean(), delayMillis).appendComment(write));
            }
            if (section.isEmpty() || random.nextInt(3) == 0) {
                section.add(write);
            }
            section.add(drawStatement(SMALL_STATEMENTS, random));
            if (features.contains(Feature.DDL_IN_TRANSACTION) && random.nextBoolean()) {
                section.add(drawStatement(SCHEMA_STATEMENTS, random));
            }
            section.replaceAll(Statements::markRecoverable);
            if (features.contains(Feature.DDL_IN_TRANSACTION) && random.nextInt(3) == 0) {
                MIGRATION.forEach(shape -> section.add(drawStatement(List.of(shape), random)));
            }
            if (random.nextInt(6) == 0) {
                section.addFirst(Sql.of("SAVEPOINT section"));
                section.add(Sql.of("ROLLBACK TO SAVEPOINT section"));
            }
            statements.addAll(section);
        }
        return Operation.of(Operation.Kind.INTERRUPTED_COMMIT, PlannedTransaction.Type.DEPENDENT, statements);
    }
}
