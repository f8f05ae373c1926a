package dev.tidemark.gateway.transaction;

import dev.tidemark.core.Row;
import dev.tidemark.core.SqlException;
import dev.tidemark.core.SqlState;
import dev.tidemark.gateway.transaction.Command.Kind;
import dev.tidemark.gateway.transaction.LedgerModel.Operation;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;

/**
 * The commands of one random request, which a client may submit several times.
 *
 * @param requestId null if the request has none
 * @param isSimple whether each pipeline is one simple Query
 * @param continuesAfterError whether the client sends the next pipeline after an error that no savepoint handles
 */
record RequestScript(String requestId, List<Command> commands, boolean isSimple, boolean continuesAfterError) {
    /** {@code name} is unique, and {@code millis} is the time of the client's clock. */
    static RequestScript draw(SplittableRandom random, String name, long millis, boolean isAtomic) {
        String requestId = random.nextInt(3) == 0 ? null : (random.nextBoolean() ? "timed:" + millis + ":" : "") + name;
        Generator generator = new Generator(random, name, isAtomic, random.nextInt(5) == 0);
        generator.addRequest(requestId);
        return new RequestScript(requestId, generator.commands, generator.isSimple, random.nextInt(3) == 0);
    }

    List<List<Command>> listPipelines() {
        List<List<Command>> pipelines = new ArrayList<>();
        for (int start = 0;
                start < commands.size();
                start += pipelines.getLast().size()) {
            pipelines.add(commands.subList(
                    start, start + commands.subList(start, commands.size()).indexOf(Command.SYNC) + 1));
        }
        return pipelines;
    }

    /** Returns a request that misuses the same id: it has another write in place of one of these. */
    RequestScript replaceWrite(SplittableRandom random) {
        List<Command> changed = new ArrayList<>(commands);
        int[] indexes = IntStream.range(0, commands.size())
                .filter(index -> commands.get(index).isWrite())
                .toArray();
        if (indexes.length > 0) {
            changed.set(
                    indexes[random.nextInt(indexes.length)],
                    new Command(Kind.BLIND_WRITE, LedgerModel.drawBlindWrite(random), ""));
        }
        return new RequestScript(requestId, changed, isSimple, continuesAfterError);
    }

    private static final class Generator {
        private static final List<String> ASSIGNMENTS = List.of(
                "SET tidemark.request_id = '%s'",
                "SET LOCAL tidemark.request_id = '%s'",
                "SELECT set_config('tidemark.request_id', '%s', false)",
                "SELECT set_config('tidemark.request_id', '%s', true)");

        private final SplittableRandom random;
        private final String name;
        private final boolean isAtomic;
        private final boolean isSimple;
        private final List<Command> commands = new ArrayList<>();
        private boolean hasSavepoint;

        Generator(SplittableRandom random, String name, boolean isAtomic, boolean isSimple) {
            this.random = random;
            this.name = name;
            this.isAtomic = isAtomic;
            this.isSimple = isSimple;
        }

        void addRequest(String requestId) {
            if (requestId != null && drawChance(0.4)) {
                addCommand(Command.BEGIN, 0.3);
                addCommand(createAssignment(requestId), 0.3);
                addChain();
            } else {
                if (requestId != null) {
                    addAssignmentOutsideBlock(requestId);
                }
                // A Sync outside a block splits the request, as a driver may.
                double syncProbability = requestId == null ? 0.2 : 0.05;
                for (int count = drawChance(0.3) ? 1 : random.nextInt(2, 7); count > 0; count--) {
                    if (drawChance(0.12)) {
                        addCommand(Command.BEGIN, 0.3);
                        addChain();
                    } else if (drawChance(0.03)) {
                        addCommand(
                                random.nextBoolean() ? Command.COMMIT : Command.ROLLBACK,
                                hasSavepoint ? 1 : syncProbability);
                    } else {
                        addCommand(drawStatement(0.5), syncProbability);
                    }
                }
            }
            endPipeline();
        }

        private void addAssignmentOutsideBlock(String requestId) {
            Command forSession = createAssignment("SET tidemark.request_id = '%s'", requestId);
            switch (random.nextInt(16)) {
                case 0 -> addCommand(forSession, 1);
                // So does a driver without autocommit send SET.
                case 1 -> commands.addAll(List.of(Command.BEGIN, forSession, Command.COMMIT, Command.SYNC));
                case 2 -> commands.addAll(List.of(drawStatement(0), createAssignment(requestId)));
                case 3 -> addCommand(createAssignment(requestId + "/2"), 0.5);
                default -> commands.add(createAssignment(requestId));
            }
        }

        private void addChain() {
            for (boolean isChained = true; isChained; ) {
                addBlockStatements();
                isChained = drawChance(0.2);
                commands.add(
                        drawChance(0.8)
                                ? (isChained ? Command.COMMIT_AND_CHAIN : Command.COMMIT)
                                : (isChained ? Command.ROLLBACK_AND_CHAIN : Command.ROLLBACK));
                // A block whose writes are all undone may take a number, which must be known for the next transaction.
                if (hasSavepoint || drawChance(0.3)) {
                    endPipeline();
                }
            }
        }

        private void addBlockStatements() {
            double syncProbability = random.nextInt(3) * 0.4;
            double savepointProbability = random.nextBoolean() ? 0.3 : 0;
            int savepointCount = 0;
            for (int count = random.nextInt(1, 6); count > 0; count--) {
                if (drawChance(savepointProbability)) {
                    String savepoint = "s" + savepointCount++;
                    addCommand(Command.create(Kind.SAVEPOINT, "SAVEPOINT " + savepoint, savepoint), syncProbability);
                }
                addCommand(drawStatement(isAtomic ? 0.5 : 0.05), syncProbability);
                if (savepointCount > 0 && drawChance(0.35)) {
                    String savepoint = "s" + random.nextInt(savepointCount);
                    addCommand(
                            drawChance(0.7)
                                    ? Command.createRollbackTo(savepoint)
                                    : Command.create(Kind.RELEASE, "RELEASE " + savepoint, savepoint),
                            syncProbability);
                }
            }
            hasSavepoint |= savepointCount > 0;
        }

        private void addCommand(Command command, double syncProbability) {
            commands.add(command);
            if (!isSimple && drawChance(0.07)) {
                commands.add(Command.FLUSH);
            }
            if (drawChance(syncProbability)) {
                endPipeline();
            }
        }

        private void endPipeline() {
            if (!commands.getLast().equals(Command.SYNC)) {
                commands.add(Command.SYNC);
            }
        }

        private Command createAssignment(String requestId) {
            return createAssignment(ASSIGNMENTS.get(random.nextInt(ASSIGNMENTS.size())), requestId);
        }

        private static Command createAssignment(String format, String requestId) {
            return Command.create(Kind.SET_ID, format.formatted(requestId), requestId);
        }

        private Command drawStatement(double readDependentProbability) {
            if (drawChance(0.03)) {
                return drawFailingStatement();
            }
            if (drawChance(0.06)) {
                return drawDdl();
            }
            if (drawChance(0.2)) {
                return new Command(Kind.QUERY, LedgerModel.drawQuery(random, random.nextBoolean()), "");
            }
            if (drawChance(readDependentProbability)) {
                return createWrite(Kind.READ_DEPENDENT_WRITE, LedgerModel.drawReadDependentWrite(random));
            }
            // Most blind writes of the model collide once its tables are full, and these never do.
            long value = random.nextInt(1_000);
            return switch (random.nextInt(6)) {
                case 0 ->
                    new Command(
                            Kind.BLIND_WRITE,
                            new Operation(
                                    "COPY audit FROM STDIN",
                                    List.of(),
                                    true,
                                    model -> model.insertAuditRows(List.of(Row.of(0L, value), Row.of(1L, value)))),
                            "0\t%d\n1\t%d\n".formatted(value, value));
                case 1, 2, 3 ->
                    createWrite(
                            Kind.BLIND_WRITE,
                            new Operation(
                                    "INSERT INTO audit VALUES (4, $1) RETURNING *",
                                    List.of(value),
                                    true,
                                    model -> model.insertAuditRows(List.of(Row.of(4L, value)))));
                default -> createWrite(Kind.BLIND_WRITE, LedgerModel.drawBlindWrite(random));
            };
        }

        private Command createWrite(Kind kind, Operation write) {
            String sql = random.nextBoolean() ? write.sql() : write.sql().replaceAll(" RETURNING .*", "");
            return new Command(kind, new Operation(sql, write.parameters(), write.isBlind(), write.action()), "");
        }

        private Command drawDdl() {
            String table = "extra_" + name + "_" + commands.size();
            return switch (random.nextInt(3)) {
                case 0 -> Command.create(Kind.DDL, "CREATE TABLE " + table + " (id bigint)", table);
                case 1 -> Command.create(Kind.DDL, "CREATE INDEX " + table + " ON accounts (balance)", "");
                default ->
                    new Command(
                            Kind.DDL,
                            new Operation(
                                    "CREATE TABLE " + table + " AS SELECT * FROM audit",
                                    List.of(),
                                    false,
                                    model -> model.listRows().get("audit")),
                            table);
            };
        }

        private Command drawFailingStatement() {
            return switch (random.nextInt(5)) {
                case 0 -> createFailure(Kind.QUERY, "SELECT * FROM missing", SqlState.UNDEFINED_TABLE);
                case 1 ->
                    createFailure(
                            Kind.QUERY, "SELECT 1 / count(*) FROM holds WHERE id = -1", SqlState.DIVISION_BY_ZERO);
                case 2 ->
                    createFailure(Kind.BLIND_WRITE, "INSERT INTO holds VALUES (1, NULL)", SqlState.NOT_NULL_VIOLATION);
                case 3 -> createFailure(Kind.READ_DEPENDENT_WRITE, "DELETE FROM missing", SqlState.UNDEFINED_TABLE);
                default -> createFailure(Kind.DDL, "CREATE TABLE holds (id bigint)", SqlState.DUPLICATE_TABLE);
            };
        }

        private static Command createFailure(Kind kind, String sql, SqlState state) {
            return new Command(
                    kind,
                    new Operation(sql, List.of(), kind == Kind.BLIND_WRITE, _ -> {
                        throw new SqlException(state, sql);
                    }),
                    "");
        }

        private boolean drawChance(double probability) {
            return random.nextDouble() < probability;
        }
    }
}
