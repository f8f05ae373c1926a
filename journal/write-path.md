# The path of a write: entries in flight, large COPY, and bytes at the leader

Three problems of 0.4.0. With 32 sessions, point UPDATEs ran at 0.74 of PostgreSQL's rate. A consumer that commits a COPY of 10,000 rows with its offset ran at 0.15.
And on separate machines the leader receives every change once and sends it twice, without compression since [K103](bug-k103-compression-before-encryption.md).

## Method

Three nodes on 32 vCPUs alternated three times with PostgreSQL 18 with quorum commit, each on new data, through `workload run micro` with 300,000 rows. A test build switched each change on and
off within one cluster, for 1 s of warm-up and 2 s of measurement. All runs verified. Cells are the three runs in order. Their steal was 3.5, 0.1 and 0.2 vCPUs, so the first
says little. Differences under 10% are within the noise of such short trials. The compact format below was on in every arm.

## Point UPDATEs, in thousands per second

| Variant | 32 sessions | 256 sessions |
|---|---|---|
| Neither change | 4.8, 15.4, 16.5 | 30.6, 73.8, 75.3 |
| Eight entries in flight while a commit takes under 2 ms | 5.4, 19.5, 17.3 | |
| A write by key does not wait for its session's last commit | 5.5, 17.9, 17.9 | |
| **Both** | 5.0, 19.6, 17.3 | 15.8, 80.4, 78.7 |
| Both, with eight entries at any latency | 5.6, 17.2, 18.3 | |
| PostgreSQL | 6.4, 17.5, 19.4 | 11.5, 27.9, 30.4 |

The ratios are 0.78, 1.12 and 0.89 at 32 sessions, and 1.4, 2.9 and 2.6 at 256. **The goals of 1.3 and 3 are missed.** The first trials at 256 sessions, in the first 15 s of a cluster, reached only 50,000 to 55,000.

- Later, a1feb082 reached 1.08 and 2.9, and 10.7 with Zipf keys, without steal. With Zipf keys its rate is that of uniform ones, so that miss has the same causes.
- A prototype had gained 1.3x from the window on a busy machine. Here it is 5 to 27%, and the two gains do not add up.
- The limit of 2 ms keeps two entries on a saturated host, because each entry wakes every log replica and worker. That saving is an estimate; it was not measured under `freight`.
- Only a single statement that reads by primary key skips the wait, because the sequencer can always fold the session's own commit into it. Other statements could need a row that they did not carry, and would pay a round trip.

**Floor.** 1.3 times PostgreSQL at 32 sessions means 1.3 ms per statement, and one takes 1.6 to 1.8. The path has about 15 thread wake-ups and one `fdatasync`; JRaft's queues and the sequencer account for seven of the wake-ups, and
PostgreSQL has none of those. Cheaper statements do not shorten it. This is the CPU time of three nodes at 256 sessions on four cores, before the changes:

| Share | Work |
|---|---|
| 19% | Sessions: 7 for evaluation with its read, 1.8 for building the request |
| 16% | Their event loops, half of it in `send` |
| 13% | The loops of replication and the feed, half of it in system calls |
| 11% | JRaft's threads, 3.7 of it in `fdatasync` |
| 12% | Apply threads, checkpoints and merges |
| 2% | The sequencer, and 4 more for the warm-up of the followers, which ends after 3,000 samples |
| 14% | The JVM's compiler and collector, and frames that could not be walked |

No method of the gateway's commit has over 2%, so none was tuned. Pipelines of 35 INSERTs at 240 sessions ran at 14,900, 25,100 and 23,700 per second, and PostgreSQL at 3,000, 5,700 and 6,600. No arm
isolates the share of these changes in that.

## COPY with the consumer's offset, eight sessions, in thousands of rows per second

| Rows in a batch | Tidemark | PostgreSQL |
|---|---|---|
| 2,000 | 673, 1,000, 1,060 | 448, 1,027, 1,141 |
| 10,000, staged as before | 245, 290, 280 | 530, 1,565, 1,685 |
| **10,000, in one request** | 1,510, 1,475, 1,775 | the same |
| 50,000, staged | 850, 1,025, 1,000 | 900, 1,825, 2,075 |

The tail knows only the bounds of a stage's keys. With interleaved keys every staged commit therefore made all others mismatch and validate their stages again.

| Option | Verdict |
|---|---|
| Four times the request's limits for the rows of COPY | Chosen. The sequencer checks such keys by hash. Under memory pressure the old limit applies, because a stage can free its rows |
| The same for all statements | Not built. Carried reads and folds would grow with it |
| Hashes of a stage's keys in its commit | Not built. It would also help above the limit, but needs markers in the tail for each key |

**The step has moved, and is smaller:** at 50,000 rows the rate is that of 2,000, and half of PostgreSQL's. A batch of more than 8,192 rows in INSERT statements is still staged.
The cost of the higher limit is an entry of up to 4 MB, which later commits wait for. A request that is evaluated again as a whole also takes up to four times as long on the sequencer. Neither was measured.

## Bytes

`SequencerBenchmark` at 2.5 times the peak day, with 160,000 transactions per second:

| | Requests, MB/s | Log, MB/s |
|---|---|---|
| Before | 199 | 130 |
| After | 140 | 86 |

The log's gain is that of the format: a record's header has about 3 bytes instead of 15, a key that consists of the leading columns or of the last one is derived, and a new row is a patch of the old. Requests gain from the last two,
and from referring to their own changes for carried rows and probed keys; these were not measured apart. The gateway encodes a change in its final form, so the leader only copies it, and neither needs a catalog to decode it.

- **It costs the ordering thread about 8%** of its profile, for deriving keys, and for applying and writing patches in folds. Its total was too noisy to compare, on a machine with a load average of 70: 0.61 to 1.18 cores against 0.47 to 0.80 in alternating runs,
  and 1.01 to 1.16 for both in concurrent ones. Not building the new row for an unchanged indexed column should remove a third of the 8%.
- **A wrong guess** was that a pass over the changes' headers is free. Disk admission needs their stored size, and computing it took 4% of that thread. The gateway now sends it.
- **One record per table and entry** would save at most those 3 bytes, and workers would have to split it by timestamp again.

## Not built

- **Parallel layout.** The layout thread takes 0.3 to 0.5 cores at 2.5 times the peak day on that busy machine, half as much as ordering.
- **A relayed feed.** A follower sends each of its workers only that worker's partitions, so with three replicas of each, the two followers each send 1.5 times the log: 52 MB/s on the peak day, and less than the leader's 69. A relay would delay reads by a hop without relieving the busiest machine.

The window in bytes and the feed's cache now follow the rate, and a worker prefers a follower of its own zone. These have unit tests, and have not run on separate machines.

## The Kafka example

CI runs it with the client library's test double, because a broker needs 45 jars. One run against a Kafka 4.1.1 broker, with two consumers on four partitions of which one was killed and
restarted, stored each of 300,000 records once.

## Rules and constants at b39bb77a

An entry has at most 192 MiB. Entries commit in order, so a large one delays those behind it.

Requests that arrive together share an entry. The sequencer may always have two entries in flight, and more within twice the bytes of one
commit latency: on one host while commits are fast, and between hosts at intervals of a fraction of that latency. With at least six workers and six unanswered requests, an entry that is not full follows
one in flight after 1 ms at the earliest.
