package dev.tidemark.workload.history;

import dev.tidemark.workload.client.Sql;
import dev.tidemark.workload.history.Operation.Kind;
import dev.tidemark.workload.history.Transaction.Type;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Draws random operations. Confined to one thread. */
final class OperationGenerator {
    private final RandomGenerator random;

    OperationGenerator(RandomGenerator random) {
        this.random = random;
    }

    /** Draws an operation for a session in atomic or split mode. */
    Operation drawOperation(boolean atomicMode) {
        int percentile = random.nextInt(100);
        if (percentile < 45) {
            return drawOperation(Kind.SINGLE_WRITE, Type.DEPENDENT, StatementShapes.DEPENDENT_WRITES, 1);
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

    /**
     * Draws a sweep, alone or between two small writes. Only those for atomic mode have a RETURNING clause, because the
     * result rows of a staged statement are not retained for a resubmission.
     */
    Operation drawSweep(boolean atomicMode) {
        boolean returnsRows = atomicMode && random.nextInt(4) == 0;
        Sql sweep = StatementShape.drawStatement(StatementShapes.SWEEPS, random);
        List<Sql> statements = drawStatements(StatementShapes.DEPENDENT_WRITES, random.nextInt(4) == 0 ? 2 : 0);
        statements.add(
                statements.size() / 2,
                returnsRows ? new Sql(sweep.text() + " RETURNING age", sweep.parameters()) : sweep);
        return atomicMode
                ? Operation.of(Kind.SWEEP, Type.DEPENDENT, statements)
                : new Operation(
                        Kind.SWEEP,
                        statements.stream()
                                .map(statement -> Transaction.of(Type.DEPENDENT, statement))
                                .toList());
    }

    private Operation drawOperation(Kind kind, Type type, List<StatementShape> shapes, int statementCount) {
        return Operation.of(kind, type, drawStatements(shapes, statementCount));
    }

    private Operation drawSplitPipeline() {
        List<Transaction> transactions = new ArrayList<>();
        for (int remaining = drawPipelineLength(); remaining > 0; remaining--) {
            if (random.nextBoolean()) {
                transactions.add(new Transaction(Type.BLIND, drawBlindWrites()));
                if (remaining == 1 && random.nextBoolean()) {
                    return new Operation(Kind.SPLIT_PIPELINE, transactions);
                }
            }
            transactions.add(new Transaction(Type.DEPENDENT, drawStatements(StatementShapes.DEPENDENT_WRITES, 1)));
        }
        if (random.nextInt(3) == 0) {
            transactions.add(new Transaction(Type.READ_ONLY, drawStatements(StatementShapes.READS, 1)));
        }
        return new Operation(Kind.SPLIT_PIPELINE, transactions);
    }

    private Operation drawAtomicPipeline() {
        List<Sql> statements = new ArrayList<>();
        for (int remaining = drawPipelineLength(); remaining > 0; remaining--) {
            if (random.nextInt(3) == 0) {
                statements.addAll(drawBlindWrites());
            }
            statements.addAll(drawStatements(StatementShapes.DEPENDENT_WRITES, 1));
            statements.addAll(drawStatements(StatementShapes.READS, random.nextInt(8) == 0 ? 1 : 0));
        }
        return Operation.of(Kind.ATOMIC_PIPELINE, Type.DEPENDENT, statements);
    }

    private Operation drawExplicitTransaction() {
        List<Sql> statements = drawBlindWrites();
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

    private int drawPipelineLength() {
        return random.nextInt(1, random.nextInt(10) == 0 ? 25 : 6);
    }

    private List<Sql> drawBlindWrites() {
        List<Sql> statements = drawStatements(StatementShapes.BLIND_WRITES, random.nextInt(1, 4));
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
