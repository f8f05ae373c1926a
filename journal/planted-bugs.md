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
