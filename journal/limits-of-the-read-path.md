# What limits the peak mix and point reads

This continues [the profile of the peak mix](peak-mix-profile.md) and [look-ups](look-ups.md). **No change of this entry was adopted**, because none showed a gain.

## Problem

The capacity was 1.3 to 1.8 times that of 0.4.0 instead of 2, but cold trials had capped the search. Point reads ran at a quarter and a half of PostgreSQL's rate, and a read by key had a p99 of 3.4 ms instead of 3.

## Capacity after 90 s of warm-up

f57e06cf and b39bb77a alternated on an otherwise idle machine with 32 vCPUs: nine nodes, the tables of scale 0.25, and trials of 6 s. Cells are the higher p99 of corrections and reads in ms, with the steal in vCPUs. All runs verified.

| 0.4.0 | 4,500/s | 5,250 | 6,000 | 6,750 |
|---|---|---|---|---|
| Run 1 | 11.8 (0.2) | 13.1 (0.2) | 15.6 (0.3) | 19.7 (0.6) |
| Run 2 | 10.4 (0.0) | 12.5 (0.0) | 15.5 (0.0) | 17.7 (0.1) |
| Run 3 | 8.6 (0.0) | 10.3 (0.0) | 12.4 (0.0) | 13.3 (0.0) |

| b39bb77a | 9,000/s | 10,500 | 12,000 | 13,500 |
|---|---|---|---|---|
| Run 1 | 11.6 (0.0) | 14.4 (0.0) | 17.7 (0.0) | 20.4 (0.1) |
| Run 2 | 10.8 (0.0) | 13.3 (0.0) | 15.9 (0.0) | 18.3 (0.0) |
| Run 3 | 31.1 (2.8) | 41.2 (1.1) | 35.3 (0.0) | 38.1 (0.0) |

The warm-up had hidden a third of the capacity of both releases. These rates do not bound that of 0.4.0 from above, so they give no ratio.

**A run can stay slow after the steal has ended**, as the third did. The first run of the experiment below behaved alike. Both used less CPU time than fast runs, with about eight vCPUs idle. The guest kernel was started with
`sched_vcpu_pack=15`, and may keep threads on fewer vCPUs after it has seen steal. That is a guess: the option is not ours to change, and the waits for a processor were not recorded in these runs.

## CPU time and floor

| Peak mix, cores | 1,500 corrections/s | 13,000 | µs per statement at 13,000 | Floor |
|---|---|---|---|---|
| Six gateways and workers | 6.9 | 15.0 | 165 | |
| Three log replicas | 3.0 | 2.9 | 32 | |
| All nodes | 9.9 | 17.9 | 197 | 10.4 cores, or 114 µs |
| Generator | | 5.4 | 59 | |

A further statement costs about 100 µs. The other half of the CPU time does not depend on the rate: it is the ingest, and the wake-ups for each log entry and each turn of a loop. The floor is [the earlier estimate](peak-mix-profile.md#profile) of
65 µs for each of 91,000 statements/s, and 4.5 cores for apply, merges and the log. So the nodes are at 1.7 times the floor.

The profiles are of three nodes on eight busy cores, with async-profiler, after 45 s and 100 s of load.

| Share of the event loops, % | Point reads, 256 sessions | Peak mix, 1,800 corrections/s |
|---|---|---|
| Sending to clients | 41 | 9 |
| Sending to peers | 3 | 5 |
| Receiving and polling; pauses of `PacingPolicy` | 8 | 5; 4 |
| Reads by key: storage; the rest | 7; 9 | 3; 3 |
| Reads of views: storage; dataflows | | 10; 6 |
| Writes: evaluation; request and signature | | 10; 5 |
| Statement statistics | 1.2 | 0.7 |
| Protocol, codecs, Netty and virtual threads | 31 | 39 |

Outside the kernel, no method of ours has more than 2% by itself, and no site allocates more than 4.5% of the bytes. The largest removable item is the check for oversized rows in each partition of an aggregate, at 1.2%. It was left,
because it also loads the cache lines that the scan needs next.

A point read cost the nodes 58 µs. Its floor is 26 µs in socket calls and 3.4 µs in storage. With 32 sessions the limit is the four hops, where PostgreSQL has [two](read-path.md#the-floor).

## Attempts

Switches ([a patch](event-loop-switches.patch) on 7f8953fd) alternated in one warm cluster, with the tables of scale 0.15 and trials of 3 s. Cells are a correction's p50 / p99 in ms at 13,000/s. The steal was at most 0.3 vCPUs, and 3.2 in the trial with an asterisk.
Each variant below the second includes the second.

| Variant | Three loops per node | Four, in another cluster |
|---|---|---|
| Unchanged | 11/37, 9/27, 10/29 | 8/22, 9/21 |
| A loop writes its calls to peers before its responses to clients | 11/34, 10/29, 10/28 | 8/20, 9/24 |
| A pause of at least 0.15 ms after each turn, so that the timestamp arrives for the next | 11/37, 10/29, 12/36 | |
| One poll every 1.6 ms instead of 1 ms | 12/35, 11/30, 12/27 | 9/18, 9/20 |
| Every 0.6 ms | 12/41, 11/40, 9/34 | |
| The loops of a gateway share their calls for timestamps | 20/55*, 11/38, 9/25 | |
| A gateway reads from one replica of each group | 14/51, 12/37, 10/30 | |
| A session yields after 0.2 ms | 13/41, 12/42, 10/31 | 8/18, 8/21 (with one replica) |
| A message of over 1,500 bytes moves its session to the pool | 13/52, 11/38, 11/31 | |

The guess behind the second and third was that a saturated loop needs two turns for each hop, because its calls leave last and its next poll follows at once. Neither changed the median.
Four loops looked better, but their cluster was not in the slow state. A repetition that alternated two warm clusters lost up to 15 vCPUs to steal; its two trials with a steal of 0.2 had 14/64 with three loops and 20/71 with four. So the number stayed.

**The p99 of a read by key.** At 1,500 corrections/s, reads had a p99 of 3.3 and 3.4 ms unchanged, 3.1 and 2.8 with calls first, 3.2 and 3.0 with yields, and 2.9 and 2.7 with the pool. That suggested that ingest batches on the reader's loop make the tail.
The repetition at the rates of `freight` did not confirm it. Its trials with at most 0.1 vCPUs of steal had 3.6 ms unchanged, 3.0 with calls first, 3.8 with yields, 3.3 and 3.8 with the pool for 128 parameters or more, and 3.5 with all three.
The leader answers a timestamp on its event loop, and waits only for entries whose commit it has announced, so no queue is left to remove there. The floor is the tail of four wake-ups of idle vCPUs.

**Closed loops on three nodes**, in thousands per second, in alternating trials of 2 s with a mean steal of 0.07 vCPUs:

| | Unchanged | Calls first | Without statement statistics |
|---|---|---|---|
| Point reads, 256 sessions | 217, 212, 234 | 234, 220, 236 | 211, 226, 234 |
| 32 sessions | 147, 139, 139 | 145, 134, 136 | 145, 146, 144 |
| Point UPDATEs, 256 sessions | 92.8, 96.6, 96.3 | 88.8, 94.4, 95.0 | 91.9, 95.3, 94.1 |
| 32 sessions | 20.4, 21.0, 21.3 | 20.8, 20.8, 20.9 | 21.4, 20.9, 21.5 |

The means without statistics are between 1.5% lower and 2.2% higher, and all ranges overlap. The profile's 1.2% is the better estimate, and meets the goal of 2%.

## `guard_join_large` has not regressed

The earlier 10 to 15% came from two clusters that ran at the same time on four busy cores, and after at most 20 s of warm-up. f57e06cf and b39bb77a now ran alternately, with 64 sessions and 300,000 parcels on eight shared cores.
The machine was busy, with a steal of up to 7 vCPUs in the first pair on one node, so the pairs differ more than the releases.

| Per second | 0.4.0 | b39bb77a |
|---|---|---|
| Three nodes, 30 s after 45 s of warm-up | 6,671; 5,599 | 7,190; 6,482 |
| One node, the first 10 s | 1,291; 3,197; 2,472 | 1,262; 3,617; 3,960 |
| The sixth 10 s | 3,242; 6,804; 9,561 | 4,549; 10,722; 8,865 |

In the profiles of the three nodes, evaluation takes 40% and 38% of the loops and the sequencer, and folding 18% and 19%. No subtree differs by more than two points.

## The final comparison

[The manual's table](../docs/performance.md#comparison-with-postgresql) is of the code of 7549f59f, with a steal of 1.2 vCPUs at 256 sessions and 2.2 at 32. Its ratios are below those of earlier builds on quiet hosts: 2.4, 0.99 and 8.6 for UPDATEs
against [2.9, 1.08 and 10.7](write-path.md), and 0.15 and 0.41 for reads against [0.23 and 0.54](look-ups.md#point-reads). PostgreSQL's rates fell by 6 to 17%, and Tidemark's by 23 to 44%.
Steal delays each wake-up, of which Tidemark has more, and the JIT warm-up was only 11 to 14 s for each row. **A regression since 7f8953fd is not excluded**, because the two builds did not alternate. The capacity was not measured on the final code.

## What stands in the way

- **Capacity:** 18 loops are each about two thirds busy and also wait for processors, and their profile is flat. Fewer wake-ups for each log entry, or one storage structure for all partitions of a worker, could each save at most a tenth, by these profiles.
- **Point reads:** the round trip for the timestamp. Only a lease removes it, and that would make results depend on clocks.
