# Separate machines: bytes, packets and round trips

Release 0.2.0 did not carry the full load on machines as they came. With 400,000 events/s a correction took 76 / 266 ms (p50 / p99), ingest fell
behind, and a sweep took 26 s. The leader moved 66 + 128 MB/s, and one follower fed 18 workers while the other fed none.
The last section has the setup and the results of 0.3.0, [full-scale.md](full-scale.md) the earlier work, and
[stalls-after-failures.md](stalls-after-failures.md) the failovers.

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
TRUNCATE, took 11 and 13 s; the cause was [found later](stalls-after-failures.md). On one machine, with every node treated as remote, it verified 43,000 statements through 13 faults.

## Timing each hop

The next round added histograms of each hop to the test build, and switched variants every 10 s. It had 300 million shipments, 400,000 events/s and 6,000 corrections/s on new machines.
The times are medians in ms.

| | Idle | First run | With staging by reference and a thread per follower | Entries always compressed |
|---|---|---|---|---|
| A heartbeat to a follower | 2.4 to 3.1 | 3 to 14 | not recorded | 5 to 7 |
| An entry, until it commits | 3.2 | 9 to 46 | 5 to 8 | 9 to 11 |
| A commit request, at the gateway | | 35 to 68 | 13 to 17 | 18 to 22 |
| A selective read of a worker | | 4 to 5 | 4 to 5 | 4 to 5 |
| A point UPDATE, p50 / p99 | 14.4 / 23 | 44 to 80 / 94 to 122 | 23 to 27 / 47 to 85 | 26 to 32 / 54 to 64 |

The last column is from 15 minutes later, when the network was slower; see below for its comparison.

- **One thread compressed and encrypted the entries for both followers.** It used 104 s of CPU time in 180 s. Above 1 MiB outstanding it compressed, which slowed it and kept the backlog above 1 MiB. Replication and the feed
  now have as many loops as the sessions.
- **Slow commits caused probes**: every gateway sent five each 10 ms while a commit was older than 50 ms. A leader that still answers is now probed every 200 ms.
- These two and staging by reference came in one build, so their gains are not separate. By reference, the leader received 19 instead of 26 MB/s, and a sweep took 1.5 s.

## Compression, again

| UPDATE p50 / p99 by interval | A fast network | A congested link to the followers |
|---|---|---|
| Entries above 1 MiB outstanding | 26 / 54; 23 / 52 | 36 / 74; 47 / 84; 32 / 71 |
| **Entries always** | | 29 / 63; 32 / 64; 29 / 55 |
| Entries always, and Reno instead of BBR | | 30 / 60; 26 / 56; 28 / 54 |
| Entries never | 26 / 50; 25 / 51 | |
| Neither entries nor feeds | 25 / 48; 23 / 47 | 74 / 171; 86 / 145; 127 / 216, against 52 to 56 / 90 to 102 in that run |
| Neither those nor commit requests | 25 / 50; 27 / 54 | |
| Entries never; always wait to fill a packet | 27 / 58; 27 / 74 | |
| Entries never; one entry every 1.5 ms | 27 / 55; 26 / 85 | |

The link from the leader to a follower at times carried only about 20 MB/s, with a heartbeat taking 25 ms. Compression loses little on a fast network and wins much on a slow one, so the threshold is gone.

A wrong guess was that BBR's probes of the round trip, which cut the window to four packets for 200 ms, make the p99. Reno gained about 7% of the median and nothing certain of the p99, and CUBIC less, so the system's choice stays.
Pacing entries and chunks gained nothing, and with staging by reference few chunks remain. A shorter hedge delay, a longer snapshot delay and no batching were tried only in the first run, whose drift was larger than any effect.

## What limits the latency now

- **Idle.** A point UPDATE has eight one-way hops: client, gateway, worker, gateway, leader, follower, leader, gateway, client. A call took 3.2 to 3.3 ms at a TCP round trip of 3.0 ms, and a log commit 3.2 ms, so L is 4.1 to 5.4 round trips
  and little of it is processing. The target of 3.5 needs two hops fewer. Neither way was built. A worker that forwards the request must also evaluate the statement and own its retries. Followers that acknowledge to the gateway would add an estimated third more
  packets, and make each read wait for the last proposed entry. A read has six hops and takes 3.4 to 4.0 round trips.
- **Under load** every hop slows with the tunnels: a call to the leader that does no work takes 4.4 to 5.3 instead of 3.3 ms, and 12 to 14 ms at p99. An entry of 60 to 90 KB adds 2 to 5 ms to that, and a request waits 2 to 3 ms for its entry. Four such hops in a row
  exceed 1.25 L, and their tails 2 L.
- **The leader's tunnel** is bound by packets. Alone, one was 29% busy with 3,800 small packets/s, 57% with 12,000, and 94 to 99% with 660 to 770 MB/s. The leader has 29,000 packets/s: about 17,000 for commits, 8,000 for read timestamps and the rest for Raft, by the rates of the calls.
  Getting below 40% takes under 7,000, which is one packet each way per gateway every 8 ms, and that contradicts the latency target.
- **Payloads sent directly to the replicas were not built.** The leader moves 49 MB/s, 7% of what its tunnel can, and removing the 28 MB/s that it sends would add two packets for each ingest request. By busy time the tunnel is above half, though, and on a congested link to a follower, direct payloads
  would spread the bytes over 24 links. So this is an estimate and not a comparison.
- **At 60,000 corrections/s** the sequencer thread is 82 to 90% busy. In a profile from before its last optimizations, folds took 60% of it (by row 32%, as a whole 26%), and metering the size of values 13%. A queue makes more requests conflict, which lengthens the queue.

## Scaling

Independent generators could not be summed: connecting took them between 10 and 40 s, so their measured periods did not overlap, and the sum for 24 workers came out at about 270,000 UPDATEs/s. The figures below are the gateways' counters over one common period.
A repetition with a replication thread per follower is not among them, because its nodes were stopped before the generators had verified. It had 202,000 UPDATEs/s with 48 workers, with the sequencer thread at 46% and an entry taking 30 ms to commit, and 98,000 with 24 workers
while the leader lost 1.9 cores to steal. So the limit for UPDATEs is replication from the leader, and no longer the sequencer.

## Not done

- Faults at 60,000 corrections/s, which leaves no capacity to recover with. They were injected at 30,000/s.
- 0.2.0 with 300 million shipments on the same machines, because a load takes 11 minutes.
- The soak of one hour.

## The results of 0.3.0

These runs compressed the traffic between hosts. 24 gateways and workers, 3 log replicas and 8 generators have 8 cores each. Nodes have heaps of 8 GiB, there are 48 partitions with 3 replicas, and TLS is on every connection.

- The network runs through one tunnel thread per machine, on the machine's own cores. It is 29% busy with 3,800 small packets/s, and saturates at about 700 MB/s.
- The virtual machines share their hosts. Within an hour, the median idle round trip varied from 2.1 to 3.0 ms, and a machine lost up to 2.6 cores to steal.
- Heaps are fixed, with `-XX:+AlwaysPreTouch` and `-XX:+UseTransparentHugePages` (`shmem_enabled=advise`), because these machines provide untouched memory slowly.

```sh
bin/tidemark workload init freight --url "$URL" --scale 10 --load-sessions 48
bin/tidemark workload run freight --url "$URL" --ingest-rate 400000 --warmup 45 --duration 30 --hold-writers 600 --hold-interval 100 \
  --generators 8 --generator-index 0 --run-name first   # and 1 to 7
bin/tidemark workload run micro --url "$URL" --rows 100000 --benchmarks update_uniform,point_read --sessions 4   # without load
```

The load of 610 million rows with indexes and views took 638 s. The figures are of builds from shortly before release 0.3.0. Every run verified. Latencies are p50 / p99 in ms.

### 6,000 corrections per second

One run, which also has 400,000 events/s, expiry, 6,000 reads/s, 100 pipelines/s and three views. L is the median of a correction without load. The idle round trip was 2.8 ms.

| | Result | Target |
|---|---|---|
| L; a read by key without load | 11.5; 10.1 ms, or 4.1 and 3.6 round trips. Three other measurements gave 4.3 to 5.4 and 3.4 to 4.0, and one just after a restart 6.8 and 4.1 | 3.5 and 3.2 |
| Correction | 24 / 63, or 2.1 L / 5.5 L | 1.25 L / 2 L |
| Correction in the sweep; in the 5 s after it | 30 / 90; 26 / 62 | p99 3 L |
| Update of a hold, 6,000/s, in the sweep; after it | 30 / 151; 27 / 74 | p99 3 L |
| Read by key | 21 / 58 | |
| Ingest of 200 events | 58 / 124 | keeps up |
| Sweep of 5 million holds | 1.6 s | 2.5 s |
| The leader receives + sends | 21 + 28 MB/s in 29,000 packets/s | |
| Its tunnel thread; its sequencer thread busy | 70%; 34% | under 40% each |

Expiry keeps the table at its size, but with fewer and larger DELETEs than the four per second that the generator schedules.

### Against 0.2.0

The same machines and rates, but 15 million shipments, 600 hold updates/s and the single generator of 0.2.0. The releases ran in the order new, old, old, new, old, new, for 15 s after a warm-up of 25 s.

| | 0.3.0 | 0.2.0 |
|---|---|---|
| Correction | 15 / 39; 21 / 45; 19 / 41 | 20 / 61; 19 / 48; 28 / 68 |
| Read by key | 16 / 42; 19 / 45; 19 / 47 | 23 / 77; 21 / 57; 28 / 72 |
| Correction p99 in the sweep | 46; 56; 47 | 77; 98; 88 |
| Sweep, s | 1.3; 1.1; 1.0 | 4.7; 4.3; 4.7 |
| Expiry behind its schedule, at the median | 0.2 s | 13 to 19 s |
| The leader receives + sends, MB/s | 20 + 28 | 55 + 115 |

### Higher rates

With 300 million shipments, full ingest, as many reads as corrections, and `--sessions 10000 --read-sessions 7500`, one run each:

| Corrections/s | Correction | Ingest | Sequencer thread busy | The leader's tunnel |
|---|---|---|---|---|
| 30,000 | about 48 / 160 | keeps up | 55% | 60% |
| 60,000 | 126 / 1,638 | 60% of the rate | 82%, and steal | 56% |

The limit is the [sequencer thread](../docs/commit-path.md), which spends 60% of its time folding conflicts on the hottest rows. At 60,000/s the generators' tunnels are also 80% busy.

### Faults under load

One fault each. The targets are 0.5 s for a killed node and 1 s for a paused or isolated one, and normal service 2 s later. Sessions on a killed gateway reconnect, which is part of their latency.

| Load | Fault | Longest correction | The median is back after |
|---|---|---|---|
| 6,000/s and 80,000 events/s, 6 workers | The leader is killed, twice; paused | 0.4 s; 0.9 s | 1 s |
| | One of five gateways is killed | 1.8 s | 2 s |
| 30,000/s and 400,000 events/s, 24 workers | The leader is killed, and its successor has led before | 0.7 s | 1 s |
| | The leader is killed, and its successor has never led | 2.3 s | 8 s |
| | The leader is paused; cut off | 1.6 s; 1.4 s | 5 s; 2 s |
| | A gateway and worker is killed; a worker is paused | 1.6 s; 0.6 s | unchanged |

The last three rows are of one run, in which ingest fell 6 s behind after the first election and did not catch up. Faults at 60,000/s were not measured.

### Throughput by number of workers

Each worker has 4 cores and is a gateway. One generator for every three runs `workload run micro` with 1,152 sessions on uniform keys of its own `--counter-table`, and checks the sums and the
rows that it reads. A figure is the rate on all gateways over 15 s of one run. This build still had one thread for all replication, and the unoptimized sequencer.

| Workers | Point UPDATEs/s | Point reads/s | Sequencer thread busy with UPDATEs |
|---|---|---|---|
| 6 | 75,000 | 116,000 | 31% |
| 24 | 153,000 | 320,000 | 58% |
| 48 | 187,000 | 571,000 | 73% |

From 6 to 24 workers, UPDATEs reach 51% of linear and reads 69%, against a target of 90%. UPDATEs are limited by the log: the workers' cores are at most 75% busy on average. Half of the reads
are local with 6 workers, and an eighth with 24; from 24 to 48 workers reads reach 89%. An index read asks one worker of every three, so further workers do not reduce a worker's share of those.

## Rules and constants at b39bb77a

Two nodes are on separate hosts if their `host` settings differ. Between them:

- A node's sessions share one connection to each peer. With 6 or more calls unanswered, it holds back further ones for up to half a round trip, and at most 4 ms, so that they share a packet.
- If every zone of workers has gateways, each gateway sends its selective reads to the replica in its zone, and hedges to the others. Otherwise, with gateways on 6 or more hosts, each picks one replica of a partition.
