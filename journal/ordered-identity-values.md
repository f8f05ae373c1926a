# Ordered identity values

**Problem.** Each gateway reserved its own block of a sequence in the log. Of 1,500 rows that were inserted one after another through three gateways, a reader
that polled with `id > $last` found 532. PostgreSQL does that only for overlapping transactions or with `CACHE n`.

## Options

Only the last was built; the others were rejected by reasoning.

| Option | Verdict |
|---|---|
| Blocks of one value through the sequencer | A log entry and an `fsync` before every INSERT |
| The sequencer fills in the value at the commit | No extra call, but the value decides the key, the partition, unique probes, checks and RETURNING inside BEGIN |
| The leader answers from memory, without confirming its term | Wrong: a deposed leader still has lower values. The planted bug `sequence-unconfirmed-leader` shows it |
| The same, and the commit checks the value's term | Saves the quorum round, but values that a client receives inside BEGIN could go backward, and every leader change would abort those transactions. It is the next thing to try for autocommit INSERTs |
| The leader answers from a range that it reserved in its term, confirmed like a read | Chosen. `Sequencer` is unchanged |

- **A call must be sent after its statement arrived.** A gateway has one call in flight, and later statements share the next. A transaction discards its unused values when another statement joins it.
- **Blocks belong to a transaction.** In one block per gateway, each small INSERT would discard the rest of a bulk statement's block, and exhaust an `int` within minutes.
- **Counts are exact where they are known:** the rows of the operator's batch, and the later statements of a pipeline. From its ninth call on, a statement asks for an eighth of what it has used.
- **Unused values are not returned.** A repeated return could rewind the counter past values that were handed out in between.
- **`SET CACHE 1` is checked when a transaction adopts a newer catalog.** The plan does not hold the cache size, so a gateway that had missed the DDL would otherwise commit a cached value.
- A leader reserves 32 to 65,536 values ahead, [in proportion to those used](bug-restart-exhausts-smallserial.md), and starts the next reservation when half are left, so that a steady load never waits for the log.

## Cost

Three nodes, or PostgreSQL 18 with two quorum standbys, on one 32-vCPU machine. The table is `(id bigint GENERATED ALWAYS AS IDENTITY PRIMARY KEY, amount int)`.
INSERTs come from `pgbench -M prepared` with `load_balance_hosts=random`, for 2 to 4 s each after an unmeasured pass; COPY comes from `psql`.
Runs of 0.4.0 and PostgreSQL alternated with those of this change, on new clusters. Steal was 0.02, 0.04 and 0.11 cores in the former, and 0.08, 0.03 and 0.23 in the latter.

| Per second | 0.4.0 | Ordered | `CACHE 1000` | PostgreSQL |
|---|---|---|---|---|
| INSERTs, 1 session | 822; 384; 901 | 499; 418; 620 | 407; 889; 488 | 1,201; 598; 1,118 |
| 32 sessions | 17,440; 10,721; 16,574 | 7,147; 7,794; 11,089 | 11,011; 18,084; 11,809 | 18,031; 12,456; 16,854 |
| 256 sessions | 78,468; 56,346; 72,263 | 46,482; 58,829; 46,151 | 57,396; 80,541; 58,002 | 29,828; 23,669; 29,400 |
| Pipelines of 35, 1 session | 737; 434; 672 | 211; 569; 551 | 456; 766; 585 | 774; 398; 668 |
| 32 sessions | 11,150; 6,520; 10,088 | 5,002; 8,738; 5,513 | 8,238; 10,812; 6,756 | 2,891; 2,158; 3,464 |
| Thousands of rows, in COPYs of 5,000 | 343; 167; 294 | 147; 294; 236 | 246; 341; 223 | 406; 294; 410 |
| In one COPY of 2 million | 1,210; 940; 1,232 | 901; 1,078; 1,068 | 1,167; 1,173; 863 | 703; 568; 749 |
| Values skipped in all of these | 57,602; 35,715; 20,536 | 0; 0; 0 | 226; 388; 397 | 0; 0; 0 |

The same program varied by a factor of two between runs, PostgreSQL too, so the ratios are rough. The medians of ordered values are 0.61, 0.47 and 0.64 of 0.4.0's
for single INSERTs, 0.82 and 0.55 for pipelines, and 0.80 and 0.88 for COPY. `CACHE 1000` makes almost no calls, and its medians are 0.59 to 0.96 of 0.4.0's, so part
of the difference is the host or other changes. Against it, on the same cluster seconds later, ordering cost 19 to 27% at 256 sessions.

The guess beforehand was one short round trip. A statement in fact waits for the gateway's call in flight, then for the leader's confirmation round in flight, and then for its own.
Whatever shortens the way to a read timestamp shortens this too.
