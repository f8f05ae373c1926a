# Review of the changed tests of 0.6.0

By a developer, a model, that wrote none of the reviewed changes. Its own changes, which are the repairs below and [K1050](bug-k1050-threshold-join-takes-no-lease.md), have no independent verdict here.
Each bug in the last columns was planted by itself or with unrelated ones, and made the test fail.

## Tests that were weaker in 0.5.0

| Test | Verdict | Detected bug |
|---|---|---|
| `ReplicationProtocolTest` | Restored. A backup of 0.4.0 has views that keep two tables on their hidden row ids | The feed sends an update of the added key as an update. The two earlier cases pass with it |
| `PlannerRobustnessTest` | Restored. The 60 s now include the thread's waits, except for a processor | The planner sleeps for 30 ms |
| `BulkRateLimitTest` | Restored: the minimum rate must hold in each of 30 seconds. The old upper bound for second 6 contradicts the probes | No minimum after a probe |
| `CommitScenarioTest` | Unchanged. 33 reservations is what the code takes, in simulated time, and the bound on the inserts' delay is the promise | `reservation-unlimited-newest-row`: 676 reservations |
| `RandomPlanTest` | Restored: the transaction is compared with PostgreSQL again | A new plan forgets its estimates |
| `KnownKeyListIssuesTest` | `KeyListTrafficTest` runs its statement, and bounds the bytes of a read and the scanned rows. A read takes 50 KB | The list is not divided: 2.3 MB. The write repeats it: 650 KB |
| `RaftLogTest` | Restored. A transfer that times out is repeated, and ten of them fail the test | The stop always waits for the timeout, which used to skip the test. It waits only for the term |
| `LogCluster` | It must accept an election on a busy machine. The new `leaderKeepsItsTermWithoutFaults` shows those that recur within 3 s. **Rarer ones still pass** | The leader sends nothing for 1.1 s in every 2.9 |
| `BacklogRecoveryTest` | As strict: its bug stops the JVM in any attempt. But it passed when the leader sent the placeholder, so `RaftRpcClientTest` now checks that | No placeholder. The placeholder is sent |
| `ReplicaGrowthTest` | As strict. It waits for tasks that own runs, and a task that never ends fails that wait | No run is deleted |
| `InterruptTest` | As strict: it repeats only a timeout that precedes its removal | The timer does not restart (K243) |
| `MemoryBoundsTest` | Its timeout only ends a hang. **It passes without the fix of K69**, as far as that was removed, but `PlanCacheMemoryTest` measures the heap and fails | Plans retain their catalogs |
| `ReleaseCompatibilityTest` | Checkouts now take turns on its fixed ports. Two at once were not tried | |
| `ForeignWorkerDirectoryTest` | As strict, by reading: with the copied topology, only the question to the log can reject the directory | |
| `LargeValuesTest` | As strict, by reading: only one documented timeout is repeated, and the repetition counts as no success | |
| The cost assertions that hold only for their seeds | Two remain. They are deterministic, and were never stricter | |

| Fix without a test | New test | Detected bug |
|---|---|---|
| K65, the probe before a snapshot | `RaftRpcClientTest` | No probe |
| K66, the feed's budget | `FeedServerTest`, over sockets | The budget is not registered. No reader waits for it |
| K85, `wait-for-node` | `WaitForNodeTest` | Heartbeats are ignored |
| K323 | `WorkerRecoveryTest.reportAfterAnOverrideDoesNotReplaceTheRetainedCheckpoint`, on a whole worker. **No test has the race on a cluster** | Each partition gets the reports |

Disks with a volatile cache still have no test.

## Expected failures that were removed

All 62 removed cases of the system tests ran once more, with their old inputs and timeouts and without `ExpectedFailure`. 61 passed. The other is the open part of K536, whose test lost one INSERT and still fails.
The removed unit tests (K570, K571, K573, K575 and K800) were only compared with their successors by reading.

| Bugs | Successors |
|---|---|
| K554, K559 | **Were weaker:** `LargeGroupWriteTest` had 2 groups and 200 window partitions, instead of 500 each. Restored; the bound on the rows grows with the counted pages |
| K769 | **Was weaker:** 20 s instead of 2. `OversizedKeyTest` now bounds the allocated bytes: 0.3 GB, and 6.2 GB without the fix |
| K583 | **One case had none:** a rewrite of the referenced table beside a failing deferred check. `TransactionalDdlTest` now expects its 55006; PostgreSQL accepts the statement. The others are compared with PostgreSQL |
| K552, K570, K572, K573, K741 | The same faults, with the usual timeouts instead of 4 to 12 s. By its description each bug outlasts those too, and `LogSimulationTest` has the limit of 10 s for K570 |
| K553, K556, K557, K785 | They count requests, sorts or updates, or compare plans, in unit tests and simulations. K785 has 4,500 keys there instead of 20,000 |
| K536, K541, K546, K555, K560, K571, K574 to K577, K579 to K582, K584, K772, K800, K812, K814, K843, K844, K847, K857, K871 | As strict or stricter: the same or equivalent cases, mostly with exact results where several were accepted |

`TestReplica` is as strict. Its wait moved before the merges, and its default keeps the existing tests on the path that they had. With the product's default, 79 of 83 tests of stages pass,
and the other four need the layers that it avoids. `ReplicaModelTest` and `SmallCommitTest` cover that default.

## Changes up to 8210ae53

The coordinating developer, a model, read all removed lines of the tests from de00c287 on. It had written a few of the changes, so that is no independent review. It found one more weaker point, which this review confirms:
**`LogSimulationTest` and `FaultyCluster` no longer demand that four of five replicas resume after a full restart.** That follows from [K510](bug-k510-four-of-five-resume-without-commit.md), and the simulation now demands that they wait.

Of that developer's own changes, this review read these. `FeedConsumer` is as strict: it keeps the first error. `AdminClientTest` is stricter. `LogFeedTest` only passes a new argument. The scripts of `.ci` gained a check and diagnostics.

## Changes after 8210ae53, up to 947d41fe

| Test | Verdict |
|---|---|
| `JoinedRowLeaseTest` | **Was weaker, and hid a bug.** Its statement with `least` was replaced after it had begun to fail. Restored, with the fix of K1050 |
| `ContendedWriteProgressTest` | **Was weaker:** one statement was replaced instead of added. Restored, and it passes. Stricter for K112, which must now pass within a timeout of 10 s; it did twice at load averages above 100 |
| `AdvisoryLockSimulationTest` | Stricter: 1,000 seeds instead of 150. Its faults end after 25 s, but only one of the 509 seeds with faults lasts that long, and none of the first 150 |
| `LogSimulationTest` and its model | Stricter, with more faults and scenarios. Each earlier kind of fault is drawn an eighth less often |
| The history checker | Stricter: a 40001 needs a cause, TM001 must fit its statement, and a claim omits fewer rows. A further write outside a block now requires TM004 instead of TM002. Rolling upgrades omit the new checks of causes |
| `SessionModel`, `SeveralMaximaFoldTest`, `SnapshotAcrossDdlTest`, `KeyspaceTest`, `.ci/check-archive` | Stricter. With timed ids, `SeveralMaximaFoldTest` checks the results but not the mismatches |
| `ArchiveSimulationTest`, `ModelLog`, `ViewUpgradeCostTest` | Stricter: two expected failures must pass, and the model no longer knows more than the real log |
| `ResubmissionTest` | Stricter: it decides for each TM001 whether the write is ambiguous, instead of allowing 40, and also runs without any. One message is matched more exactly |
| `ForceRejoinTest`, `OverrideScopeTest`, `RaftLogTest`, `LogCluster`, `LogAvailabilityTest` | As strict. They follow the changed command, the minimum silence, the learners and two messages |
| `MembershipTest` | As strict. It shortens `worker-down-seconds`, because a paused member now stays until then. A new test covers the time before |
| `TransactionalDdlTest`, `unsupported.sql`, `invalid-input.sql` | As strict for 55006 and unlogged sequences, which follow PostgreSQL. **`invalid-input.sql` is weaker in one point:** it no longer compares a non-ASCII `"char"` with PostgreSQL, because that fix was undone. `Release6UpgradeTest` follows: such a view keeps its plan |
| `KnownViewIssuesTest`, `KnownScaleIssuesTest` | They show what is still open. K154 counts rows instead of time |
| `TestVolume`, `S3StoreTest`, `SequencerServiceTest`, `PlanGenerator`, `ConstraintValidationTest` | Stricter |
| `.ci/check-previous-release` | New. **It skips itself in a shallow checkout** |
| The other changed fixtures and tests | No assertion or limit changed |
