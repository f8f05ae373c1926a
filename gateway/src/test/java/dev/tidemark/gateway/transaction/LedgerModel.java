package dev.tidemark.gateway.transaction;

import dev.tidemark.core.Row;
import dev.tidemark.core.SqlException;
import dev.tidemark.core.SqlState;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.function.BiFunction;
import java.util.function.BiPredicate;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/** The tables of the simulation in plain Java, on which its history is replayed serially. */
final class LedgerModel {
    static final List<String> SCHEMA = List.of(
            "CREATE TABLE accounts (id bigint PRIMARY KEY, branch bigint NOT NULL, balance bigint NOT NULL, code bigint UNIQUE)",
            "CREATE INDEX ON accounts (branch)",
            "CREATE TABLE holds (id bigint PRIMARY KEY, account_id bigint NOT NULL)",
            "CREATE INDEX ON holds (account_id)",
            "CREATE TABLE audit (branch bigint, balance bigint)");

    static final int ID_COUNT = 24;
    private static final int BRANCH_COUNT = 4;
    private static final int IN_PLACE_SHAPE_COUNT = 4;
    private static final int WRITE_SHAPE_COUNT = 16;
    private static final int INDEXED_QUERY_SHAPE_COUNT = 3;
    private static final int QUERY_SHAPE_COUNT = 9;

    private List<Account> accounts = new ArrayList<>();
    private final Map<Long, Long> holds = new TreeMap<>();
    private final List<Row> audit = new ArrayList<>();

    record Account(long id, long branch, long balance, Long code) {
        Account withBalance(long newBalance) {
            return new Account(id, branch, newBalance, code);
        }

        Row toRow() {
            return Row.of(id, branch, balance, code);
        }
    }

    /** A statement, and its meaning: it changes the model and returns its result rows, or throws. Each result row counts once. */
    record Operation(String sql, List<Long> parameters, boolean isBlind, Function<LedgerModel, List<Row>> action) {}

    LedgerModel copy() {
        LedgerModel copy = new LedgerModel();
        copy.accounts.addAll(accounts);
        copy.holds.putAll(holds);
        copy.audit.addAll(audit);
        return copy;
    }

    void restore(LedgerModel saved) {
        accounts = new ArrayList<>(saved.accounts);
        holds.clear();
        holds.putAll(saved.holds);
        audit.clear();
        audit.addAll(saved.audit);
    }

    /** Returns the visible columns of every row, by table name. */
    Map<String, List<Row>> listRows() {
        return Map.of(
                "accounts",
                accounts.stream().map(Account::toRow).toList(),
                "audit",
                audit,
                "holds",
                holds.entrySet().stream()
                        .map(hold -> Row.of(hold.getKey(), hold.getValue()))
                        .toList());
    }

    static Operation drawQuery(SplittableRandom random) {
        long branch = random.nextInt(BRANCH_COUNT);
        return new Operation(
                "SELECT * FROM accounts WHERE branch = $1",
                List.of(branch),
                false,
                model -> model.selectAccounts(account -> account.branch() == branch)
                        .map(Account::toRow)
                        .toList());
    }

    static Operation createAccountQuery(long id) {
        return createQuery(
                "SELECT * FROM accounts WHERE id = $1",
                id,
                model -> model.selectAccounts(account -> account.id() == id).map(Account::toRow));
    }

    /** Draws a query of any shape, or if {@code isIndexed} a look-up in one table. Most show only a part of what they read. */
    static Operation drawQuery(SplittableRandom random, boolean isIndexed) {
        long id = random.nextBoolean() ? random.nextInt(3) : random.nextInt(ID_COUNT);
        long branch = random.nextInt(BRANCH_COUNT);
        long amount = random.nextInt(20);
        return switch (random.nextInt(isIndexed ? INDEXED_QUERY_SHAPE_COUNT : QUERY_SHAPE_COUNT)) {
            case 0 -> drawQuery(random);
            case 1 ->
                createQuery(
                        "SELECT branch FROM accounts WHERE id = $1",
                        id,
                        model -> model.selectAccounts(account -> account.id() == id)
                                .map(account -> Row.of(account.branch())));
            case 2 ->
                createQuery(
                        "SELECT id FROM accounts WHERE branch = $1 AND balance > 10",
                        branch,
                        model -> model.selectAccounts(account -> account.branch() == branch && account.balance() > 10)
                                .map(account -> Row.of(account.id())));
            case 3 ->
                createQuery(
                        "SELECT count(*) FROM accounts WHERE balance > $1",
                        amount,
                        model -> Stream.of(Row.of(model.selectAccounts(account -> account.balance() > amount)
                                .count())));
            case 4 ->
                createQuery(
                        "SELECT id FROM accounts WHERE balance >= $1",
                        amount,
                        model -> model.selectAccounts(account -> account.balance() >= amount)
                                .map(account -> Row.of(account.id())));
            case 5 ->
                createQuery(
                        "SELECT id, branch FROM accounts WHERE id >= $1 ORDER BY id LIMIT 2",
                        id,
                        model -> model.selectAccounts(account -> account.id() >= id)
                                .sorted(Comparator.comparingLong(Account::id))
                                .limit(2)
                                .map(account -> Row.of(account.id(), account.branch())));
            case 6 ->
                createQuery(
                        "SELECT h.id FROM holds h JOIN accounts a ON a.id = h.account_id WHERE a.branch <= $1",
                        branch,
                        model -> model.holds.entrySet().stream()
                                .flatMap(hold -> model.selectAccounts(account ->
                                                account.id() == hold.getValue() && account.branch() <= branch)
                                        .map(_ -> Row.of(hold.getKey()))));
            case 7 ->
                createQuery(
                        "SELECT DISTINCT branch FROM accounts WHERE balance < $1",
                        amount,
                        model -> model.selectAccounts(account -> account.balance() < amount)
                                .map(account -> Row.of(account.branch()))
                                .distinct());
            default ->
                createQuery(
                        "SELECT id FROM accounts WHERE 100 / (balance - $1) > 20",
                        amount,
                        model -> model.selectAccounts(account -> divide(100, account.balance() - amount) > 20)
                                .map(account -> Row.of(account.id())));
        };
    }

    static Operation createQuery(String sql, long parameter, Function<LedgerModel, Stream<Row>> rows) {
        return new Operation(
                sql, List.of(parameter), false, model -> rows.apply(model).toList());
    }

    static Operation drawBlindWrite(SplittableRandom random) {
        long id = random.nextInt(ID_COUNT);
        long other = random.nextInt(ID_COUNT);
        if (random.nextBoolean()) {
            return new Operation("INSERT INTO holds VALUES ($1, $2) RETURNING id", List.of(id, other), true, model -> {
                model.insertHold(id, other);
                return List.of(Row.of(id));
            });
        }
        return createAccountInsert(id, id + (random.nextInt(3) == 0 ? random.nextInt(8) : 0));
    }

    static Operation createAccountInsert(long id, long lastId) {
        return new Operation(
                "INSERT INTO accounts SELECT n, n % 4, 10 FROM generate_series($1, $2) AS n RETURNING *",
                List.of(id, lastId),
                true,
                model -> model.replace(
                        List.of(),
                        LongStream.rangeClosed(id, lastId)
                                .mapToObj(n -> new Account(n, n % BRANCH_COUNT, 10, null))
                                .toList()));
    }

    static Operation drawReadDependentWrite(SplittableRandom random) {
        return drawReadDependentWrite(random, WRITE_SHAPE_COUNT);
    }

    /** Draws an UPDATE by key or index. The sequencer folds a batch of these and of blind writes row by row. */
    static Operation drawInPlaceWrite(SplittableRandom random) {
        return drawReadDependentWrite(random, IN_PLACE_SHAPE_COUNT);
    }

    private static Operation drawReadDependentWrite(SplittableRandom random, int shapeCount) {
        long id = random.nextBoolean() ? random.nextInt(3) : random.nextInt(ID_COUNT);
        long branch = random.nextInt(BRANCH_COUNT);
        long amount = random.nextInt(20);
        return switch (random.nextInt(shapeCount)) {
            case 0, 1 ->
                createUpdate(
                        "balance = balance + 1 WHERE id = $1",
                        List.of(id),
                        (_, account) -> account.id() == id,
                        (_, account) -> account.withBalance(account.balance() + 1));
            case 2 -> createBranchUpdate(id, branch);
            case 3 ->
                createUpdate(
                        "balance = balance - 1 WHERE branch = $1",
                        List.of(branch),
                        (_, account) -> account.branch() == branch,
                        (_, account) -> account.withBalance(account.balance() - 1));
            case 4 ->
                createUpdate(
                        "balance = balance + 2 WHERE balance < $1",
                        List.of(amount),
                        (_, account) -> account.balance() < amount,
                        (_, account) -> account.withBalance(account.balance() + 2));
            case 5 ->
                createUpdate(
                        "id = $1 WHERE id = $2",
                        List.of(amount, id),
                        (_, account) -> account.id() == id,
                        (_, account) -> new Account(amount, account.branch(), account.balance(), account.code()));
            case 6 ->
                createUpdate(
                        "code = balance * 100 + id % 12 WHERE branch = $1",
                        List.of(branch),
                        (_, account) -> account.branch() == branch,
                        (_, account) -> new Account(
                                account.id(), branch, account.balance(), account.balance() * 100 + account.id() % 12));
            case 7 ->
                createUpdate(
                        "balance = 100 / (balance - $1) WHERE id >= $2",
                        List.of(amount, id),
                        (_, account) -> account.id() >= id,
                        (_, account) -> account.withBalance(divide(100, account.balance() - amount)));
            case 8 ->
                createUpdate(
                        "balance = balance + 3 WHERE branch <= $1 AND NOT EXISTS (SELECT 1 FROM holds h WHERE h.account_id = a.id)",
                        List.of(branch),
                        (model, account) -> account.branch() <= branch && !model.holds.containsValue(account.id()),
                        (_, account) -> account.withBalance(account.balance() + 3));
            case 9 ->
                createUpdate(
                        "balance = (SELECT count(*) FROM accounts WHERE balance > $1) WHERE id = $2",
                        List.of(amount, id),
                        (_, account) -> account.id() == id,
                        (model, account) -> account.withBalance(model.selectAccounts(other -> other.balance() > amount)
                                .count()));
            case 10 ->
                createUpdate(
                        "balance = balance + 5 WHERE id IN (SELECT id FROM accounts ORDER BY balance, id LIMIT 2)",
                        List.of(),
                        (model, account) -> model.accounts.stream()
                                .sorted(Comparator.comparingLong(Account::balance)
                                        .thenComparingLong(Account::id))
                                .limit(2)
                                .anyMatch(account::equals),
                        (_, account) -> account.withBalance(account.balance() + 5));
            case 11 -> createAccountDelete(amount);
            case 12 -> createHoldDelete(branch);
            case 13 -> createAuditInsert(branch);
            default -> createUpsert(id, branch, amount);
        };
    }

    static Operation createBranchUpdate(long id, long branch) {
        return createUpdate(
                "branch = $1 WHERE id = $2",
                List.of(branch, id),
                (_, account) -> account.id() == id,
                (_, account) -> new Account(id, branch, account.balance(), account.code()));
    }

    private static Operation createAccountDelete(long amount) {
        return new Operation(
                "DELETE FROM accounts WHERE balance > $1 RETURNING *", List.of(amount + 5), false, model -> {
                    List<Account> deleted = model.selectAccounts(account -> account.balance() > amount + 5)
                            .toList();
                    model.replace(deleted, List.of());
                    return deleted.stream().map(Account::toRow).toList();
                });
    }

    private static Operation createHoldDelete(long branch) {
        return new Operation(
                "DELETE FROM holds USING accounts a WHERE a.id = account_id AND a.branch <> $1 RETURNING holds.id",
                List.of(branch),
                false,
                model -> {
                    List<Long> deleted = model.holds.keySet().stream()
                            .filter(holdId -> model.selectAccounts(account ->
                                            account.id() == model.holds.get(holdId) && account.branch() != branch)
                                    .findAny()
                                    .isPresent())
                            .toList();
                    deleted.forEach(model.holds::remove);
                    return deleted.stream().map(Row::of).toList();
                });
    }

    private static Operation createAuditInsert(long branch) {
        return new Operation(
                "INSERT INTO audit SELECT branch, balance FROM accounts WHERE branch <= $1 RETURNING *",
                List.of(branch),
                false,
                model -> model.insertAuditRows(model.selectAccounts(account -> account.branch() <= branch)
                        .map(account -> Row.of(account.branch(), account.balance()))
                        .toList()));
    }

    private static Operation createUpsert(long id, long branch, long amount) {
        return new Operation(
                "INSERT INTO accounts VALUES ($1, $2, $3) ON CONFLICT (id) DO UPDATE SET balance = accounts.balance + 1 RETURNING *",
                List.of(id, branch, amount),
                false,
                model -> {
                    List<Account> existing =
                            model.selectAccounts(account -> account.id() == id).toList();
                    return model.replace(
                            existing,
                            List.of(
                                    existing.isEmpty()
                                            ? new Account(id, branch, amount, null)
                                            : existing.getFirst()
                                                    .withBalance(
                                                            existing.getFirst().balance() + 1)));
                });
    }

    static Operation createUpdate(
            String clauses,
            List<Long> parameters,
            BiPredicate<LedgerModel, Account> predicate,
            BiFunction<LedgerModel, Account, Account> change) {
        return new Operation("UPDATE accounts a SET " + clauses + " RETURNING *", parameters, false, model -> {
            List<Account> matches = model.selectAccounts(account -> predicate.test(model, account))
                    .toList();
            return model.replace(
                    matches,
                    matches.stream()
                            .map(account -> change.apply(model, account))
                            .toList());
        });
    }

    /** Returns the modifiable map from the id of each hold, in ascending order, to its account. */
    Map<Long, Long> getHolds() {
        return holds;
    }

    void insertHold(long id, long accountId) {
        if (holds.putIfAbsent(id, accountId) != null) {
            throw new SqlException(SqlState.UNIQUE_VIOLATION, "holds");
        }
    }

    List<Row> insertAuditRows(List<Row> rows) {
        audit.addAll(rows);
        return rows;
    }

    Stream<Account> selectAccounts(Predicate<Account> predicate) {
        return accounts.stream().filter(predicate);
    }

    List<Row> replace(List<Account> oldAccounts, List<Account> newAccounts) {
        accounts = Stream.concat(selectAccounts(account -> !oldAccounts.contains(account)), newAccounts.stream())
                .toList();
        List<Long> codes =
                accounts.stream().map(Account::code).filter(Objects::nonNull).toList();
        if (accounts.stream().map(Account::id).distinct().count() < accounts.size()
                || Set.copyOf(codes).size() < codes.size()) {
            throw new SqlException(SqlState.UNIQUE_VIOLATION, "accounts");
        }
        return newAccounts.stream().map(Account::toRow).toList();
    }

    private static long divide(long dividend, long divisor) {
        if (divisor == 0) {
            throw new SqlException(SqlState.DIVISION_BY_ZERO, "division by zero");
        }
        return dividend / divisor;
    }
}
