package dev.tidemark.workload.history;

import dev.tidemark.workload.client.Sql;
import dev.tidemark.workload.history.Operation.Kind;
import dev.tidemark.workload.history.PlannedTransaction.Type;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Queue;
import java.util.Set;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Draws random operations. Confined to one thread. */
final class OperationGenerator {
    private final RandomGenerator random;
    private final Set<Feature> features;

    /** The rest of a sequence of operations. */
    private final Queue<Operation> queuedOperations = new ArrayDeque<>();

    OperationGenerator(RandomGenerator random, Set<Feature> features) {
        this.random = random;
        this.features = features;
    }

    /** Draws an operation for a session in atomic or split mode. */
    Operation drawOperation(boolean atomicMode) {
        if (queuedOperations.isEmpty() && drawFeature(Feature.VIEW_PREDICATE, 20)) {
            queueViewReads(atomicMode);
        }
        if (!queuedOperations.isEmpty()) {
            return queuedOperations.remove();
        } else if (drawFeature(Feature.COPY, 100)) {
            return Operation.of(Kind.COPY, Type.BLIND, List.of(drawSmallCopy()));
        } else if (drawFeature(Feature.ALTER_TABLE, 25)) {
            return random.nextBoolean()
                    ? drawOperation(Kind.SINGLE_WRITE, Type.DEPENDENT, StatementShapes.ALTERED_COLUMN_WRITES, 1)
                    : drawOperation(Kind.READ, Type.READ_ONLY, StatementShapes.ALTERED_COLUMN_READS, 1);
        } else if (atomicMode && drawFeature(Feature.INTERACTIVE, 3)) {
            return drawInteractiveTransaction();
        } else if (atomicMode && drawFeature(Feature.FLUSH, 15)) {
            return Operation.of(Kind.FLUSHED_PIPELINE, Type.DEPENDENT, drawMixedStatements(random.nextInt(1, 4), 2));
        } else if (drawFeature(Feature.FOR_UPDATE, 25)) {
            List<Sql> statements = drawStatements(StatementShapes.LOCKING_READS, 1);
            statements.addAll(drawBlindWrites());
            return Operation.of(Kind.EXPLICIT_COMMIT, Type.BLIND, statements);
        }
        int percentile = random.nextInt(100);
        if (percentile < 45) {
            return Operation.of(Kind.SINGLE_WRITE, Type.DEPENDENT, List.of(drawDependentWrite()));
        } else if (percentile < 55) {
            return drawOperation(Kind.SINGLE_WRITE, Type.BLIND, StatementShapes.BLIND_WRITES, 1);
        } else if (percentile < 78) {
            return drawOperation(Kind.READ, Type.READ_ONLY, StatementShapes.READS, random.nextInt(10) == 0 ? 2 : 1);
        } else if (percentile < 82) {
            return drawOperation(Kind.READ_AS_OF, Type.READ_ONLY, StatementShapes.READS, 1);
        } else if (atomicMode) {
            return drawAtomicPipeline();
        }
        return percentile < 93 ? drawSplitPipeline() : drawExplicitTransaction();
    }

    private void queueViewReads(boolean atomicMode) {
        ViewPredicates.Reads reads = ViewPredicates.drawReads(random);
        if (atomicMode && drawFeature(Feature.INTERACTIVE, 3)) {
            List<Sql> statements = drawBlindWrites();
            statements.addAll(List.of(reads.narrowRead(), reads.wideRead(), reads.wideWrite()));
            queuedOperations.add(Operation.of(Kind.INTERACTIVE_COMMIT, Type.DEPENDENT, statements));
            return;
        }
        queuedOperations.addAll(Collections.nCopies(
                random.nextInt(1, 4), Operation.of(Kind.READ, Type.READ_ONLY, List.of(reads.narrowRead()))));
        queuedOperations.add(
                random.nextInt(3) > 0
                        ? Operation.of(Kind.READ, Type.READ_ONLY, List.of(reads.wideRead()))
                        : Operation.of(Kind.SINGLE_WRITE, Type.DEPENDENT, List.of(reads.wideWrite())));
    }

    Operation drawBatchTransaction() {
        return BatchTransactions.drawTransaction(features, random);
    }

    /** Draws a COPY that is streamed and staged, or a statement that deletes its rows, or both as one transaction. */
    Operation drawLargeCopy() {
        Sql copy = CopyStatements.drawCopy(CopyStatements.STAGED_ROW_COUNT, random);
        Sql delete =
                Sql.of((drawFeature(Feature.TRUNCATE, 1) ? "TRUNCATE " : "DELETE FROM ") + CopyStatements.TABLE_NAME);
        if (random.nextBoolean()) {
            return Operation.of(Kind.SWEEP, Type.DEPENDENT, List.of(delete));
        }
        return drawFeature(Feature.TRUNCATE, 3)
                ? Operation.of(Kind.EXPLICIT_COMMIT, Type.BLIND, List.of(delete, copy))
                : Operation.of(Kind.COPY, Type.BLIND, List.of(copy));
    }

    /**
     * Draws a sweep, alone, after blind writes, between two small writes, or inside BEGIN. Only those for atomic mode have a RETURNING
     * clause, because the result rows of a staged statement are not retained for a resubmission.
     */
    Operation drawSweep(boolean atomicMode) {
        Sql sweep = StatementShape.drawStatement(
                drawFeature(Feature.TRUNCATE, 20) ? StatementShapes.TRUNCATE_SWEEPS : StatementShapes.SWEEPS, random);
        boolean returnsRows = atomicMode && Statements.isCountedWrite(sweep) && random.nextInt(4) == 0;
        List<Sql> statements = drawStatements(StatementShapes.DEPENDENT_WRITES, random.nextInt(4) == 0 ? 2 : 0);
        statements.add(
                statements.size() / 2,
                returnsRows ? new Sql(sweep.text() + Operation.SWEEP_RETURNING_CLAUSE, sweep.parameters()) : sweep);
        if (atomicMode) {
            return Operation.of(
                    drawFeature(Feature.INTERACTIVE, 5) ? Kind.INTERACTIVE_COMMIT : Kind.SWEEP,
                    Type.DEPENDENT,
                    statements);
        }
        List<PlannedTransaction> transactions = new ArrayList<>();
        statements.forEach(statement -> transactions.add(PlannedTransaction.of(Type.DEPENDENT, statement)));
        if (random.nextInt(3) == 0) {
            List<Sql> blindWrites = drawBlindWrites();
            blindWrites.addAll(drawStatements(StatementShapes.BLIND_BULK_WRITES, random.nextInt(2)));
            transactions.add(statements.size() / 2, new PlannedTransaction(Type.BLIND, blindWrites));
        }
        return new Operation(Kind.SWEEP, transactions);
    }

    private Operation drawOperation(Kind kind, Type type, List<StatementShape> shapes, int statementCount) {
        return Operation.of(kind, type, drawStatements(shapes, statementCount));
    }

    private Operation drawSplitPipeline() {
        List<PlannedTransaction> transactions = new ArrayList<>();
        for (int remaining = drawPipelineLength(); remaining > 0; remaining--) {
            if (random.nextBoolean()) {
                transactions.add(new PlannedTransaction(Type.BLIND, drawBlindWrites()));
                if (remaining == 1 && random.nextBoolean()) {
                    return new Operation(Kind.SPLIT_PIPELINE, transactions);
                }
            }
            transactions.add(PlannedTransaction.of(Type.DEPENDENT, drawDependentWrite()));
        }
        if (random.nextInt(3) == 0) {
            transactions.add(new PlannedTransaction(Type.READ_ONLY, drawStatements(StatementShapes.READS, 1)));
        }
        return new Operation(Kind.SPLIT_PIPELINE, transactions);
    }

    private Operation drawAtomicPipeline() {
        return Operation.of(Kind.ATOMIC_PIPELINE, Type.DEPENDENT, drawMixedStatements(drawPipelineLength(), 8));
    }

    /** Draws {@code writeCount} read-dependent writes, of which one in {@code writesPerRead} is followed by a query. */
    private List<Sql> drawMixedStatements(int writeCount, int writesPerRead) {
        List<Sql> statements = new ArrayList<>();
        for (int remaining = writeCount; remaining > 0; remaining--) {
            if (random.nextInt(3) == 0) {
                statements.addAll(drawBlindWrites());
            }
            statements.add(drawDependentWrite());
            statements.addAll(drawStatements(StatementShapes.READS, random.nextInt(writesPerRead) == 0 ? 1 : 0));
        }
        return statements;
    }

    private Operation drawInteractiveTransaction() {
        if (random.nextInt(12) == 0) {
            return drawOperation(Kind.INTERACTIVE_COMMIT, Type.READ_ONLY, StatementShapes.READS, 3);
        }
        List<Sql> statements =
                drawStatements(StatementShapes.LOCKING_READS, drawFeature(Feature.FOR_UPDATE, 5) ? 1 : 0);
        statements.addAll(drawStatements(StatementShapes.READS, random.nextInt(2)));
        for (int remaining = random.nextInt(1, random.nextInt(10) == 0 ? 8 : 3); remaining > 0; remaining--) {
            List<Sql> section = drawMixedStatements(1, 3);
            if (random.nextInt(4) == 0) {
                section.replaceAll(statement ->
                        Statements.isCountedWrite(statement) ? Statements.markRecoverable(statement) : statement);
            }
            if (drawFeature(Feature.COPY, 20)) {
                section.add(drawSmallCopy());
            }
            if (random.nextInt(4) == 0) {
                section.addFirst(Sql.of("SAVEPOINT section"));
                section.add(Sql.of((random.nextInt(3) == 0 ? "RELEASE" : "ROLLBACK TO") + " SAVEPOINT section"));
            }
            statements.addAll(section);
        }
        return Operation.of(
                random.nextInt(10) == 0 ? Kind.INTERACTIVE_ROLLBACK : Kind.INTERACTIVE_COMMIT,
                Type.DEPENDENT,
                statements);
    }

    private Operation drawExplicitTransaction() {
        List<Sql> statements = drawBlindWrites();
        if (drawFeature(Feature.COPY, 8)) {
            statements.add(drawSmallCopy());
        }
        statements.addAll(drawStatements(StatementShapes.TRUNCATES, drawFeature(Feature.TRUNCATE, 15) ? 1 : 0));
        return switch (random.nextInt(6)) {
            case 0 -> Operation.of(Kind.EXPLICIT_ROLLBACK, Type.BLIND, statements);
            case 1 -> {
                statements.addAll(drawStatements(StatementShapes.DEPENDENT_WRITES, 1));
                yield Operation.of(Kind.EXPLICIT_REFUSED, Type.BLIND, statements);
            }
            case 2 -> drawOperation(Kind.EXPLICIT_COMMIT, Type.READ_ONLY, StatementShapes.READS, 3);
            case 3 -> Operation.of(Kind.EXPLICIT_COMMIT, Type.BLIND, statements);
            default -> {
                statements.addAll(drawStatements(StatementShapes.READS, random.nextInt(1, 3)));
                Collections.shuffle(statements, random);
                yield Operation.of(Kind.EXPLICIT_COMMIT, Type.BLIND, statements);
            }
        };
    }

    /** Returns true for one in {@code drawCount} draws if {@code feature} is enabled. */
    private boolean drawFeature(Feature feature, int drawCount) {
        return features.contains(feature) && random.nextInt(drawCount) == 0;
    }

    private Sql drawSmallCopy() {
        return CopyStatements.drawCopy(random.nextInt(1, 30), random);
    }

    private Sql drawDependentWrite() {
        if (drawFeature(Feature.MERGE, 30)) {
            return StatementShape.drawStatement(MergeShapes.MERGES, random);
        } else if (drawFeature(Feature.FOREIGN_KEY, 10)) {
            return StatementShape.drawStatement(ForeignKeyShapes.PARENT_AND_CHILD_WRITES, random);
        }
        int percentile = random.nextInt(100);
        List<StatementShape> shapes = percentile < 15
                ? StatementShapes.GUARDED_WRITES
                : percentile < 25 ? StatementShapes.DOCK_WRITES : StatementShapes.DEPENDENT_WRITES;
        return StatementShape.drawStatement(
                drawFeature(Feature.TRUNCATE, 200) ? StatementShapes.TRUNCATES : shapes, random);
    }

    private int drawPipelineLength() {
        return random.nextInt(1, random.nextInt(10) == 0 ? 25 : 6);
    }

    private List<Sql> drawBlindWrites() {
        List<Sql> statements = drawStatements(StatementShapes.BLIND_WRITES, random.nextInt(1, 4));
        statements.addAll(
                drawStatements(ForeignKeyShapes.BLIND_CHILD_INSERTS, drawFeature(Feature.FOREIGN_KEY, 10) ? 1 : 0));
        if (random.nextInt(20) == 0) {
            statements.addAll(random.nextInt(statements.size() + 1), drawStatements(StatementShapes.FAILING_WRITES, 1));
        }
        return statements;
    }

    private List<Sql> drawStatements(List<StatementShape> shapes, int count) {
        return Stream.generate(() -> StatementShape.drawStatement(shapes, random))
                .limit(count)
                .collect(Collectors.toCollection(ArrayList::new));
    }
}
