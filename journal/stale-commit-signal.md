# Making a stale commit visible

**Problem.** In 0.4.0 a replica that applied a change which did not match its row logged one line. Reading the code showed that it also missed three kinds:
an insertion over a stored key, every change of a stage that is committed as sorted runs, and a small write right after such a stage, which seals the memtable.

## Detection

| Option | Cost | Verdict |
|---|---|---|
| Look up the stored row of every change | A file look-up per change and replica: 15 million for one sweep (computed, not measured) | Rejected |
| Compare retractions during merges | None, but a merge without the older version drops the retraction unchecked | Rejected |
| Memtable only, also for insertions | One hash look-up | Kept for small writes |
| Compare a stage with the writes within 1 s of it, and check its first 256 changes per partition | Proportional to the concurrent writes, at most 16,384 per side, in the background | Kept for sorted stages |

A stale change has missed a write, so the row's newest version is recent. That is why looking only at recent writes finds a recurring fault.
It can miss a single one: where a checkpoint falls between the two writes on all replicas, or a stage missed a write more than a second before its commit.

## Reporting

- The manifest stores the first stale commit of each table, so it survives restarts and moves with a partition. A new one makes a checkpoint due within a second.
- A control record would be stored once for the cluster, but replicas do not all notice the same commits, and workers append nothing today. Heartbeats carry the list instead.
- `/health` stays 200. All replicas apply the same commit, so a load balancer would remove every node.
- The metric and the warning end when the table is dropped, so that an alert can be cleared. `tidemark.stale_commits` keeps the row, because workloads drop tables before their last check.
- The cluster fixture reads the logs and not the relation, because a test may end with its nodes stopped or wiped.

## Proof

On a build with the planted bug `skipped-catch-up`, `run freight`, `run history`, `run micro` and `run dispatch` each reported `stale_commit` and exited with status 1.
`run large`, `run capacity` and `compare` end with the same check, but were not run on that build. `StaleCommitTest` commits an invalid stage on a real node, and checks each report and the fixture's failure.

## Small stages

The cost above was meant for a sweep. On separate machines, 28 staged batches a second made it 1.9 to 2.9 cores of each worker: each partition looked for up to 16,384 earlier writes in a stage of about 500 rows.
The check now visits the stage's own changes, and looks a row up only if a layer of the last second has its key. Only a stage with more than 16,384 changes in the partition still visits the earlier writes.
`RecentVersionsTest` counts the visited changes, and `InvalidChangeTest` has a stale commit on each side of that size.
