# Where a statement catches up

## Problem

A statement must commit at exactly the timestamp at which its change set is valid. Taken literally, that admits one winner per replication round.

## What other systems do

- **Materialize txn-wal** (module documentation in `src/txn-wal/src/lib.rs`). One small shard orders all writes, and one append to it advances the frontier of every data shard. Large batches are written first without a final timestamp and get one at commit, so a retry is cheap. Serializable read-then-write is "write at the read timestamp plus one". Its documentation says that of N concurrent transactions one commits and the others retry. Taken from it: one log whose entries advance every partition, staged chunks without timestamps, and an append result that separates a lost race from an unknown outcome.
- **FoundationDB** (its wiki page on the commit path, and its page on automatic idempotency). Commits are batched, and a resolver checks read ranges against recent writes, so disjoint transactions do not conflict. A conflict aborts the transaction, and a commit with an unknown result needs an id stored with the write. Taken from it: the tail as a bounded window of recent writes, and outcomes stored with the data.
- Neither lets a conflicting transaction commit without another round trip. That is what a hot row needs.

`journal/` has a separate entry on frontiers and consolidation in the operators.

## Options

1. **Fold only row-local and key-bound statements**, the starting design. It needs a classification of plans and a second, restricted evaluator. It also leaves a tenth of the corrections (those with a subquery or INSERT ... SELECT) on the mismatch path, and under Zipf 0.99 they hit rows that change hundreds of times a second.
2. **Fold by size instead of shape** (chosen). A request carries every row that the statement read, keyed by the read that returned it. On a conflict the sequencer applies the tail to those rows and runs the ordinary dataflow on them. A read that the carried rows do not cover throws, which is a mismatch. The allowlist is then not a list of shapes but one rule that is checked at run time: nothing may be read that was not read before. Unprobed unique keys fall under the same rule. An aggregate that workers computed is carried as its partial sums, so a statement that reads a view of a busy table folds too. Atomic batches and whole pipelines need no extra code.

The work of option 2 is proportional to what the statement read, not to what changed, so it is bounded at 8,192 rows. Above that, a linear statement is folded from the changes alone, and any other gets a mismatch.

## Where the dataflow runs

The starting design keeps a statement's dataflow on the workers. It runs on the gateway instead, and workers only answer "rows at T" and "changes between T1 and T2". Workers then hold no state per statement: losing one in the middle of a sweep costs one repeated page, and hedging is safe. The price is that a sweep's rows cross the network once more and are evaluated by one thread.

## Unknown outcomes

The first idea was to resubmit under the same id until an answer arrives. A counterexample rules it out: attempt 1 is delayed in the network, attempt 2 is folded into an error and reported, and attempt 1 then arrives and is folded into a success. So the gateway sends a barrier first. The barrier is only a marker under the outcome's key in the tail. Once it is evicted, or the leader changes, the old request is below the tail and gets a mismatch anyway.

Session ids are not probed on the workers, which saves a read per write. Their fence is therefore in the replicated state and not in the outcome table.

## Staged commits and the tail

A summary of a staged commit's keys was planned. Instead the commit raises the table's horizon in the tail, and the few requests in flight on that table take one more round trip, once per sweep.

## The timeout of a reservation

Two overlapping `INSERT ... SELECT ... ON CONFLICT DO NOTHING` of 20,000 rows took 10 to 20 s under 80 small writes a second, and 0.5 s alone. The first guess was that a catch-up cost 0.5 s, in proportion to the change set. A trace on a loaded machine showed about 45 ms: 8 to read the changes, 20 to replicate the corrections and validate the new keys, and 17 to copy the read set. The rest was waiting. The reservations of 20 and 40 ms timed out just before the next attempt, and each was followed by a pause of 19 times its length, which the other statement also waited for.

A reservation that times out delays commits and gains nothing, while one that is longer than necessary costs nothing, because the holder's next attempt ends it. The timeout therefore includes three times the last catch-up. The pause became a token bucket with the same 5% rate, so that a second statement need not wait for the first one's pause. Read sets are merged without copying the keys that a range already covers. In the same test, at a load average above 60 on 32 cores, the slower of the two statements went from a median of 5.6 s (6 runs) to 1.8 s (8 runs).

That was not enough on an overloaded machine: the history workload still showed 10 to 20 s. There a cold or long catch-up took 500 ms to 1 s, so its reservation timed out at the limit and emptied the bucket for 7 s. Such an attempt now asks for no reservation, and the sequencer grants none when the mismatch is a staged commit, which makes the next catch-up long. After eight such attempts in a row the statement reserves anyway. Catch-ups that stay above 500 ms cannot be protected, and the statement then waits for a quiet moment or fails with 40001. With the cluster and the client on 8 shared cores and load averages of 53, 95 and 105, the slowest such statement of three 30 s runs took 8, 12 and 14 s. This has not been measured on an idle machine.

## Which keys a repeated validation checks

A worker first derived them from the sorted batches that were newer than the last validation. A replica that did not serve that validation sums earlier and later chunks into one batch, though. A row that was retracted before the validation and staged again after it then cancelled out, and its key was not checked. The gateway now names the keys.

## A request id with other SQL

The recorded rows were returned under the column types of the new statement. A hash of the SQL text would also refuse a retry that differs only in a literal or in spacing. An outcome instead stores a hash of each statement's result types, which is what makes its rows readable.

## Bugs that the simulation found

- **Seed 22, first run.** A batch inserted a key, and a later statement of it was large enough to be staged. Staging switched the key check from a probe to the workers' validation of the whole stage. A concurrent insertion of that key then reached the later statement during catch-up, which saw two rows with one key. Validation of the sum could also have passed, had the later statement deleted both. Now every insertion that precedes a reading statement is probed, staged or not.

## One winner per round, against folding

The commit `9ba42f6` makes the sequencer refuse any request after whose timestamp another transaction has committed; the next commit reverts it. `workload run micro --rows 100000`, three nodes, 4 s of warm-up and 4 s of measurement, one run each on a machine that was busy with other work. The single-session rows show the noise, which is a factor of 2.

| Point UPDATE | Sessions | One winner per round | p99 | Folding | p99 |
|---|---|---|---|---|---|
| Uniform keys | 1 | 437/s | 6.6 ms | 283/s | 6.5 ms |
| Uniform keys | 64 | 458/s | 4,882 ms | 6,085/s | 27 ms |
| One hot row | 1 | 277/s | 7.4 ms | 573/s | 3.8 ms |
| One hot row | 64 | 528/s | 1,368 ms | 15,083/s | 9.3 ms |

The literal protocol stays at one commit per round trip however many sessions there are, and some sessions starve for seconds. Folding commits every waiting session in each round.

## Rules and constants at b39bb77a

| Part | Contents |
|---|---|
| Load | Single statements, split and atomic pipelines, transactions that receive results, errors and locks before COMMIT, savepoints, cancellations and DDL, on a few contended rows |
| Sizes | Most seeds shrink the limits of a request, a chunk or the tail, so that a few rows are enough to be staged or evicted. A third have 2 to 4 shards, whose runs start at one request and often end early |
| Faults | Lost responses, requests that arrive after their timeout, unavailable workers, leader changes with entries in flight, and a wall clock that freezes and jumps |
| Checked after each entry | The chain of timestamps, each row's partition, and that each retraction matches the stored row |
| Checked at the end | Every result, error and table equals a serial replay in timestamp order; real-time order holds; each commit has one outcome; received results hold at the snapshot and at the commit; each 40001 has a result that changed; lockers of a row do not overlap |
| Progress | Only an older holder changes what a reservation covers, and no request waits beyond its bound. After the faults end, every transaction finishes |

The test also fails unless folds, mismatches, reservations, deferrals, chunks and rollbacks of shards all occur. It does not cover Raft or the
row store.
