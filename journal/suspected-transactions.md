# Suspected bugs of transactions

## Overlapping submissions of one block are acknowledged with different results

Not reproduced for writes. We ran all 81 pairs of nine statements (queries, locking reads, row counts, RETURNING, errors, `random()`, ROLLBACK TO) under one id on two gateways,
with a change between the two snapshots, and committed in both orders. In 24 of the 162 runs both commits succeeded after different results. In each of those the
difference was in a query before the block's first write. A later resubmission does not repeat such results either, because an outcome does not hold them.

## A transaction's writes meet the latest constraints, not those of its snapshot

True, and serializable: a transaction that writes takes effect at its commit timestamp. We added and dropped CHECK, NOT NULL and UNIQUE before and after an INSERT and an UPDATE
in a savepoint (24 runs). Each transaction either committed with the result that the final constraint gives, or got 40001.
The one false error is in [its own file](bug-write-older-than-unique-constraint.md), and the untraced 42703 is [K241](bug-k241-stale-planning-error.md).

## `pg_sleep` in an atomic batch

On a busy machine, `SELECT pg_sleep(20) FROM accounts` once returned its rows without sleeping. It is [K351](bug-k351-sleep-skipped.md).
