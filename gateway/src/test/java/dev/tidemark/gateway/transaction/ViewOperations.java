package dev.tidemark.gateway.transaction;

import dev.tidemark.core.Row;
import dev.tidemark.gateway.transaction.LedgerModel.Account;
import dev.tidemark.gateway.transaction.LedgerModel.Operation;
import java.util.List;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.function.BiFunction;
import java.util.function.BiPredicate;
import java.util.function.BinaryOperator;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/** Materialized views over the tables of {@link LedgerModel}, statements that read them, and claims of the holds that have no account. */
final class ViewOperations implements OperationSource {
    private static final int ACCOUNT_COUNT = 24;
    private static final int BRANCH_COUNT = 4;
    private static final int HOLD_COUNT = 96;

    /** The {@code account_id} of the holds in the queue. */
    private static final long UNASSIGNED = 99;

    private static final String JOIN = " FROM holds h JOIN accounts a ON a.id = h.account_id";

    /** Each has one row for a branch. The first two are read through their anchors. */
    private static final List<View> AGGREGATES = List.of(
            new View(
                    "hold_sums",
                    "SELECT a.branch, sum(h.id)::bigint AS amount" + JOIN + " GROUP BY 1",
                    model -> aggregate(joinHolds(model, (holdId, _) -> holdId), Long::sum)),
            new View(
                    "hold_peaks",
                    "SELECT a.branch, max(h.id) AS amount" + JOIN + " GROUP BY 1",
                    model -> aggregate(joinHolds(model, (holdId, _) -> holdId), Math::max)),
            new View(
                    "held_balances",
                    "SELECT a.branch, sum(a.balance + h.id)::bigint AS amount" + JOIN + " GROUP BY 1",
                    model -> aggregate(joinHolds(model, (holdId, account) -> account.balance() + holdId), Long::sum)),
            new View(
                    "balance_sums",
                    "SELECT branch, sum(balance)::bigint AS amount FROM accounts GROUP BY 1",
                    model -> aggregate(listBalances(model), Long::sum)),
            new View(
                    "least_balances",
                    "SELECT branch, min(balance) AS amount FROM accounts GROUP BY 1",
                    model -> aggregate(listBalances(model), Math::min)));

    private static final View FREE_ACCOUNTS = new View(
            "free_accounts",
            "SELECT branch, id AS amount FROM accounts a WHERE NOT EXISTS (SELECT FROM holds h WHERE h.account_id = a.id)",
            model -> model.selectAccounts(account -> !model.getHolds().containsValue(account.id()))
                    .map(account -> Row.of(account.branch(), account.id())));

    /** Its columns are {@code branch} and {@code amount}. */
    private record View(String name, String definition, Function<LedgerModel, Stream<Row>> rows) {
        Stream<Row> selectRows(LedgerModel model, long branch) {
            return rows.apply(model).filter(row -> row.getLong(0) == branch);
        }

        Optional<Long> findAmount(LedgerModel model, long branch) {
            return selectRows(model, branch).map(row -> row.getLong(1)).findAny();
        }
    }

    static List<String> listViewStatements() {
        return Stream.concat(AGGREGATES.stream(), Stream.of(FREE_ACCOUNTS))
                .map(view -> "CREATE MATERIALIZED VIEW " + view.name() + " AS " + view.definition())
                .toList();
    }

    /** Returns the writes of the initial rows. The queue is longer than the part of it that a claim carries. */
    static List<Operation> listInitialWrites() {
        return List.of(
                LedgerModel.createAccountInsert(0, ACCOUNT_COUNT - 1),
                new Operation(
                        "INSERT INTO holds SELECT n, CASE WHEN n < 48 THEN n * 5 % 24 ELSE 99 END FROM generate_series(24, 95) n RETURNING id",
                        List.of(), true, model -> {
                            LongStream.range(ACCOUNT_COUNT, HOLD_COUNT)
                                    .forEach(id ->
                                            model.getHolds().put(id, id < 48 ? id * 5 % ACCOUNT_COUNT : UNASSIGNED));
                            return model.getHolds().keySet().stream()
                                    .map(Row::of)
                                    .toList();
                        }));
    }

    @Override
    public Operation drawQuery(SplittableRandom random) {
        View view = drawView(random);
        long branch = drawBranch(random);
        return random.nextInt(5) == 0
                ? new Operation(
                        "TABLE " + view.name(),
                        List.of(),
                        false,
                        model -> view.rows().apply(model).toList())
                : LedgerModel.createQuery(
                        "SELECT * FROM " + view.name() + " WHERE branch = $1",
                        branch,
                        model -> view.selectRows(model, branch));
    }

    @Override
    public Operation drawQuery(SplittableRandom random, boolean isIndexed) {
        return drawQuery(random);
    }

    @Override
    public Operation drawReadDependentWrite(SplittableRandom random) {
        long accountId = random.nextInt(ACCOUNT_COUNT);
        long holdId = random.nextInt(ACCOUNT_COUNT, HOLD_COUNT * 2 / 3);
        long branch = drawBranch(random);
        View view = drawAggregate(random);
        return switch (random.nextInt(16)) {
            case 0, 1, 2 ->
                LedgerModel.createUpdate(
                        "balance = coalesce((SELECT amount FROM " + view.name()
                                + " WHERE branch = $1), 0) % 19 WHERE id = $2",
                        List.of(branch, accountId),
                        (_, account) -> account.id() == accountId,
                        (model, account) -> account.withBalance(
                                view.findAmount(model, branch).orElse(0L) % 19));
            case 3 ->
                LedgerModel.createUpdate(
                        "balance = (SELECT amount % 19 FROM " + view.name()
                                + " v WHERE v.branch = a.branch) WHERE id = $1" + " AND branch IN (SELECT branch FROM "
                                + view.name() + ")",
                        List.of(accountId),
                        (model, account) -> account.id() == accountId
                                && view.findAmount(model, account.branch()).isPresent(),
                        (model, account) -> account.withBalance(
                                view.findAmount(model, account.branch()).orElseThrow() % 19));
            case 4, 5 ->
                createHoldUpdate(
                        "id = $2 AND (SELECT amount FROM " + view.name() + " WHERE branch = $3) % 2 = 0",
                        List.of(accountId, holdId, branch),
                        (model, id) ->
                                id == holdId && view.findAmount(model, branch).orElse(1L) % 2 == 0);
            case 6 -> createAuditInsert(drawView(random));
            case 7, 8 ->
                createHoldUpdate(
                        "id = $2",
                        List.of(random.nextInt(3) == 0 ? UNASSIGNED : accountId, holdId),
                        (_, id) -> id == holdId);
            case 9, 10, 11 -> createQueueClaim(accountId);
            case 12 -> createAntiJoinClaim(branch);
            case 13 -> LedgerModel.createBranchUpdate(accountId, branch);
            case 14 -> createHoldUpdate("id % 3 = $2", List.of(accountId, branch), (_, id) -> id % 3 == branch);
            default -> LedgerModel.drawReadDependentWrite(random);
        };
    }

    static Operation createQueueClaim(long accountId) {
        return createHoldUpdate(
                "id = (SELECT id FROM holds WHERE account_id = 99 ORDER BY id LIMIT 1)",
                List.of(accountId),
                (model, id) -> model.getHolds().keySet().stream()
                        .filter(other -> model.getHolds().get(other) == UNASSIGNED)
                        .limit(1)
                        .anyMatch(id::equals));
    }

    /** Half of the draws are of one branch, so that its cached results are used again. */
    private static long drawBranch(SplittableRandom random) {
        return random.nextBoolean() ? 0 : random.nextInt(BRANCH_COUNT);
    }

    private static View drawAggregate(SplittableRandom random) {
        return AGGREGATES.get(random.nextInt(random.nextBoolean() ? 2 : AGGREGATES.size()));
    }

    private static View drawView(SplittableRandom random) {
        return random.nextInt(8) == 0 ? FREE_ACCOUNTS : drawAggregate(random);
    }

    /** The first of {@code parameters} is the new account of the holds that satisfy {@code condition}. */
    private static Operation createHoldUpdate(
            String condition, List<Long> parameters, BiPredicate<LedgerModel, Long> predicate) {
        return new Operation(
                "UPDATE holds SET account_id = $1 WHERE " + condition + " RETURNING id", parameters, false, model -> {
                    List<Long> ids = model.getHolds().keySet().stream()
                            .filter(id -> predicate.test(model, id))
                            .toList();
                    ids.forEach(id -> model.getHolds().put(id, parameters.getFirst()));
                    return ids.stream().map(Row::of).toList();
                });
    }

    private static Operation createAntiJoinClaim(long branch) {
        return new Operation(
                "INSERT INTO holds SELECT id, id FROM accounts a WHERE branch = $1"
                        + " AND NOT EXISTS (SELECT FROM holds h WHERE h.account_id = a.id) RETURNING id",
                List.of(branch),
                false,
                model -> {
                    List<Long> ids = FREE_ACCOUNTS
                            .selectRows(model, branch)
                            .map(row -> row.getLong(1))
                            .toList();
                    ids.forEach(id -> model.insertHold(id, id));
                    return ids.stream().map(Row::of).toList();
                });
    }

    private static Operation createAuditInsert(View view) {
        return new Operation(
                "INSERT INTO audit SELECT * FROM " + view.name() + " RETURNING *",
                List.of(),
                false,
                model -> model.insertAuditRows(view.rows().apply(model).toList()));
    }

    private static Stream<Row> joinHolds(LedgerModel model, BiFunction<Long, Account, Long> amount) {
        return model.getHolds().entrySet().stream()
                .flatMap(hold -> model.selectAccounts(account -> account.id() == hold.getValue())
                        .map(account -> Row.of(account.branch(), amount.apply(hold.getKey(), account))));
    }

    private static Stream<Row> listBalances(LedgerModel model) {
        return model.selectAccounts(_ -> true).map(account -> Row.of(account.branch(), account.balance()));
    }

    private static Stream<Row> aggregate(Stream<Row> rows, BinaryOperator<Long> function) {
        return rows
                .collect(Collectors.toMap(row -> row.getLong(0), row -> row.getLong(1), function))
                .entrySet()
                .stream()
                .map(group -> Row.of(group.getKey(), group.getValue()));
    }
}
