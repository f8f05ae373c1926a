# Full disks

**Problem.** In release 0.4.0 no write looked at the free space. Replicas fill at the same rate, so all nodes exited together on ENOSPC, and again at each start, because
replay needs the same space. One INSERT of 2 GB into disks of 400 MiB did that without ever committing. History was bounded by 31 minutes, and not by bytes.

All figures below are from three nodes on four shared cores, each on a tmpfs of 400 MiB unless stated, with rows of 1 KB.

## Where to refuse

| Option | Verdict |
|---|---|
| On the gateway | It would need its own copy of the limits, and cannot add up the writes of all gateways. A resubmission would have to be recognized first |
| In the log, as a control record | A stored format for a value that is stale within a second |
| In the sequencer, from limits in the heartbeat's response | **Chosen.** It sees every write after its fold, and after the check for a duplicate id. Followers keep the limits too, so a new leader starts with them |

A flag for "full" is not enough. Reports are 0.3 to 1 s late, and workers apply later still, while clients can write a small disk within that time. The controller therefore
sends an allowance in bytes with the timestamp that it reflects, and the sequencer subtracts all that it has admitted since. Without the subtraction, the simulation's disks fill (`disk-unreported-bytes`).

## The watermark

A percentage is wrong at both ends: 10% of 4 TB refuses with 400 GB free, and a developer's disk is often fuller than that. A constant is wrong too, because *deleting* needs space
that grows with the data. A staged deletion stores the whole retracted rows, TRUNCATE is such a deletion, and the merge that reclaims them writes the surviving rows of one keyspace and partition.
So the watermark is a constant margin, plus the largest such merge, plus the largest table up to 2 GiB.

The price falls on small disks: one of 400 MiB holds a single table of about 150 MiB. Leaving out the last term would store more, but `TRUNCATE` of that table would then be refused.
A deletion of more than 2 GiB per disk still can be. Removing that limit needs deletions that do not store their rows.

## Refusing or waiting

The first version refused whatever exceeded the allowance. The log and the history of the last seconds take several times the size of the rows, so it refused far too soon.

| | Refuse at once | Wait up to 10 s for reclaimable space |
|---|---|---|
| Batches of 500 rows until the disk is full | First refusal after 6 s; full after 39 s | First refusal after 14 s; full after 35 s |
| 25 s of UPDATEs of 500 rows each, beside an open transaction | 478 commits, 2,918 refusals | 468 commits, no refusal |
| A session that updates one counter throughout | 311 refusals | None |

The state also flapped, with 118 warnings on three nodes in one run of three fills, and depended on the size of the write: a batch was refused while a single row was not. Growth now stops below
an allowance of 2 MiB, and resumes at a thirty-second of the margin more. A run of two fills then logged 24. A load that fills a small disk within seconds still sees
some refusals before the disk is finally full, because the retained log does not count as reclaimable: it is released to spare files, not to the file system.

## One full disk

Refusing when any disk is full would have been a regression, because 0.4.0 carried on without that node. The limit is therefore that of a majority of each partition's replicas, and of the log's.

The worker that is outvoted needs another way to stop. Blocking its writes until there is space was rejected unbuilt: one apply thread serves all partitions, so it would never
reach the DROP or the topology that frees the space. The replica now fails as it does for corrupt data, but keeps its checkpoint and retries from it.

Stall detection alone would move its partitions away, see it recover, and move them back. `CapacityFilter` compares a worker's share with its *capacity*, which counts its own data as free and
so does not change when the data moves. With disks of 1,000 MiB on four workers and 150 MiB on the fifth, 250,000 rows were inserted without a refusal, and the small worker had lost its 7 partitions before its disk was full.
A log replica on a disk that other files have filled still exits once it needs a new segment or snapshot.

## What the first version missed

| Observation | Change |
|---|---|
| The log recycled up to eight spare segments of 32 MiB, which is most of a small disk, and filled a new one at each start | A segment is at most 1/128 of the disk, and no spare is filled on a nearly full one |
| One node exited, and the other two fell from 170 to 50 MiB free without new rows | They retained checkpoints for its log replica. On full disks they now give those up, which only `force-rejoin` of that replica would have used |
| A `count(DISTINCT ...)` on a shared file system made updates fail | A temporary file leaves as much free as it takes, up to 3 GiB |
| A view that widens rows 20 times was built until growth was refused, and its builds restarted each other (110 warnings for 36 replicas) | Builds stop at the watermark, and wait ten times their duration |
| After a DROP the small worker got partitions back, and could not store them | A copy includes the dropped table, so history counts toward a partition's size |
| Under the fault `full_disk`, the first ENOSPC hit a checkpoint's small files every time, and the node exited | Those writes close the replica too. A failed sync still stops the node |
| A DELETE of a tenth of a table would free nothing, because a merge needs a quarter of garbage | One entry in 32 suffices when space is low |

After a refusal, writes resumed 7.3 s after a TRUNCATE of 125,000 rows, and 10.5 s after a DROP on disks that had no byte free when the nodes started.

## Layers that a check retains

`ReplicaGrowthTest` failed once on a saturated machine, with 7.3 MB instead of 4.9 MB in 2 of 90 rounds. The background check for stale commits owns the layers that it compares,
so the inputs of a merge were not yet garbage when the test measured. Its fixture now waits for such tasks, and the bound is unchanged. The checks also shared the threads of index builds,
where each could have retained its layers for a whole build. They now have their own.
With the last checks delayed by 700 ms each, the old fixture failed with 26 MB, and the new one passed.

## Rules and constants at b39bb77a

| Write | Free space that must remain |
|---|---|
| INSERT, COPY, a new table, index or materialized view, an UPDATE that lengthens rows by over 32 bytes, and any staged UPDATE | The *watermark*: the margin, the largest table or index of one partition, and the largest table up to 2 GiB |
| Any other UPDATE | The *margin*: 1 GiB, or an eighth of a disk under 8 GiB |
| A staged DELETE or TRUNCATE that is no range deletion | Half the margin, and the largest table or index of one partition |
| A statement's temporary files, in `java.io.tmpdir` | Half the margin, and their own size up to 3 GiB |
| Any other DELETE | 8 MiB at most |

A majority of the log replicas, and of each partition's replicas, must have that space. The needs of nodes that share a file system add up, if they have the same `host`.
A write waits up to 10 s for space that is about to be released.

| Use of space | Bound |
|---|---|
| One staged transaction | Half of the space above the watermark |
| History | Half of the space above the watermark, but at least an eighth of the margin and the last 5 s. The oldest is discarded first, even within `history-retention-seconds`, and its readers get 72000 |
| A deletion | Unless it is a range deletion, it takes as much space again as its rows, until compaction frees both. On full disks, one that needs more than 2 GiB per disk can get 53100 |

If only one worker is full, writes continue and its partitions move to the others, provided that they have room and no partition loses a zone. Otherwise it closes the replicas that do not fit, until there is space.

The file `reserve` in a data directory holds up to 32 MiB. When other files fill the disk, the node releases half of it. If they take that too, its worker stops serving, reads included,
and its log makes the node exit with status 70. A restart uses the other half.
