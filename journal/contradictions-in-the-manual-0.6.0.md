# Contradictions and dropped promises in the manual of 0.5.0

A model compared the manual of 0.5.0 with itself and with that of 0.4.0. It found 22 contradictions, and promises and exceptions that the restructuring b3832b05 had dropped.

## Contradictions

| Subject | Resolution |
|---|---|
| Request ids behind a pooler; retryable codes after a partial commit; two old disks among five; `not_committed` on the target of a restore; row locks in a rolling restart | The product was fixed: K178, K509, K510, K511, K536 |
| "Any other error has written nothing"; 55000's meanings; "statements of any size"; "past a limit writes nothing"; "any query" as a view | The general sentence now names its exceptions, which other pages already had |
| "One snapshot", "every result" and "only queries succeed" beside locks and `AS OF`; "a write waits for nothing"; "no error when a node fails"; deletions on full disks; resuming a subscription; 40001 in an atomic pipeline | The same. These promises were never kept without the exceptions, which follow from the features |
| "The choice of a plan changes no result" and the changelog's tied rows | No contradiction: ties differ from 0.4.0, but not between plans. The clause about ties is back, with `PlanChoiceTest` |
| Gateways for the peak day | The rule is for a p99 of 30 ms, which the peak day misses. Both rates are stated |

## Promises that are back

| Promise | Test |
|---|---|
| No log or view shows a password; a changed initial password stays invalid; a reused name is another user | `SecurityTest`, `SecureClusterTest` |
| A dropped user gets no later row | `RevokedAccessTest` |
| RPC verifies host names, and nothing uses Java deserialization | `CredentialsTest`, `ModuleOrderTest` |
| A backup is private, and appears only when complete | New: `AtomicFilesTest`, and an assertion in `BackupTest`. Spill files rely on `Files.createTempFile` |
| An error after a commit is 40003; a wrong checksum writes nothing | `CommittedResultTest`, `CommitScenarioTest` |
| A replica stays until others serve | `WorkerRecoveryTest` |
| A resubmission works after DROP TABLE | `RequestIdTest` |
| A small session is never refused memory | `MemoryPoolTest` |
| Hidden tables are taken over and dropped | New in `ViewMaintenanceTest` |
| A syntax error runs nothing | New in `TransactionRulesTest` |
| A subscription's timestamps never decrease | The history checker |

The dropped exceptions are listed again: an atomic pipeline that cannot catch up or is answered early, the 50,000 fences, the 64 MiB of plans, the burst of reservations, and look-ups during a restore.
K530 removed the one for the timestamp of a data error after DDL, which now is a 40001.
