# Reads of views, stalls and the cost of ingest on a worker

## Problem

On [the peak day](where-the-time-goes.md) two thirds of the workers' event loops were seeks through layers, and 21 times a worker fell over 0.5 s behind the log while its disk was busy.

## The stalls

A checkpoint flushed the memtables and then synced every new run, including the gigabytes that merges had written since the last one, at a paced rate. Two threads did that for six replicas.
The next flush waited behind it, and at twice their share of memory the apply thread waited too. That ended the pacing, so the busy disk was partly an effect.
Wall-clock profiles of 12 workers under 400,000 events/s confirmed it: all 10 stalls over 0.5 s were that one wait.

Flushes now have their own threads, which never sync. Memtables that fill during a checkpoint get up to six *early flushes*, and the second ends the pacing. The bound limits the log that a restart replays.
A disk that is low on space gets none, since only a checkpoint frees space.

On one small node, whose memtables fill in two or three seconds, `fsync` of the checkpoint threads was blocked for 40 s under `freight`. The apply thread waited for 38 s before and for 19 s after, and the median correction took 17 s and 9 ms
(one run each, verified). By calculation the six flushes last about 50 s at the peak day's rate, and 20 s in its burst. **A disk that is slower for longer still stalls the worker.** `SlowCheckpointTest` shows both sides.

| Other suspect | Finding |
|---|---|
| Safepoints that wait for a merge's page fault | A wrong guess: none took 25 ms on those workers |
| Deleting and unmapping runs | It blocks the maintenance thread, which delays merges, but no lock of the apply thread or of a read |
| The preparation of a range deletion | The apply thread does wait for it. Deferring the aggregate instead would make its reads scan the table, so it stays |
| Major faults of look-ups, on machines that evict idle pages | They block an event loop until they exceed 2% of the reads. Not changed: a test of residency costs a system call for each block |
| Merges leave hundreds of megabytes dirty | Not changed. Writing them back as they are produced is untried, and needs a real disk to judge |

## Reads

The gauge of about 1,000 layers counts the memtable and the history of every keyspace. A keyspace that is read had 4 to 15 layers in each partition, and the count has not changed.
In a profile of one worker with six partitions under `freight`'s reads, a read by key took 4 µs, one of an index 18 µs besides its rows, and one of a count view 50 µs.

**The view's cost was a cliff.** Every flush and every staged commit discarded the `LayerSummary`. An expiry of over 512 KB in a partition is such a commit, four times a second, and the peak day has 430 KB.
Past that size the summary was hardly ever there, each expiry added two layers to the aggregate, and merges rewrote all its retained versions.

| Change | By itself |
|---|---|
| The summary stands for the oldest layers, and follows their flushes and merges. A build adds only the newer ones | A read passes over at most four layers while stages commit (`GroupSumsTest`) |
| `GroupSums` adds the entries of all layers and partitions without sorting or merging them. A flag replaces the look-up of oversized rows | With the first change, 50 to 20 µs in that profile |
| It finds a group by two words of its key, and tests the range once for each group. Short keys are compared as words | 35 to 17 µs in `WorkerBenchmark`, for 4 groups in 12 partitions. It was 51 to 75 before all three |
| It loads the chains of all memtables in loops whose cache misses overlap | **None measurable**: 36.8 against 36.0 µs, when comparisons still dominated. Not measured again |

The wrong guess was that cache misses were the cost of a summed read. With those loops they were a fifth; the rest was comparing and copying keys.

**The goal that these reads cost about a read by key is missed.** A view costs 1.4 µs for each partition with four groups, and an index 1 µs for each partition and then a read by key for each row.
With six partitions that is two to three reads by key; the benchmark has 3.6 µs for one. The path of an index is unchanged: a third of it is verified words of Bloom filters, and copying those to the heap would save about 2% of the loops.
Only one structure for all partitions of a worker would remove the factor, and [replicas move independently](worker-costs.md#considered-and-not-built). By calculation a cache of results fails, because a group changes ten times as often as one replica reads it.

## Ingest

| Change | By itself |
|---|---|
| Up to 4,096 groups of a large commit are added to the aggregate's memtable | No layer instead of two (`SmallCommitTest`) |
| A stage of up to 96 KB in a partition keeps its chunks when a validation or a checkpoint sorts it, and commits to the memtables | No layer. Batches of upserts had left 50 to 100. Like any small stage, it is then checked for stale rows only against the memtable |
| An aggregate may have 24 further layers that await the expiry of their versions | Merges read under a fifth of the flushed bytes with 20 retained checkpoints (`CompactionPolicyTest`). A read at an old timestamp passes over more layers |
| One search for each written key, sums in a reused buffer, and index keys from encoded rows | 2.24 to 2.01 µs for each applied row in one pair of runs, which is about the noise. The rest of that profile is flat |
| Opening a run reads its metadata with read-ahead | It had used the mapping for random access, and so one disk read for each page. See the last two rows below |

## All changes together

2dce53f4 alternated with itself plus only these changes, on 32 otherwise idle vCPUs. One worker on eight of them had six partitions with 9 million shipments and events, and about the ingest and the reads of one worker of the peak day:
100,000 events/s, 4,000 corrections/s and 48,000 reads/s, and then 250,000 events/s for 22 s. All runs verified. **The host withheld 20 vCPUs during the first new run, which fell over 40 s behind**; its figures are in parentheses.

| | Before | After |
|---|---|---|
| Steal, vCPUs | 0.5, 0.1, 0.5 | (19.8), 0.6, 0.6 |
| Load by COPY, s | 29.0, 21.5, 21.3 | 18.7, 18.1, 21.4 |
| Steady: event loops, cores | 1.91, 1.94, 1.93 | (0.76), 1.71, 1.76 |
| Applying; merges | 0.40, 0.40, 0.40; 0.22, 0.12, 0.10 | (0.34), 0.35, 0.37; (0.15), 0.09, 0.13 |
| Written, MB/s | 41, 29, 26 | (22), 27, 30 |
| Correction p99, ms | 10.0, 8.7, 9.7 | (1,196), 9.0, 9.7 |
| Burst: event loops, cores | 2.56, 2.86, 2.59 | (0.77), 1.69, 1.76 |
| Applying; merges | 0.68, 0.69, 0.71; 1.54, 1.38, 1.35 | (0.38), 0.67, 0.65; (0.27), 0.32, 0.33 |
| Written, MB/s | 106, 106, 105 | (30), 65, 73 |
| Correction p99, ms | 57, 54, 426 | (983), 41, 13 |
| Read of a view, p99 | 160, 98, 1,319 | (42,467), 43, 12 |
| Expiry, p99 | 1,131, 598, 4,014 | (41,157), 299, 162 |
| Restart after a kill, with the runs uncached: major faults | 34,136, 33,398, 34,544 | 1,122, 1,171, 1,171 |
| Time until it served, s | 4.9, 5.1, 5.6 | 4.6, 4.3, 4.8 |

The burst takes two cores less, and **the steady p99 has not moved**. A worker of the peak day has eight times these rows, and so eight times the faults of a restart. Its replay of the log is unchanged.
