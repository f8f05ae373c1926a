# The log's commit path, storage and feed

## Where the time goes

We expected the disk to dominate. It does not. One write and sync of a preallocated file, p50 in ms:

| | 4 KB | 32 KB | 128 KB | 1 MB |
|---|---|---|---|---|
| Buffered write and `fdatasync` | 0.13 | 0.13 | 0.15 | 0.57 |
| `O_DIRECT` and `O_DSYNC` | 0.11 | 0.11 | 0.12 | 0.29 |

Direct I/O gains only on large writes, and would send every catch-up read to the device, so writes stay buffered.

A commit of 4 KB took 1.04 ms at p50, against a floor of about 0.25 ms for one sync and one round trip. The rest is ten
thread hand-offs. Three of them could be removed without changing JRaft:

| Version | Change |
|---|---|
| a | The first version. |
| b | JRaft's append thread sends to idle followers itself, instead of waking a pool thread. |
| c | Also, the I/O thread handles the acknowledgment of a follower that does not lag. |
| d | Also, a follower's I/O thread handles a request that continues the previous one. |

The gain of each step is **not established**. Only a busy machine was available, and its load moved the results more than
the changes did. Commit of 4 KB, p50 in ms:

| Run | Load average | a | b | c | d |
|---|---|---|---|---|---|
| One after another | 37 to 55 | 1.37 | 0.93 | 1.14 | 1.16 |
| One after another | 88 to 134 | 8.1 | 3.4 | 6.3 | 14.1 |
| All four at once | 90 | 58 | 21 | 36 | 17 |
| All four at once | 96 | 24 | 21 | 17 | 19 |
| All four at once | 124 | 21 | 17 | 23 | 15 |
| All four at once | 149 | 57 | 73 | 66 | 45 |

Version d beat version a in all four simultaneous runs, and is the one that ships.

The remaining hand-offs are JRaft's three ring buffers and the transport's event loops. Removing them means a Raft of our
own on one thread, which is the next step if the log's millisecond ever matters.

## Segments are filled one page at a time

Linux gives a file folios as large as the writes that create them. Segments were filled with writes of 512 KB, so by
`/proc/self/io` each later append of 6 KB dirtied 515 to 530 KB. With writes of 4 KB it dirties 10 KB, and filling 32 MiB takes
51 ms of CPU instead of 13. We expected a faster `fdatasync`, but a lone writer on ext4 showed none: p99 0.34 to 0.42 ms before
and 0.37 to 0.42 after, in three alternating runs on a shared machine. The change stays because those bytes count toward the
kernel's limits on dirty memory. Its effect on a loaded cluster was not measured by itself.

## Small entries during a sweep

2,000 entries/s of 1 KB beside 300 MB/s of chunks, version a, on an idle machine:

| Chunk entries | Small entries, p50 / p99 ms | Proposal to cursor, all entries, p50 / p99 ms |
|---|---|---|
| 1 MB, 4 in flight | 8.7 / 22.5 | 14.8 / 41.6 |
| 128 KB, 8 in flight | 2.2 / 17.1 | 2.9 / 10.7 |

One ordered log cannot let a small entry pass a large one, and each stage handles a whole entry before the next stage
starts. The aim of about 1 ms during a sweep is missed; small chunks come closest.

## Snapshots wait for the truncation limit

The plan was to snapshot freely and keep older entries on disk for the feed. But JRaft sends its snapshot to any
follower that is behind it, so each wiped replica would leave one copy fewer of entries that workers still need. Three
disk replacements, each followed by a full recovery, could lose them all.

A snapshot is now captured and then held, uncompleted, until truncation is allowed up to its timestamp. No snapshot is
ever ahead of the limit, so a recovered replica has every needed entry. The price is that a restart replays the retained
log, and that a replica retains up to two checkpoint intervals more than the limit requires.

## Reads

JRaft's ReadIndex passes through a ring buffer and takes each follower's replicator lock while it holds the node's lock.
A lagging follower's replicator holds its lock during disk reads, so one slow follower could delay all reads and appends.
We run the same quorum round ourselves on the I/O threads, from the stored term. A client gets a read timestamp in 0.42
ms at p50 and 0.83 ms at p99, two round trips in all.

## The feed

Long polls were chosen over push: the request is the flow control, the replica keeps no state per cursor, and entries
that commit between two polls form a batch. Delivery adds 0.2 to 0.3 ms to a commit.

The price of polling is one response per round trip. The first version ended a response after 2 MB of *unfiltered*
entries, and on a busy machine the cursors fell a second behind a sweep. A response now ends at 4 MB of requested bytes or
16 MB of scanned ones. Proposal to cursor in one simultaneous run at a load average of 80, p50 / p99 in ms:

| Chunk entries | Before | After |
|---|---|---|
| 1 MB | 765 / 1,161 | 248 / 740 |
| 128 KB | 56 / 714 | 46 / 144 |

A short request timeout would detect a paused replica, but would also abandon a 64 MB response again and again. So a
cursor hedges after 100 ms and abandons nothing. During an election it is then already polling the next leader.

A replica can apply an entry before its own disk has it, while the disk still holds an overwritten entry at that index.
The feed therefore records the applied term of each run of indexes and checks disk reads against it.

## Figures before release 0.3.0

Three replica processes and four cursors on loopback, one shared 32-core virtual machine, JDK 25 with ZGC, and
`fdatasync` taking about 0.13 ms. Each row is one run of 4 s on an idle machine. At a load average near 80, the
first row was 2.4 / 13 ms, and the chunks of the last row reached only 104 MB/s.

| Load | Commit, p50 / p99 ms | Proposal to cursor, p50 / p99 ms |
|---|---|---|
| 4 KB, one in flight | 1.0 / 1.7 | 1.3 / 2.1 |
| 1 KB, 10,000 per second | 1.0 / 2.0 | 1.2 / 3.0 |
| 32 KB, 98 MB/s | 1.6 / 9.0 | 2.0 / 11 |
| 32 KB, 16 in flight: 163 MB/s | 2.7 / 7.9 | 3.6 / 9.3 |
| 1 KB beside 300 MB/s of 128 KB entries | 2.2 / 17 | 2.9 / 11, over both sizes |

A client gets a read timestamp in 0.42 ms at p50 and 0.83 ms at p99.

| The leader is | Longest silence at a cursor over 11 faults, median / worst ms |
|---|---|
| killed | 346 / 740 |
| paused | 555 / 897 |
| stopped in an orderly way | 148 / 259 |

The failover runs had a load average of 70 to 190. To repeat the measurements:

```sh
bin/maven -pl log -am test-compile dependency:build-classpath -Dmdep.outputFile=target/classpath.txt
java -Xmx2g -XX:+UseZGC -cp "log/target/classes:log/target/test-classes:$(cat log/target/classpath.txt)" \
  dev.tidemark.log.benchmark.LogBenchmark "$(mktemp -d)" 22000 latency throughput sweep read failover
```

## Rules and constants at b39bb77a

### The feed

A cursor keeps one long poll open and prefetches up to 16 MiB. A replica answers from its cache, which holds at least 32 MiB and, memory permitting, one second, or
from disk, with only the requested partitions and about 4 MiB at a time. A cursor prefers the replicas in this order:

1. The leader, which learns of a commit first, if it is on the same host and serves at most 6 cursors.
2. A follower on the same host, and then one in the same zone.
3. The follower that the node's id selects, and then the others. The leader pushes each commit index to them at once.
4. The leader.

After 100 ms without an entry, or twice the duration of its last large transfer, a cursor polls all replicas and continues with the first that delivers. Unless the silent one follows within 50 ms, it avoids that one until it answers a probe in time, which is sent every 3 s. It reports
`Truncated` only if a replica has discarded the next entry and no other delivers it within 500 ms.

A cursor repeats a poll only when a ping on the same connection has overtaken it. A replica keeps at most 64 MiB of responses for slow connections.

### Truncation

A snapshot is captured at most every 2 s, and is stored only once `allowTruncation` has passed its timestamp, and the replica has reported that timestamp to the leader. Entries
below the snapshot before it are then discarded. An empty or lagging replica therefore receives every entry that a
worker may still need, and a restart replays those entries. A follower whose next entry is discarded while it catches up
continues from the snapshot.
