# Separate machines: bytes, packets and round trips

Release 0.2.0 did not carry the full load on machines as they came. With 400,000 events/s a correction took 76 / 266 ms (p50 / p99), ingest fell
behind, and a sweep took 26 s. The leader moved 66 + 128 MB/s, and one follower fed 18 workers while the other fed none.
[The manual](../docs/performance-full-scale.md) has the setup and the results of 0.3.0, and [full-scale.md](full-scale.md) the earlier work.

## The roofline

A point UPDATE needs four round trips: client, worker, leader and followers. A point read needs three if the timestamp takes one. At an idle round trip of
2.8 ms that is 11.2 and 8.4 ms; they took 13.8 and 10.1 ms. The leader must receive each byte once and send it twice, which is about 57 + 84 MB/s
uncompressed. Each machine's tunnel is one thread, and the leader's was 60 to 77% busy whether it moved 66 or 180 MB/s.

## Method

Restarting for each variant failed: a run took 2.5 minutes, began with a cold JIT, and steal moved more between runs than most changes gain. A test build
therefore switched one change off at a time by the wall clock, every 12 s, during one verified run at full scale. A figure is one interval: the median over its seconds and
the four generators of that second's percentile. Intervals of a row are in the order of time. The machines became faster during the first run, so compare by position.

## Each change by itself

Entries were always compressed in this run. "All off" still shares the feed evenly among the followers, so it is somewhat better than 0.2.0.

| Switched off | UPDATE p50, ms | UPDATE p99 | Read p50 | Leader, MB/s in + out | Its packets, 1,000/s |
|---|---|---|---|---|---|
| Nothing | 33, 26, 26, 20 | 81, 73, 82, 74 | 26, 22, 20, 18 | 26 + 40 | 25, 28, 28, 32 |
| Followers feed all workers | 32, 29, 24, 22 | 80, 66, 72, 88 | 23, 20, 17, 17 | 26 + 56 | 27, 29, 31, 33 |
| Shared connection, batching and preferred replica | 30, 28, 25, 23 | 73, 74, 83, 69 | 24, 22, 22, 20 | 27 + 40 | 33, 33, 35 |
| More than two entries in flight | 29, 28, 20 | 58, 64, 65 | 23, 20, 19 | 26 + 40 | 27, 26, 32 |
| Compression | 20, 19, 17 | 52, 58, 66 | 21, 18, 17 | 56 + 85 | 34, 33, 35 |
| Parallel read timestamp | 32, 25, 21, 21 | 81, 75, 55, 66 | 33, 28, 24, 24 | 26 + 39 | 21, 23, 27, 31 |
| All off | 39, 29, 23, 20 | 84, 85, 59, 85 | 41, 31, 24, 21 | 56 + 120 | 29, 31, 35, 37 |

- **The feed** takes 28% off what the leader sends, and costs reads 1 to 4 ms, because a follower learns of a commit one hop later.
- **Sharing packets** saves about a sixth of the leader's packets, and no latency at this load.
- **The parallel read timestamp** saves a read 4 to 7 ms. It was expected to save the leader packets, and adds about a tenth instead: a gateway has one
  refresh in flight, which now returns sooner. It also takes the followers' tunnels from 32 to 50%.
- **Compression made this run slower**, which was the main wrong guess. Every commit waits while the chunks before it are compressed, and this leader's network had room:
  a log commit took 4.1 to 4.7 ms without it, and 6 to 13 ms with it.

## When to compress

The second run compresses entries only while a follower has more than 1 MiB outstanding. The followers' machines lost more time to steal in it.

| Variant | UPDATE p50, ms | UPDATE p99 | Read p99 | Leader sends, MB/s |
|---|---|---|---|---|
| **Entries above 1 MiB outstanding; feeds and commit requests always** | 25, 22, 35 | 70, 74, 90 | 73, 79, 89 | 61 to 72 |
| No compression | 30, 42, 27 | 108, 171, 92 | 151, 200, 144 | 80 to 86 |
| Entries always | 24, 22, 24, 21 | 71, 69, 80, 85 | 80, 66, 78, 84 | 37 to 40 |
| Feeds never; a follower sends 65 instead of 30 MB/s | 19, 23, 21 | 60, 83, 77 | 62, 80, 70 | 67 to 74 |
| Further entries only below 192 KiB in flight | 28, 30, 30, 25 | 62, 70, 80, 71 | 68, 68, 76, 65 | 64 to 70 |
| Two entries in flight | 31, 28, 37 | 60, 68, 78 | 58, 66, 71 | 59 to 68 |

Here no compression was the worst variant, after being the best in the first run. The threshold was chosen because it should avoid both cases, but these
intervals do not show that it beats compressing always. Uncompressed feeds looked slightly faster, and were not adopted, because a slow follower would then limit the feed.

More entries in flight gained nothing in the first run and about 5 ms of the median in the second, and cost about 10 ms of the p99 in both, probably because
chunks leave in denser bursts. Pacing chunks by bytes is the next thing to try.

## A cluster whose leader has room

9 workers, 15 million shipments, 200,000 events/s and 6,000 corrections/s, with the same leader. Releases alternated, and entries were always compressed.

| | 0.2.0 | With the changes |
|---|---|---|
| Correction p50 / p99, ms | 22.4 / 46; 22.8 / 46 | 20.7 / 62; 21.8 / 50; 21.9 / 48 |
| Read by key | 19.8 / 47; 21.6 / 48 | 20.6 / 66; 22.4 / 49; 23.2 / 52 |
| Correction p99 in a sweep of 2 million rows | 63; 77 | 74; 67; 110 |
| Leader, MB/s in + out; packets/s | 30 + 86; 23,000 to 26,000 | 14 + 20; 17,000 to 19,000 |
| Sequencer thread busy | 13 to 21% | 28% |
| Idle UPDATE; idle read (one run each, with the threshold) | 15.8; 14.0 | 14.6; 10.9 |

So **where the leader is not the limit, the changes gain no latency under load, and the p99 is worse**: a worker now waits for one particular follower, and these
had up to 1.6 cores of steal. A later, warm run with the threshold had 17.4 / 58 ms. A third run of 0.2.0 and one with the threshold reached the script's time limit while verifying, and printed no report.

## A gateway that is cut off from only the leader

Refusing its clients would lose their sessions, and needs a rule for when no gateway reaches the leader. Relaying through a follower keeps them, and also keeps the node's heartbeats.
A relayed probe and a direct one start together, and the route changes only if the first is answered in 125 ms and the second fails, so a paused leader does not cause it.
The first version left calls waiting on a dead relay for their whole timeout, which its test found.

With all nine gateways cut off for 20 s under 2,000 corrections/s, the longest correction took 395 ms, and the median rose from 13.5 to 17.5 ms. The history checker
verified 178,000 statements through that fault and two other partitions. Two statements that were running when the link was cut, a large UPDATE and a pipeline with a
TRUNCATE, took 11 and 13 s; the cause was not found. On one machine, with every node treated as remote, it verified 43,000 statements through 13 faults.

## Not done

- Staging by reference, and payloads sent directly to the replicas. Expiry is still staged as rows, and its bursts are the likely cause of the p99.
- At 60,000 corrections/s the limit is now the sequencer thread, at 92 to 94%, and no longer the leader's tunnel, at 60%.
- 0.2.0 was not run on the 31 machines, so the full-scale figures of the two releases are from different machines. Scaling from 6 to 48 workers and the soak were not repeated.
