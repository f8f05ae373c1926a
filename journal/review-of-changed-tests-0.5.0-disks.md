# Review of full disks, reservations and the history checker

By an independent tester, a model, on four shared cores. It found no lost commit, [a worker that exited and a node that refused empty disks](bug-worker-exits-on-full-ext4.md), and
[one more way to lose a request id](bug-k178-unrecognized-driver-sync.md#blocks-that-lose-their-id).

## Changed checks

| Check | Verdict |
|---|---|
| `RunFreightCommand` | Stricter. Its sessions and rates moved unchanged to `FreightSessions`, and it also checks for stale commits |
| `StoredFormatTest` | Stricter: messages need tags too. Their layout and `@Since` are checked only once `stored-format.txt` has been replaced for a release |
| `.ci/run` | As strict: the same linters, tests and archive checks, and any failed stage fails it |
| `TidemarkCluster` | As strict; its commands moved to `ClusterCommands` |
| `HistoryEvent` | As strict as waiting locks permit. A locking read now moves its snapshot, so the hold interval replaces the snapshot |
| `TestReplica` | As strict. It waits for tasks that own layers, and fails if one never ends |
| `SimulatedLog.checkCommit` | Weaker: it accepted two disks of four founders, even before one was drained. Restored |
| `RequestIdScopeTest`, a write after its id was rolled back | As strict: the script that committed without an id must now get 25P01 |

## The history checker

| Weakness | Change | Evidence |
|---|---|---|
| A slow query excused every skip for 10 s | `LockProbe` locks new rows that only one known session can hold, so it excuses nothing | A false skip planted in a tenth of the transactions was reported in both of two runs, in the 1st and the 14th round |
| 53100 passed anywhere | It needs `full_cluster`, or a temporary file on a full node | Its first version knew no temporary files, and reported a TRUNCATE on the full node's gateway. That cause is inferred: no node had logged a refusal |
| Local nodes share a volume, so one full node refused all writes | With those faults each node has a quota, and so a volume of its own | Writes continued in both faults of one node, in a run of 200 s without a violation |
| `full_disk` and `failed_disk` excused any exit | `full_disk` excuses none. `failed_disk` and the new `failed_write` excuse a halt that reports EIO or ENOSPC | |

## What was tried

| Test | Result |
|---|---|
| 21 times, another file filled one, two or three ext4 disks of 400 MiB under writes, once or for 20 s, with and without SIGKILL. In 16, `log/` and `worker/` had separate disks | Every replica had all acknowledged rows, and writes resumed once the file was gone. The first two runs also listed two unexpected batches, which was a bug of the script |
| The same, on all disks for 20 s | No worker served, and a log replica can exit. The manual had promised that reads always work. After a restart, reads, small deletions and DROP worked; TRUNCATE got 53100 if the log's disk was the full one |
| One log disk that stays full | The node exits again at its restart, when it copies the entries that it lacks. The others continue |
| Rows alone filled the disks three times, twice with a node down; SIGKILL of all; an INSERT of 1 GB | No exit. Writes resumed within 3 s of a DELETE of a tenth, of half, and a TRUNCATE. All replicas were equal |
| 14,197 sweeps, joined sweeps, unfoldable appends, claims, lockers, point writes and DDL statements, under 16 kills, pauses and stops. They had request ids and random timeouts, and were resubmitted on any gateway | Each committed once, with results that fit a serial order. None of 8,283 reads was stale or saw part of a sweep |
| The longest waits in that load | 93 s for a joined sweep and 76 s for a claim by anti-join. Without faults, side by side with release 0.4.0, 50 s and 19 s against 36 s and 19 s, in one run on saturated cores |
| A resubmitted query that runs without a timeout after 57014 | Not reproduced in 12 variants. A query joins a commit only in atomic mode, where the round is one transaction and so cannot both be replayed and time out |
