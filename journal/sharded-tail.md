# Bounds, folds by row, shards and overload in the sequencer

## Problem

The peak day needs a leader with a reserve: 2.5 times its load, with no thread over 80% busy. That is 127,000 commits/s with 159,000 transactions, of which
37,000 are folded, and a million events. `SequencerBenchmark` put the ordering thread at 0.75 to 0.89 cores, and each expiry stalled it for 4.6 ms.

Its profile had 29% in folds by row, 20% in folds as a whole (INSERT ... SELECT and the subquery), 16% in finding conflicts, 12% in appending, and about 8% in first touches
of a request. The [roofline](sequencer-throughput.md#roofline) is about 0.3 cores.

## Results

Cores per second of load, on a quiet 32-vCPU EPYC machine with a steal below 0.1%. Each figure is the median of five replays, and all three runs are listed. *Saturated* replays
as fast as it can, and *paced* in real time, so that threads sleep between entries. The ordering thread's figure includes its spinning for the shards.

| Variant | Requests per entry | Ordering thread | Busiest shard |
|---|---|---|---|
| Before, saturated | 128 | 0.81, 0.75, 0.89 | |
| Bounds and folds by row, saturated | 128 | 0.61, 0.62, 0.84 | |
| The same, paced | 64 | 0.88, 0.96, 0.87 | |
| 4 shards, paced | 64 | 0.85, 0.81, 0.90 | 0.54, 0.59, 0.54 |
| The same, and shards never spin | 64 | 0.95, 1.14, 0.99 | 0.31, 0.35, 0.41 |
| The same, and shards always spin | 64 | 0.60, 0.70, 0.71 | 0.95, 0.92, 0.92 |
| 4 shards, paced | 128 | 0.72, 0.80, 0.77 | 0.41, 0.45, 0.41 |
| 4 shards, saturated | 256 | 0.49, 0.59, 0.57 | 0.35, 0.37, 0.42 |
| 6 shards, saturated; the third run timed out | 256 | 0.76, 0.53 | 0.33, 0.28 |

A second series, all saturated, alternated one thread and shards:

| Requests per entry | Age of snapshots | One thread | 4 shards | 6 shards |
|---|---|---|---|---|
| 64, so that no run starts | 20 ms | 0.74, 0.76, 0.72 | 1.06, 0.83, 0.89 | |
| 512 | 20 ms | 0.70, 0.73, 0.58 | 0.69, 0.57, 0.58 | 0.78, 0.68, 0.62 |
| 512 | 80 ms | 0.98, 0.90, 0.81 | 1.02, 0.87, 0.85 | |

**One thread meets the goal in 8 of its 9 saturated runs with snapshots 20 ms old, but not when paced, nor with snapshots 80 ms old. Shards do not change that, so they are off by default.** They were first on for dedicated log replicas
with 8 processors. At 80 ms only 59% of the requests were sharded, probably because runs reach their limit of steps and the rest of the poll is then serial.

Entry layout took 0.26 to 0.54 cores. The benchmark's decoding threads changed between the first row and the others, from one to three.

## Each change

| Change | Gain by itself |
|---|---|
| Bounds of a statement's indexed columns | Staged commits take 1.1 to 1.5 ms per second instead of 17 to 19, so an expiry stalls others for 0.3 ms. That is 2% of the thread |
| A ring for transaction ids; a tail of 1 GiB on a dedicated replica | No CPU time. 128 MiB span about 0.3 s of this load, and a timed id needs up to 0.25 s |
| Copies and guards by row | Folds as a whole fell from 21.8% of the profile to 3.9%, and those by row rose from 27.6% to 42%. Shards need this, because they decline most whole folds |
| One charge per expression, and fewer look-ups per evicted row and conflict | Measured only with the above. Evaluating rows was 13% of the profile before |
| Shards | The tables above: nothing with runs of 64, about 10% with runs of 512, and a loss of 20% without runs |

## Shards

A task per shard folds and appends its keys of a run of requests, speculatively. The ordering thread follows the tasks, and commits the sum of their folds with the code of any other request.

| Question | Options | Choice |
|---|---|---|
| Where are ids, disks and reservations checked? | Before the run; in each shard; after the fold | After the fold. Anything but a commit rolls the shards back, so one mechanism covers declined folds, duplicates within a run and reservations |
| Who holds the rows that a fold inserts? | The shard of their key, after the run; row ids that hash to the folding shard; a ring of the ordering thread | The last. The first breaks the order of timestamps in a ring. With the second, a shard must tell another to drop the old copy |
| How does a fold find the copy of a stale row? | The gateway sends source keys; evaluate the old version too | The second, so that a request without a conflict costs nothing more |
| Folds as a whole | Always serial; in a shard that has all conflicts and changes | The second, which takes ten lines and covers counters by upsert |
| An index unlinks superseded entries | Undo that; rebuild the index; never unlink for a speculative change | The last. A rebuild would take about 1 ms |

**Wrong guess: we expected twice the capacity.** The model was a quarter of a core for ordering and a fifth for each of four shards. But the shards' total is 2.3 times the work that they take over.
Each reads the whole of a request with many keys from another core's cache, and waking them delays a run by 100 to 200 µs. The ordering thread still has a third of the serial work: ids, replies, merging patches,
copied rows, and the requests that run serially. So the threshold rose from 32 requests to 96. Shards that always spin gain 20% more at short runs, for four cores of eight, and were rejected.

Not built: runs without a barrier between them, which would hide the wake-ups and the imbalance. The ordering thread would have to end entries and serve other requests while the shards are ahead of it.

## Overload

| Feedback | Measurement | Fix |
|---|---|---|
| Older snapshots fold more often | From 20 to 200 ms the folds rise from 37,000 to 50,000/s. From 20 to 80 ms the cost rises by 29%, so a leader that only corrections saturate loses more than the goal of 10% | Small commits go first, so the queue forms in front of ingest |
| A read by index that is older than its index scanned 32,768 changes, twice, and then got a mismatch | 230,000 UPDATEs/s with snapshots 450 ms old: 11.8 and 14.8 cores | Every read leaves the index current, and it remembers what it cannot reach: 1.4 and 1.5 cores |
| A chunk waited for an entry that commits had not filled, which under overload never comes | Found by reading | It waits for three entries at most |
| A new leader allocated its tail, and ran code that 3,000 samples had not compiled | The peak day on a JVM that has only ordered samples, first 250 ms: 0.98, 1.32 and 1.57 cores | Followers allocate it, and order 40 copies of a sample: 0.93, 0.94 and 0.93 |

These ran on a machine with a load average of 30 to 70, where a warm thread takes about 0.45 cores for the peak day. In the first of the three pairs the new warm-up was the slower one after 250 ms.
It costs a follower no more than before, because compiling the sample's plans dominates. **A new leader is still about half as fast in its first quarter second.** [The cluster's figures](overload.md) are separate.

Two attempts at the index failed, and left 7 cores. The first refused only reads from before an evicted entry. The second also remembered an exhausted budget, but only for a rebuild, while the cost came from an index
that no successful read advanced.

## Cache misses of the ordering thread

On separate machines the whole peak day took 0.49 cores of the ordering thread, 0.69 after a failover and 0.84 in the burst of a million events per second, and the layout thread 0.1. So that thread
has about twice the peak day in reserve, and not 2.5 times. **The shards stay off:** a poll there has about 40 requests, at which they cost a fifth. They were not measured again.
The history checker verified 18,563 statements with three forced shards on six nodes, through the kill of a zone, two kills of the leader, a pause, a partition and a clock jump.

About 15% of the profile were first touches of a request that another core had decoded, and 10% the heads of hash buckets.

| Change | Evidence |
|---|---|
| Short loops that load the first objects of all requests of a poll | Alternating in one JVM, 47 replays each: 1.07 to 1.02 cores in the median, and 0.90 to 0.74 in the lower quartile |
| These also load the buckets of each request's first id and key | 0.96 and 0.67 in the same series |
| Shared empty collections in a decoded request; counting every 16th conflict; no second key for an update that keeps the indexed columns | About 4%, 3% and 1.5% of the profile before. Not measured by themselves |

All together, on four cores of a machine with a load average of 55 to 70, as medians of 15 replays in three alternating runs:

| | Before | After |
|---|---|---|
| Saturated | 0.92, 1.02, 1.01 | 0.53, 0.90, 0.93 |
| Paced | 1.06, 0.64, 1.02 | 0.95, 0.84, 1.00 |

The neighbours' load changes a run by up to 40%, so this supports a gain of about a tenth and no more. **The goal of 0.8 cores when paced is not shown.** Half of the rest is folds, at about 1 µs for each
stale row, in which no method has over 3%.

## On an idle machine

2.5 times the peak day with entries 1 ms apart, as a cluster with six or more workers has them, at the code of dba85aeb. The four variants alternated within each of three JVMs. Each figure is the median of five replays,
which ranged from 0.66 to 0.98 cores. Steal was below 0.01 cores.

| Cores | Ordering thread | Busiest shard | Layout |
|---|---|---|---|
| One thread, paced | 0.88, 0.89, 0.87 | | 0.42, 0.37, 0.41 |
| 4 shards, paced | 0.83, 0.83, 0.83 | 0.35, 0.33, 0.42 | 0.36, 0.34, 0.39 |
| One thread, saturated | 0.70, 0.75, 0.76 | | 0.41, 0.47, 0.40 |
| 4 shards, saturated | 0.74, 0.83, 0.72 | 0.39, 0.39, 0.40 | 0.39, 0.36, 0.42 |

**The goal of 0.8 cores is missed when paced**, with or without shards. By proportion, one thread reaches 0.8 at 2.3 times the peak day. The shards save 6% of it for about 1.4 further cores, so they stay off.

## Tests that missed

Two planted bugs survived the first random test of guards and copies, which rarely drew a changed join column or a read of the copies. Its templates now include both.

## Rules and constants at b39bb77a

### Commit requests

A request holds the changes as the log will store them, the key hashes of its reads, the rows that it read, and the parameters and
128-bit plan digest of each statement. The sequencer normally decodes no row of a request that has no conflict.

A gateway sends a plan when it first uses it, after a mismatch, and with large statements. The sequencer keeps up to 4 MB of plans. A fold
that needs one that it lacks, as after a change of leader, costs one mismatch.

### The tail

The tail is a ring with the sequencer's share of the heap, and holds one change per 256 bytes at most.
A request that read before its start gets a mismatch. Transaction ids have a ring of their own, so ingest does not evict them.

| Read | Cost of the check |
|---|---|
| By primary key | One hash look-up per key |
| By equality on other columns, also for the first rows of an order within such a group | The same, in an index that is built on demand. Up to 16 such indexes exist at a time |
| A range of an indexed column | As below, but it skips each statement of 32 rows or more whose bounds, which the gateway sends, lie outside the range |
| Any other | A scan of the table's changes since the read, within the budget |

A matching hash only selects the slower path, which compares the keys. Transaction ids are compared by hash alone, so a
collision costs a mismatch.

### Folding

| Request | Method | Work |
|---|---|---|
| Small, with only blind writes, and UPDATEs, DELETEs or answered queries that read one table by key or index | By row | Evaluates the current version of each changed row. Other rows and statements stay encoded |
| The same, with UPDATEs or DELETEs by key that have `EXISTS` or `IN` subqueries of other tables | By row | The same. The subqueries have accepted the row, and neither their reads nor the columns that they use have changed |
| The same, with `INSERT ... SELECT` from one table into one without a primary key | By row | Replaces the copy of each changed row |
| Any other small request | As a whole | Applies the tail to the carried rows and evaluates every statement again |
| Staged and row-local | From the changes | Evaluates the statement on the tail's updates, and appends corrections |

A request is also folded as a whole if a statement fails, changes a primary key or a unique column, inserts a key that has
changed, or is an UPDATE of several rows that leaves one of them as it was; or if a row has changed that an answered query or an
undone write read. Every method checks the results that the client has received.

A request without a conflict never waits behind the folds of others. Folds run in slices of 32,768 steps between runs of 64 requests, and
wait in a queue when a slice is used up. The plans in that queue get equal numbers of steps, so a statement that saturates the thread delays mainly itself.

A fold's cost does not grow with its wait. Once an aggregate or the first rows of an order, such as a `max()`, have had 8 updates since a request's
snapshot, the sequencer keeps the current result, of up to 256 rows, and later folds continue from it. These results take at most 4 MB. Applying
updates to one costs 32 steps per row from the budget for scanning the tail.

### Shards

`TIDEMARK_JAVA_OPTIONS=-Dtidemark.shards=4` divides the tail by the hash of the primary key among 4 threads, which take over once 96 small commits are queued.
**It is off by default**: it saves about a tenth of a saturated ordering thread's time, and costs a fifth while fewer are queued. Try it only on a leader with spare cores.

1. Each shard checks, folds and appends its own keys of every request in the *run*, in order, as if all will commit.
2. The ordering thread follows them. It adds up their folds, checks the ids, disks and reservations, and commits the request.
3. At the first request that does not commit so, every shard removes its changes from there on. That request is ordered alone, and the rest starts another run.

The log thus holds what one thread would have written.

| Request | In a run |
|---|---|
| Without a conflict, or folded by row | Yes |
| Folded as a whole | If one shard has all its conflicts and all its changes, as for an upsert of one row |
| Reads a table without a primary key | No. The ordering thread holds those tables, because a fold can insert any row id |
| Fails, is staged, or has DDL, row locks, a queue head or a reservation | No |

`TIDEMARK_JAVA_OPTIONS=-Dtidemark.forcedShards=3` gives a node that many shards, and sends even a single request through them. It is meant for tests.

### The benchmark

The ordering thread is bound by cache misses, so **it needs a core of its own**. `sequencer_cpu_seconds_total` shows the load of each thread, and
performance at full scale that of a cluster. `SequencerBenchmark` replays recorded requests without a log or a network:

```sh
bin/maven -q -pl gateway -am -DskipTests package dependency:copy-dependencies -DoutputDirectory=/tmp/benchmark-lib
java @config/node.jvm.options -Xmx5g -cp 'gateway/target/classes:gateway/target/test-classes:/tmp/benchmark-lib/*' \
  dev.tidemark.gateway.transaction.SequencerBenchmark scale=2.5 shards=4 entry-us=2000
```

| Argument | Meaning |
|---|---|
| `scale`, or a rate such as `BY_KEY=200000` | The multiple of the peak day, or the commits per second of one kind |
| `lag-ms` | The age of the snapshots |
| `entry-us` | The load in one entry, and so the length of a run |
| `paced=1` | Requests arrive in real time, and not as fast as possible |
