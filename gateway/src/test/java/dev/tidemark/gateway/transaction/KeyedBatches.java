package dev.tidemark.gateway.transaction;

import dev.tidemark.core.Row;
import dev.tidemark.gateway.transaction.LedgerModel.Account;
import dev.tidemark.gateway.transaction.LedgerModel.Operation;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.ToLongFunction;
import java.util.stream.Stream;

/** Draws writes of a random list of keys, mixed with the other writes of {@link LedgerModel}. */
final class KeyedBatches implements OperationSource {
    private static final int KEY_COUNT = 5;
    private static final String KEYS = "unnest(ARRAY[$1, $2, $3, $4, $5]::bigint[]) AS k";

    /** The code of an account that a batch inserts is its id plus this. */
    private static final long CODE_OFFSET = 100;

    @Override
    public Operation drawReadDependentWrite(SplittableRandom random) {
        List<Long> keys = random.longs(0, LedgerModel.ID_COUNT)
                .distinct()
                .limit(KEY_COUNT)
                .boxed()
                .toList();
        return switch (random.nextInt(10)) {
            case 0, 1 -> createUpsert(keys, "id", Account::id);
            case 2 -> createUpsert(keys, "code", KeyedBatches::decodeCode);
            case 3 -> createIncrement("FROM " + KEYS + " WHERE id = k", keys, Account::id);
            case 4 ->
                createIncrement("FROM " + KEYS + " WHERE code = k + " + CODE_OFFSET, keys, KeyedBatches::decodeCode);
            case 5 -> createIncrement("WHERE id IN ($1, $2, $3, $4, $5)", keys, Account::id);
            case 6 -> createDelete(keys);
            case 7 -> createAuditInsert(keys);
            default -> LedgerModel.drawReadDependentWrite(random);
        };
    }

    private static long decodeCode(Account account) {
        return account.code() == null ? -1 : account.code() - CODE_OFFSET;
    }

    private static Operation createUpsert(List<Long> keys, String column, ToLongFunction<Account> keyReader) {
        String sql = "INSERT INTO accounts SELECT k, k % 4, 1, k + " + CODE_OFFSET + " FROM " + KEYS + " ON CONFLICT ("
                + column + ") DO UPDATE SET balance = accounts.balance + 1 RETURNING *";
        return new Operation(sql, keys, false, model -> {
            List<Account> existing = selectAccounts(model, keys, keyReader);
            Stream<Account> inserted = keys.stream()
                    .filter(key -> existing.stream().noneMatch(account -> keyReader.applyAsLong(account) == key))
                    .map(key -> new Account(key, key % 4, 1, key + CODE_OFFSET));
            return model.replace(
                    existing,
                    Stream.concat(incrementBalances(existing).stream(), inserted)
                            .toList());
        });
    }

    private static Operation createIncrement(String clauses, List<Long> keys, ToLongFunction<Account> keyReader) {
        return new Operation(
                "UPDATE accounts a SET balance = balance + 1 " + clauses + " RETURNING a.*", keys, false, model -> {
                    List<Account> existing = selectAccounts(model, keys, keyReader);
                    return model.replace(existing, incrementBalances(existing));
                });
    }

    private static Operation createDelete(List<Long> keys) {
        return new Operation(
                "DELETE FROM accounts WHERE id IN ($1, $2, $3, $4, $5) RETURNING *", keys, false, model -> {
                    List<Account> existing = selectAccounts(model, keys, Account::id);
                    model.replace(existing, List.of());
                    return existing.stream().map(Account::toRow).toList();
                });
    }

    /** It writes none of the rows that it reads, so only its read set reveals a conflict. It copies the ids, because a commit also validates the order of the result. */
    private static Operation createAuditInsert(List<Long> keys) {
        return new Operation(
                "INSERT INTO audit SELECT id, balance FROM " + KEYS + " JOIN accounts ON id = k RETURNING *",
                keys,
                false,
                model -> model.insertAuditRows(selectAccounts(model, keys, Account::id).stream()
                        .map(account -> Row.of(account.id(), account.balance()))
                        .toList()));
    }

    private static List<Account> selectAccounts(LedgerModel model, List<Long> keys, ToLongFunction<Account> keyReader) {
        return model.selectAccounts(account -> keys.contains(keyReader.applyAsLong(account)))
                .toList();
    }

    private static List<Account> incrementBalances(List<Account> accounts) {
        return accounts.stream()
                .map(account -> account.withBalance(account.balance() + 1))
                .toList();
    }
}
