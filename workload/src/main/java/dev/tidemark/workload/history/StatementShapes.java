package dev.tidemark.workload.history;

import static dev.tidemark.workload.history.StatementShape.of;

import java.util.List;

/**
 * The statements of the history workload. Each is deterministic, and can violate at most one kind of constraint per
 * row, so that any correct engine gives the same result. The weights keep the tables at a stable size.
 */
final class StatementShapes {
    static final List<StatementShape> BLIND_WRITES = List.of(
            of(10, "INSERT INTO history_audit VALUES ({account}, {amount})"),
            of(3, "INSERT INTO history_audit VALUES ({account}, {amount}), ({account}, 1), ({account}, 1)"),
            of(8, "INSERT INTO history_flags VALUES ({unusedFlag}, {account}, {digit})"),
            of(2, "INSERT INTO history_flags VALUES ({flag}, {account}, {digit}) RETURNING id"),
            of(1, "INSERT INTO history_docks (id, quantity, carrier) VALUES ({dock}, 1, {unusedFlag})"),
            of(1, "INSERT INTO history_jobs VALUES ({flag}, {digit}, NULL)"),
            of(1, "INSERT INTO history_accounts VALUES ({account}, {group}, {amount}, {code}, {note})"));

    /** Rows that a sweep in the same pipeline must see. */
    static final List<StatementShape> BLIND_BULK_WRITES =
            List.of(of(1, "INSERT INTO history_bulk VALUES ({unusedFlag}, {account}, {age}, 'blind')"));

    /** Rows that DDL in the same pipeline must see, or roll back. */
    static final List<StatementShape> WRITES_BEFORE_DDL = List.of(
            of(3, "INSERT INTO history_audit VALUES ({account}, {amount})"),
            of(1, "INSERT INTO history_docks (id, quantity, carrier) VALUES ({dock}, {amount}, {code})"));

    static final List<StatementShape> FAILING_WRITES = List.of(
            of(1, "INSERT INTO history_audit VALUES ({account}, NULL)"),
            of(1, "INSERT INTO history_numbers VALUES ({account})"));

    static final List<StatementShape> DEPENDENT_WRITES = List.of(
            of(12, "UPDATE history_accounts SET balance = balance + {delta} WHERE id = {account} RETURNING balance"),
            of(
                    12,
                    "UPDATE history_accounts SET balance = (balance * 31 + {amount}) % 1000 WHERE id = {account} RETURNING id, balance, group_id"),
            of(5, "UPDATE history_accounts SET group_id = {group} WHERE id = {account}"),
            of(3, "UPDATE history_accounts SET code = {code} WHERE id = {account}"),
            of(2, "UPDATE history_accounts SET code = NULL, note = {note} WHERE code = {code} RETURNING id"),
            of(2, "UPDATE history_accounts SET id = {account} WHERE id = {account} RETURNING id, balance"),
            of(
                    5,
                    "UPDATE history_accounts SET balance = balance + 1 WHERE group_id = {group} AND balance < {amount} RETURNING id"),
            of(2, "UPDATE history_accounts SET balance = balance - {digit} WHERE group_id = {group}"),
            of(1, "UPDATE history_accounts SET group_id = {group} WHERE group_id = {group} AND id % 3 = 0"),
            of(1, "UPDATE history_accounts SET note = {note} WHERE balance - {amount} BETWEEN 0 AND 5"),
            of(
                    4,
                    "UPDATE history_accounts AS a SET note = {note} WHERE id = {account} AND NOT EXISTS (SELECT 1 FROM history_flags f WHERE f.account_id = a.id)"),
            of(
                    2,
                    "UPDATE history_accounts AS a SET balance = (SELECT coalesce(sum(weight), 0) FROM history_flags f WHERE f.account_id = a.id) WHERE id = {account} RETURNING balance"),
            of(
                    2,
                    "UPDATE history_accounts AS a SET balance = a.balance + f.weight FROM history_flags f WHERE f.id = {flag} AND a.id = f.account_id"),
            of(
                    2,
                    "UPDATE history_accounts SET balance = balance + 50 WHERE id IN (SELECT id FROM history_accounts WHERE group_id = {group} ORDER BY balance, id LIMIT 2) RETURNING id"),
            of(
                    2,
                    "UPDATE history_accounts SET balance = 0 WHERE id = {account} AND (SELECT count(*) FROM history_accounts WHERE group_id = {group} AND balance > 100) > {digit}"),
            of(
                    1,
                    "UPDATE history_accounts SET balance = (SELECT total % 500 FROM history_totals WHERE group_id = {group}) WHERE id = {account} RETURNING balance"),
            of(3, "UPDATE history_flags SET account_id = {account}, weight = (weight + 1) % 10 WHERE id = {flag}"),
            of(2, "DELETE FROM history_accounts WHERE id = {account} RETURNING balance, code, note"),
            of(6, "DELETE FROM history_flags WHERE account_id = {account} RETURNING id"),
            of(
                    2,
                    "UPDATE history_flags SET weight = (weight + 3) % 10 WHERE account_id = {account} RETURNING weight / 3"),
            of(
                    1,
                    "DELETE FROM history_flags WHERE id IN (SELECT id FROM (SELECT id, row_number() OVER (PARTITION BY weight ORDER BY id) AS position FROM history_flags WHERE account_id = {account}) ranked WHERE position > 1) RETURNING id"),
            of(2, "DELETE FROM history_flags WHERE id = {flag}"),
            of(
                    1,
                    "DELETE FROM history_flags WHERE account_id IN (SELECT id FROM history_accounts WHERE group_id = {group} AND balance > {amount})"),
            of(6, "DELETE FROM history_audit WHERE account_id = {account}"),
            of(1, "DELETE FROM history_audit WHERE amount % 10 = {digit}"),
            of(
                    6,
                    "INSERT INTO history_accounts (id, group_id, balance) VALUES ({account}, {group}, {amount}) ON CONFLICT (id) DO UPDATE SET balance = (history_accounts.balance + excluded.balance) % 1000 RETURNING balance"),
            of(
                    3,
                    "INSERT INTO history_flags VALUES ({flag}, {account}, {digit}), ({flag}, {account}, {digit}) ON CONFLICT (id) DO NOTHING"),
            of(2, "INSERT INTO history_audit SELECT id, balance FROM history_accounts WHERE group_id = {group}"),
            of(
                    1,
                    "INSERT INTO history_audit SELECT account_id, balance + weight FROM history_flagged WHERE account_id = {account} RETURNING amount"),
            of(
                    1,
                    "INSERT INTO history_audit SELECT a.id, count(*) FROM history_accounts a JOIN history_flags f ON f.account_id = a.id WHERE a.group_id = {group} GROUP BY a.id"),
            of(
                    2,
                    "INSERT INTO history_flags SELECT {flag}, id, 1 FROM history_accounts a WHERE id = {account} AND NOT EXISTS (SELECT 1 FROM history_flags f WHERE f.account_id = a.id)"),
            of(
                    1,
                    "INSERT INTO history_audit SELECT account_id, balance FROM history_stored_flags WHERE account_id = {account} RETURNING amount"),
            of(
                    1,
                    "UPDATE history_accounts SET balance = balance + 1 WHERE code IS NULL AND id % 50 = {digit} RETURNING id"),
            of(
                    1,
                    "UPDATE history_accounts SET note = {note} WHERE id IN (SELECT id FROM history_accounts WHERE note IS NULL ORDER BY id LIMIT 1) RETURNING id"),
            of(2, "UPDATE history_accounts SET note = NULL WHERE note LIKE {notePrefix} RETURNING id"),
            of(
                    1,
                    "UPDATE history_accounts SET balance = balance + 2 WHERE id IN (SELECT id FROM history_accounts WHERE (group_id, id) > ({group}, {account}) ORDER BY group_id, id LIMIT 2) RETURNING id"),
            of(1, "DELETE FROM history_flags WHERE (weight, account_id) >= (9, {account}) AND id % 2 = 0 RETURNING id"),
            of(
                    1,
                    "INSERT INTO history_audit SELECT a.id, f.weight FROM history_accounts a JOIN history_flags f ON f.account_id BETWEEN a.id AND a.id + 2 WHERE a.id IN ({account}, {account})"),
            of(
                    1,
                    "UPDATE history_accounts AS a SET balance = (SELECT count(*) FROM history_flags f WHERE f.account_id > a.id AND f.account_id < a.id + 4) WHERE id = {account} RETURNING balance"),
            of(
                    1,
                    "UPDATE history_accounts AS a SET balance = a.balance + p.weight FROM history_peaks p WHERE p.account_id = a.id AND a.group_id = {group} RETURNING balance"),
            of(
                    1,
                    "UPDATE history_accounts AS a SET balance = coalesce((SELECT weight FROM history_flags f WHERE f.account_id = a.id ORDER BY weight DESC, f.id LIMIT 1), 50) WHERE group_id = {group} RETURNING balance"),
            of(8, "UPDATE history_bulk SET age = (age + {age}) % 100 WHERE id = {bulk} RETURNING age"),
            of(1, "UPDATE history_bulk SET age = {age} WHERE account_id = {account}"),
            of(2, "DELETE FROM history_bulk WHERE id = {bulk} RETURNING age"),
            of(
                    2,
                    "INSERT INTO history_bulk VALUES ({bulk}, {account}, {age}, 'small') ON CONFLICT (id) DO UPDATE SET account_id = excluded.account_id"));

    /** Writes that depend on an aggregate, a join or a view. A parity test makes almost any stale input visible. */
    static final List<StatementShape> GUARDED_WRITES = List.of(
            of(
                    2,
                    "UPDATE history_accounts SET balance = balance + 3 WHERE id = {account} AND (SELECT sum(balance) FROM history_accounts WHERE group_id = {group}) % 2 = 0"),
            of(
                    1,
                    "INSERT INTO history_audit SELECT {account}, sum(balance) FROM history_accounts HAVING sum(balance) % 3 > 0 RETURNING amount"),
            of(
                    1,
                    "INSERT INTO history_flags SELECT {unusedFlag}, id, {digit} FROM history_accounts a WHERE id = {account} AND (SELECT coalesce(sum(weight), 0) FROM history_flags f WHERE f.account_id = a.id) < 12"),
            of(
                    1,
                    "UPDATE history_accounts AS a SET balance = balance / 2 WHERE group_id = {group} AND balance = (SELECT max(balance) FROM history_accounts b WHERE b.group_id = a.group_id) RETURNING id"),
            of(
                    1,
                    "UPDATE history_accounts SET balance = balance + {amount} WHERE balance = (SELECT min(balance) FROM history_accounts) RETURNING id"),
            of(
                    2,
                    "UPDATE history_accounts SET balance = (SELECT coalesce(sum(f.weight * b.balance), 7) % 500 FROM history_flags f JOIN history_accounts b ON b.id = f.account_id WHERE b.group_id = {group}) WHERE id = {account} RETURNING balance"),
            of(
                    1,
                    "DELETE FROM history_flags WHERE id = {flag} AND (SELECT count(*) + coalesce(max(a.balance), 0) FROM history_flags f JOIN history_accounts a ON a.id = f.account_id WHERE a.group_id = {group}) % 2 = 0"),
            of(
                    1,
                    "UPDATE history_accounts AS a SET note = {note} WHERE id = {account} AND EXISTS (SELECT 1 FROM history_totals t WHERE t.group_id = a.group_id AND t.total % 2 = 0)"),
            of(
                    1,
                    "INSERT INTO history_audit SELECT {account}, sum(balance) FROM history_flagged WHERE account_id = {account} HAVING count(*) > 0 RETURNING amount"),
            of(
                    3,
                    "UPDATE history_flags SET weight = {digit} WHERE id = {flag} AND (SELECT total FROM history_group_weights WHERE group_id = {group}) % 2 = 0"),
            of(
                    3,
                    "INSERT INTO history_audit SELECT {account}, flag_count * 1000 + total FROM history_group_weights WHERE group_id = {group} RETURNING amount"),
            of(
                    2,
                    "UPDATE history_accounts AS a SET balance = e.weight + e.first_id % 100 FROM history_group_extremes e WHERE e.group_id = a.group_id AND a.id = {account} RETURNING balance"),
            of(
                    2,
                    "UPDATE history_bulk SET age = (SELECT coalesce(max(total), 0) % 100 FROM history_group_ages WHERE group_id = {group}) WHERE id = {bulk} RETURNING age"),
            of(
                    2,
                    "INSERT INTO history_audit SELECT f.account_id, -f.id FROM history_flags f JOIN history_accounts a ON a.id = f.account_id WHERE a.group_id = {group} AND NOT EXISTS (SELECT 1 FROM history_audit d WHERE d.account_id = f.account_id AND d.amount = -f.id) RETURNING amount"),
            // Unlike history_jobs, this queue is longer than the part of it that a claim carries.
            of(
                    3,
                    "UPDATE history_bulk SET age = 50 + {digit} WHERE id = (SELECT id FROM history_bulk WHERE age < 50 ORDER BY id LIMIT 1) RETURNING id"),
            of(
                    3,
                    "INSERT INTO history_jobs (id, priority) SELECT coalesce(max(id), 0) + 1, {digit} FROM history_jobs RETURNING id"),
            of(
                    3,
                    "UPDATE history_jobs SET owner = {account} WHERE id = (SELECT id FROM history_jobs WHERE owner IS NULL ORDER BY priority, id LIMIT 1 FOR UPDATE SKIP LOCKED) RETURNING id"),
            of(
                    1,
                    "UPDATE history_jobs SET owner = {account} WHERE id = (SELECT min(id) FROM history_jobs WHERE owner IS NULL) RETURNING id"),
            of(
                    2,
                    "DELETE FROM history_jobs WHERE id IN (SELECT id FROM history_jobs WHERE owner IS NOT NULL ORDER BY id LIMIT 3) RETURNING id, owner"));

    /** Writes to the table whose constraints change. They name only the columns that it always has. */
    static final List<StatementShape> DOCK_WRITES = List.of(
            of(4, "UPDATE history_docks SET quantity = {amount} WHERE id = {dock}"),
            of(4, "UPDATE history_docks SET carrier = {code} WHERE id = {dock}"),
            of(1, "UPDATE history_docks SET carrier = NULL WHERE id = {dock} AND quantity % 2 = 0"),
            of(
                    2,
                    "INSERT INTO history_docks (id, quantity, carrier) SELECT n, 1, n + 1000 FROM history_numbers WHERE n = {dock} ON CONFLICT (id) DO NOTHING"),
            of(1, "DELETE FROM history_docks WHERE id = {dock} RETURNING quantity, carrier"));

    /** Writes that fail with 42703 while their column is dropped or renamed. */
    static final List<StatementShape> ALTERED_COLUMN_WRITES = List.of(
            of(2, "UPDATE history_docks SET extra = extra + {digit} WHERE id = {dock} RETURNING extra"),
            of(1, "UPDATE history_docks SET remark = {note} WHERE id = {dock}"),
            of(1, "UPDATE history_docks SET gate = gate + 1 WHERE id = {dock} RETURNING gate"),
            of(1, "UPDATE history_docks SET door = door + 1 WHERE id = {dock} RETURNING door"));

    static final List<StatementShape> ALTERED_COLUMN_READS = List.of(
            of(2, "SELECT id, extra FROM history_docks"),
            of(1, "SELECT id, remark FROM history_docks WHERE remark IS NOT NULL"),
            of(1, "SELECT sum(gate) FROM history_docks"),
            of(1, "SELECT sum(door) FROM history_docks"));

    static final List<StatementShape> TRUNCATES = List.of(
            of(1, "TRUNCATE history_imports"), of(1, "TRUNCATE history_docks"), of(1, "TRUNCATE history_audit"));

    static final List<StatementShape> TRUNCATE_SWEEPS = List.of(of(1, "TRUNCATE history_bulk"));

    /** Each returns ids of {@code history_accounts}. */
    static final List<StatementShape> LOCKING_READS = List.of(
            of(6, "SELECT id FROM history_accounts WHERE id = {account} FOR UPDATE"),
            of(2, "SELECT id FROM history_accounts WHERE id = {account} FOR SHARE"),
            of(2, "SELECT id FROM history_accounts WHERE id = {account} FOR UPDATE NOWAIT"),
            of(
                    2,
                    "SELECT id FROM history_accounts WHERE id <= " + LockAttempts.MAX_QUEUE_ID + " ORDER BY id LIMIT "
                            + LockAttempts.CLAIM_LIMIT + " FOR UPDATE SKIP LOCKED"),
            of(
                    1,
                    "SELECT id FROM history_accounts WHERE group_id = {group} AND id > " + LockAttempts.MAX_QUEUE_ID
                            + " ORDER BY id LIMIT 2 FOR UPDATE"));

    static final List<StatementShape> SWEEPS = List.of(
            of(3, "DELETE FROM history_bulk WHERE age < {cutoff}"),
            // Like the first, these are logged as ranges.
            of(2, "DELETE FROM history_bulk WHERE account_id < 4 * {cutoff}"),
            of(1, "DELETE FROM history_bulk WHERE id > 100 * {cutoff}"),
            of(1, "DELETE FROM history_bulk WHERE account_id > {digit} AND age < {cutoff} AND age NOT IN (3, {age})"),
            of(
                    1,
                    "DELETE FROM history_bulk AS b WHERE age < {cutoff} AND EXISTS (SELECT 1 FROM history_accounts a WHERE a.id = b.account_id AND a.group_id <> {group})"),
            of(1, "UPDATE history_bulk SET account_id = (account_id + {digit}) % 400 + 1 WHERE age < {cutoff}"),
            of(
                    1,
                    "UPDATE history_bulk AS b SET age = (age + coalesce((SELECT p.weight FROM history_peaks p WHERE p.account_id = b.id), 1)) % 100"),
            of(
                    1,
                    "UPDATE history_bulk AS b SET age = (age + 1) % 100 WHERE NOT EXISTS (SELECT 1 FROM history_peaks p WHERE p.account_id = b.id AND p.weight > 4)"),
            of(
                    2,
                    "UPDATE history_bulk SET age = (SELECT coalesce(sum(total), 0) % 100 FROM history_group_ages WHERE group_id >= {group}) WHERE id = {bulk}"),
            of(2, "UPDATE history_bulk SET age = (age * 7 + {age}) % 100 WHERE id % 10 <> {digit}"),
            of(
                    3,
                    "INSERT INTO history_bulk SELECT n, n % 400 + 1, (n * 37 + {age}) % 100, {payload} FROM history_numbers WHERE n > 0 ON CONFLICT (id) DO NOTHING"),
            of(
                    3,
                    "INSERT INTO history_bulk SELECT n, n % 400 + 1, (n * 13 + {age}) % 100, {payload} FROM history_numbers WHERE NOT EXISTS (SELECT 1 FROM history_bulk b WHERE b.id = n)"));

    static final List<StatementShape> READS = List.of(
            of(60, "SELECT * FROM history_accounts WHERE id = {account}"),
            of(20, "SELECT id, balance FROM history_accounts WHERE group_id = {group}"),
            of(10, "SELECT id FROM history_accounts WHERE code = {code}"),
            of(10, "SELECT count(*), sum(balance) FROM history_accounts"),
            of(5, "SELECT id, balance FROM history_accounts WHERE balance > {amount} ORDER BY balance, id LIMIT 3"),
            of(10, "SELECT count(*), sum(amount) FROM history_audit WHERE account_id = {account}"),
            of(
                    10,
                    "SELECT a.id, f.id FROM history_accounts a LEFT JOIN history_flags f ON f.account_id = a.id WHERE a.group_id = {group}"),
            of(20, "SELECT * FROM history_totals WHERE group_id = {group}"),
            of(5, "SELECT * FROM history_totals"),
            of(15, "SELECT * FROM history_group_weights WHERE group_id = {group}"),
            of(8, "SELECT * FROM history_group_extremes WHERE group_id = {group}"),
            of(8, "SELECT * FROM history_group_ages WHERE group_id = {group}"),
            of(20, "SELECT * FROM history_flagged WHERE account_id = {account}"),
            of(15, "SELECT * FROM history_stored_flags WHERE account_id = {account}"),
            of(1, "SELECT count(*), sum(balance) FROM history_stored_flags"),
            of(3, "SELECT * FROM history_flagged WHERE flag_id = {flag}"),
            of(5, "SELECT * FROM history_peaks WHERE account_id = {account}"),
            of(3, "SELECT count(*), sum(id) FROM history_accounts WHERE code IS NULL"),
            of(3, "SELECT id, note FROM history_accounts WHERE note LIKE {notePrefix}"),
            of(
                    3,
                    "SELECT id FROM history_accounts WHERE (group_id, id) <= ({group}, {account}) ORDER BY group_id DESC, id DESC LIMIT 4"),
            of(
                    3,
                    "SELECT a.id, f.id FROM history_accounts a LEFT JOIN history_flags f ON f.account_id BETWEEN a.id - 1 AND a.id + 1 WHERE a.group_id = {group}"),
            of(2, "SELECT count(DISTINCT age), max(age) FROM history_bulk WHERE account_id IN ({account}, {account})"),
            of(2, "SELECT id FROM history_accounts ORDER BY (balance + {amount}) % 500, id LIMIT 3"),
            of(
                    1,
                    "SELECT a.id, g.total FROM history_accounts a JOIN history_group_ages g ON g.group_id = a.group_id WHERE a.id = {account}"),
            of(15, "SELECT * FROM history_bulk_totals WHERE account_id = {account}"),
            of(10, "SELECT account_id, age, length(payload) FROM history_bulk WHERE id = {bulk}"),
            of(5, "SELECT count(*), sum(age) FROM history_bulk WHERE account_id = {account}"),
            of(5, "SELECT id, quantity, carrier FROM history_docks"),
            of(5, "SELECT count(*), count(carrier) FROM history_docks WHERE carrier IS NULL OR quantity >= 480"),
            of(3, "SELECT id, owner FROM history_jobs"),
            of(3, "SELECT * FROM history_import_totals"),
            of(2, "SELECT * FROM history_batch_totals"),
            of(2, "SELECT id, amount FROM history_batches WHERE id <= {dock}"),
            of(2, "SELECT count(*), sum(amount) FROM history_imports"),
            of(1, "SELECT count(*), sum(age) FROM history_bulk"));

    private StatementShapes() {}
}
