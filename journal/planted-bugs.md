# Do the tests detect bugs?

## Problem

A passing suite shows little until it has been seen to fail. Each safety rule needs a test that fails without it, and the
product must not contain a switch that removes one.

## Options

| Option | Verdict |
|---|---|
| System properties that disable a rule | Rejected: the switches would ship |
| Automatic mutation testing | Not tried: it mutates operators rather than rules, and each mutant costs a simulation run |
| One patch per bug, applied to a temporary copy (chosen) | No trace in the product, and each patch names its test. A patch must be rewritten when its lines change; `bin/plant-bugs` then stops with `git apply`'s error |

The script first runs the tests without any patch, and counts only a failed test as a detection, not a compilation error or a timeout.

## Results

28 patches. The simulation ran 300 seeds.

| Test | Detects |
|---|---|
| `CommitSimulationTest` | `skipped-catch-up`, `skipped-catch-up-on-gateway`, `applied-twice-without-barrier`, `applied-twice-without-lookup`, `early-pipeline-commit`, `rule-1-one-timestamp`, `rule-2-absent-keys`, `rule-3-staged-keys`, `rule-3-unprobed-fold`, `rule-4-error-retraction`, `rule-5-unlogged-error`, `rule-6-new-tail`, `rule-7-repeated-chunk`, `rule-8-duplicate-in-flight` |
| `SequencerTest` | `rule-2-catalog-version`, `rule-7-missing-chunk`, `rule-8-fence-in-flight` |
| `RaftLogTest` | `rule-6-term`, `rule-6-timestamp-chain` |
| `RejoinGateTest` | `rule-9-absent-replica`, `rule-9-early-vote` |
| `ReplicaStoreTest` | `acknowledgment-before-fsync` |
| `AtomicModeTest` | `early-atomic-commit` |
| `ViewPropertyTest` | `stale-view` |
| `ViewValidationTest` | `rule-2-view-inputs` |
| `ExpressionsTest` | `rule-4-random-values` |
| `LimitTieTest` | `rule-4-limit-ties` |
| `WorkerRecoveryTest` | `rule-7-checkpointed-stages` |

Each patch was run only against the test that it names. The history checker was not run against them.

## Gaps that this found

- **`early-pipeline-commit` survived the simulation.** Its clients believed whichever prefix of a pipeline the coordinator
  reported as committed, and that prefix replayed correctly. They now check that it ends at a commit point.
- **`rule-4-limit-ties` survived the property test twice.** The first patch removed a tie-break that the planner and a final
  comparison of the encoded rows both duplicate, so it broke nothing. The second removed the tie-break by primary key, and the
  property test still passed. `LimitTieTest` uses keys whose encoded order differs from their own.
- **A missing `fsync` is invisible to a kill**, which keeps the page cache. `ReplicaStoreTest` now records the JVM's file
  events, and requires that the last one on each file is a sync when an append or a vote returns.
- **The simulation has no views.** `ViewValidationTest` was added for the read set of a transaction that reads one.

## A false alarm

At a load average of 170, the unpatched `RejoinGateTest` failed once while it set up its scenario: an append was
*indeterminate*, which is the correct answer when a leader steps down. The scenario assumes that no leader changes unplanned.

## Before release 0.4.0

- **`outcome-early-commit` survived.** Since the fix of K31, a gateway that joins a cluster with tables probes every timed id for 60 s, so the test's second
  gateway never took the path without a probe. It now waits that long, asserts that it probes nothing, and resubmits from an old and from a current snapshot.
- **`rule-9-early-vote` halted the JVM** before the class had a result. The patch now names only the test that fails without a halt.
- The six `view-*` patches and `queue-head-returned-row` are detected by `ViewSimulationTest`.
- All 59 patches were detected on eb34ab80, in one run of `bin/plant-bugs`.

## Rules and constants at b39bb77a

| Patches | Guarantee |
|---|---|
| `skipped-catch-up*` | A change set commits only at a timestamp at which it is exact |
| `row-fold-*` | A fold by row sees the earlier statements of its request, and checks inserted keys and the inputs of subqueries |
| `shard-*`, `tail-*` | The shards check every read, and a rollback leaves no trace; bounds hide no change |
| `overload-*` | Under overload a stage finishes, and late requests stay cheap |
| `encoding-*` | What a request or a log entry omits is restored exactly |
| `stale-commit-*` | A stale commit survives a restart, and fails a system test |
| `acknowledgment-before-fsync` | A log replica syncs an entry before it acknowledges it |
| `applied-twice-*` | An unanswered attempt is stopped and looked up before it is repeated |
| `outcome-*` | A resubmission is compared with the first submission, an id is checked against a horizon that no outage advances, and a look-up fences the rest of a pipeline |
| `early-*-commit`, `pipeline-*` | A pipeline commits only at its commit points, and a block only what it has not undone |
| `transaction-*` | COMMIT validates every received result: no lost update, write skew or changed row count, also for undone writes |
| `reservation-*` | A holder is protected, the oldest wins, every wait is bounded, and ranges are limited and shared |
| `lock-*` | Row locks exclude each other, return current rows, bind autocommit writes and are renewed; after a lost lease one locker commits |
| `range-*` | Reads, merges, restarts and rollbacks after a range deletion give the rows of an ordinary DELETE, at a bounded cost |
| `reference-*` | A referenced chunk is derived from retained rows, checkpointed, and verified before its commit |
| `sequence-*` | An identity value comes from a confirmed leader, a committed reservation, and a call that was sent after its statement arrived |
| `disk-*` | Disk space: late reports do not let disks fill, history is bounded, and one full worker neither stops writes nor keeps moving partitions |
| `read-*` | A read timestamp comes from a confirmed leader and a later call, and an earlier read stands for it only if its rows are unchanged |
| `plan-*` | A plan choice survives DDL, and a partial index or a skip scan omits no row |
| `stale-view` | A view is exact at the timestamp of the read |
| `view-*` | A guard depends on the anchors of its group and sees its own transaction; readers share only results of their own timestamp; of two maintainers, one commits |
| `queue-head-*` | A claim takes the first row of its queue |
| `version-*` | The cluster version never falls, and rises only as far as every node is known to support |
| `zone-*` | Replicas are spread over the current zones, a zone keeps its last copy, and the log is truncated only below checkpoints in enough zones |
| `archive-*` | The archive restores no lost entry, and hides no gap |
| `slot-*` | A slot keeps its history, dropped tables included; fills no disk; and is unusable after `force-rejoin` |
| `stall-*` | A worker without progress counts as down until its disk works again, and workers that are all slow do not |
| `rule-1-*` | An attempt reads all inputs and probes all keys at one timestamp |
| `rule-2-*` | A read set covers absent keys, the inputs of views and the catalog version, also for planning errors |
| `rule-3-*` | A fold uses only rows that were read, and new keys of a stage are checked against the tail |
| `rule-4-*` | Evaluation is repeatable: random values, ties in LIMIT, and errors that are retracted with their row |
| `rule-5-*` | The error of a small statement is reported only after the log has ordered it |
| `rule-6-*` | An entry must match the term and the last timestamp, and a new sequencer trusts nothing before its tail |
| `rule-7-*` | Chunks are idempotent, a stage commits only when complete, and checkpoints include open stages |
| `rule-8-*` | Duplicate checks and fences cover entries in flight, and every id that shares an outcome row |
| `rule-9-*` | A restarted log replica does not vote until it knows that it lacks nothing that it acknowledged |
| `log-*` | The safety arguments of the log's gate and membership, its progress, and the transfer from a slow leader |

## Before release 0.5.0

One run of all 167 patches detected 163, and showed four that had decayed:

| Patch | Result | Cause and change |
|---|---|---|
| `encoding-indexes-old-value` | Survived | The patched method had got another caller, `keepsColumns`, which `LogFormatTest` did not call. It now does |
| `row-fold-changed-guard` | Survived | No round of the seeded mix changed both a row and what its guard had read. `RowFoldTest` has a second mix of only such writes |
| `transaction-lost-update` | Did not compile | It still applied, but named a variable that no longer exists. `git apply --check` cannot notice that |
| `range-erased-timestamp` | No result | It makes merges repeat forever, and wrote 24 GB. It now names the one test that fails at once |
