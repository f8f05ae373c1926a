# Review of the workloads' checks, and of the tests changed in eebbf8ca..29c0bd26

By an independent tester, a model, that wrote none of these changes.

## Against release 0.4.0

| File | Verdict |
|---|---|
| `FaultKind` | Stricter. `failed_disk` no longer excuses every exit, and `overlap` combines the same kinds as before |
| `FaultRunner` | Stricter. Recovery needs `serving` with no detail, and a halt needs EIO or ENOSPC in its report. The new step that raises the version stops no node, but excuses one exit of its nominal target |
| `FaultyCluster` | Stricter: only the lines from the reason of a halt on can excuse it. `old_disk` has moved unchanged |
| `HistorySession` | As strict for what 0.4.0 could do. It excuses 53100, 55P03 and skipped rows, each only if a fault or a recorded lock explains it. A statement that gets 53100 is not counted as starved |
| `ClientSession` | As strict. Timeouts are equal, results and notices are read as before, and open statements end with their connection |
| `HoldSweep` | As strict: the plain sweep has the same text and check. The large UPDATE has a check of its own |
| `FreightReport`, `RunOptions` | No check or default changed |
| `RunFreightCommand` | Stricter: it also checks for stale commits. Sessions and rates have moved to `FreightSessions` |
| `TidemarkCluster` | No check changed |
| `FullDiskTest` | New since 0.4.0, and as strict as its first version. Its DELETE still stages rows, and `PointInTimeRecoveryTest` checks the alerts' metrics |

## Changed in eebbf8ca..29c0bd26

| File | Verdict |
|---|---|
| `CommitScenarioTest` | **Weaker for one parameter.** With a worker delay of 1 ms, the bound of 25 reservations is gone. The new bound on the inserts' delay permits about 35, and the code takes 33. The other parameters have both bounds, and are stricter |
| `RandomPlanTest` | **Slightly weaker.** One test has moved to `PlanChoiceTest`, which compares a transaction with itself and no longer with PostgreSQL. It still detects its planted bug, and `RandomPlanTest` keeps the other comparisons |
| `NodeBudgetTest` | As strict: the removed assertions tested a default shard count that no longer exists |
| `ManualExamplesTest` | As strict: it creates two more tables |
| `RandomReads`, `ReplicaModelTest` | Stricter: one more kind of read, and 12 tries instead of 8 |
| `.ci/run` | The same checks and limits. Two stages run in sequence, so they meet less load |
