# Overload and failover on a cluster

## Method

`freight` with 6 million shipments on a quiet 32-vCPU EPYC machine: six nodes with a gateway and a worker, three log nodes, three zones, and the generator. Rates are means over
the measured seconds, and latencies the median of each second's percentile. Each row is one run unless it lists more.

Variants within a run were switched every 4 to 10 s by a test build, and the first one or two seconds after a switch are left out. Later runs had 3 million shipments.

## Past saturation

Corrections were offered faster than they were answered, beside 40,000 events/s and a read for every tenth correction.

| Bottleneck | Sessions | Corrections/s | Folded | Events/s | Steal, cores |
|---|---|---|---|---|---|
| All 32 vCPUs | 2,500 | 55,600; 46,400 | 37%; 36% | 40,000; 41,000 | 0.0; 1.4 |
| The same, a later build | 1,000 | 52,300 | 34% | 41,000 | 0.1 |
| | 8,000 | 66,100 | 46% | 33,000 | 0.0 |
| Each log node pinned to one vCPU | 500 | 15,700 | 27% | 41,000 | 0.2 |
| | 2,500 | 14,600; 15,500 | 37% | 35,000; 36,000 | 0.3 |

**The rate does not fall with the length of the queue**, and no run had mismatches. The one drop, of 17%, came with steal and a generator whose backlog grew four times as fast, at the same number of sessions.
With 8,000 sessions a sweep of 500,000 rows took 0.62 s. The pinned leader spent only a fifth of its vCPU on the ordering thread.

## A slow log caused mismatches

Three nodes on four saturated cores had about 1,000 mismatches at once, every 11 s. The timestamps of an entry were consecutive, so an entry that stayed open for over 50 ms gave new timed ids
an [early outcome](outcomes.md). That cost every request in flight a mismatch, and every write of the next 10 s a read of its outcome. The sequencer now leaves a gap once its timestamps are 10 ms behind the clock.
All other runs on this page have that fix; `OverloadOrderTest` shows the case.

## Ingest beyond the capacity

The sequencer's priority for small commits does nothing when gateways and workers are the bottleneck: a burst took the corrections' p99 from 21 to 343 ms, and the reads' from 15 to 1,143 ms.

| Option | Verdict |
|---|---|
| A limit on concurrent bulk writes | Not built. A holder that waits for a lock or its client blocks the others, and the right limit depends on the network |
| Delay the acknowledgment, when the size is known exactly | Not built. It holds permits, and bounds no backlog |
| Delay the commit of an evaluated write | Not built. Its snapshot ages, and it holds its locks |
| **A rate limit before the first statement, which follows the latency of point statements** | Chosen: `BulkRateLimit`. An admitted write holds nothing |

The limit has a floor, because point statements can be slow for other reasons, and ingest must still catch up after a zone has failed. With 600,000 events/s offered and 6,000 corrections/s, in alternating intervals of 10 s:

| | Correction p50, ms | Its p99 | Read p99 | Events/s |
|---|---|---|---|---|
| Before the burst, at 150,000 events/s | 4 | 11 | 9 | 149,000 |
| No limit | 26, 55, 105 | 91, 244, 721 | 88, 251, 770 | 436,000, 527,000, 212,000 |
| **The limit** | 18, 15, 11 | 68, 47, 44 | 57, 29, 36 | 284,000, 308,000, 321,000 |

**It costs about a third of the ingest rate while it is active**, and the p99 still misses the goal of 30 ms. The limit sat near its floor of about 290,000 events/s, which is two thirds of this machine's capacity.
Without it the workers' lag averaged 0.6 s, and with it 14 ms. The steal was 0.1 cores.

## Point statements that are slow anyway

On separate machines a point statement took over 15 ms without any ingest, so the limit never left its floor.

| Option | Verdict |
|---|---|
| Each gateway lifts its limit now and then, and watches the latency | Not built. One of 18 gateways changes too little to see, so all would conclude that the limit is useless |
| The baseline is the latency whenever this gateway is at its floor | Not built. It includes the queue of the other gateways' writes, so they raise each other's baselines |
| **All gateways go to the floor together, for 0.4 s in every 5 s of the wall clock, and then tolerate 1.5 times that latency** | Chosen: `LatencyBaseline`. Only gateways whose point statements are mostly slow do it |

`BulkRateLimitTest` simulates 1 to 8 gateways, each of which could saturate the server, and point statements that take 50 to 95 ms anyway. The floor is 26% of the capacity.

| Variant | Bulk writes, of the capacity | Point statements' p99 |
|---|---|---|
| A probe of fixed length | 65 to 68% with one or two gateways | 3.3 s in one run: a long queue outlasted the probe, and became the baseline |
| A probe of at least 8 latencies, and no decrease while the latency falls | 69 to 79% | |
| Decreases of 4% instead of 15% | over 80% | 3.7 to 5.3 times the baseline |
| **The rate follows the distance to the tolerated latency, and the latency's trend** | 89 to 92% | 2.4 times |

## The leader's zone is killed

At 15,000 corrections/s, as many reads, and 150,000 events/s, the longest correction took 0.84 s, and the run verified. The empty tail caused 862 mismatches, fewer than one for each of the 2,500 sessions.

| Second | Corrections | Their median, ms | Events | Ingest's median, ms |
|---|---|---|---|---|
| Before | 14,700 | 11 | 135,000 | 26 |
| Of the kill | 9,800 | 24 | 90,000 | 48 |
| +1 | 19,500 | 227 | 127,000 | 651 |
| +2 | 15,500 | 40 | 218,000 | 259 |
| +3 | 15,200 | 22 | 147,000 | 56 |

This run preceded the rate limit. The surviving nodes got the processors of the killed ones, which separate machines would not.

## Fewer entries

An entry costs nine nodes about 1.6 ms of CPU time, mostly in wake-ups, and between hosts it costs the leader a packet to each gateway. Cells are the p99 of successive intervals, in ms.

| Least distance from an entry in flight | Entries/s | `freight`: corrections | The peak mix at 4,000/s: corrections | Its reads |
|---|---|---|---|---|
| None | 2,300 to 2,600 | 11.0, 7.1, *397*, 9.3, 9.0 | 19.6, 16.4, 13.6 | 14.3, 13.7, 10.2 |
| 0.4 ms | 1,300 to 1,500 | 18.7, 8.8, 17.4, *214*, 6.1 | 21.4, 18.2, 14.7 | 16.3, 12.3, 10.1 |
| **1 ms** | 870 to 1,240 | 7.4, 10.5, 8.1, *156*, 6.0 | 16.9, 11.8, 12.9 | 11.9, 8.3, 9.9 |

The `freight` run had 3 to 4 cores of steal on average, probably in the intervals in italics; the peak mix had 0.1. The medians were equal within 0.5 ms. The gain of about 15% of the p99 is no larger than the drift between intervals, and
the idle time rose by 1.7 and 0.2 cores. It was adopted for six or more workers, because it also halves the entries' packets. Three nodes keep their [eight entries in flight](write-path.md), which a few sessions that write back to back need.

It has a price for sessions that write back to back. These are thousands of UPDATEs per second on nine nodes, in alternating trials of 3 s, on a machine with a load average above 100:

| Sessions | No distance | 1 ms |
|---|---|---|
| 4 | 3.0, 3.1, 1.8, 2.8 | 2.5, 2.0, 1.8, 2.2 |
| 32 | 13.7, 15.2, 11.9, 11.1 | 14.7, 13.4, 10.4, 11.2 |

So the distance now applies only while six requests are unanswered. The earlier table was measured without that condition, and 6 to 31 sessions were not measured.

**Not built.** On separate machines at the peak day the leader used 3.6 of 8 cores, 1.4 of them for its tunnel, moved 53 + 94 MB/s, and committed an entry in 2.6 ms. Its 58,000 to 81,000 packets per second did not grow with the load.
A relayed feed, parallel layout and compression would save bytes or CPU time, which are not the limit.

## Large entries and the workers' frontier

We expected a large entry to delay small statements while workers apply it. With the same 40,000 events/s in batches of 5,000 instead of 200, the p99 was no higher: 7.5, 6.0 and 6.7 ms for corrections, and 5.4, 4.3 and 5.0 ms for reads.
Workers apply such an entry in parallel, and a read waits only if its rows have changed since the frontier.

[A prototype](overload-frontier-snapshot.patch) evaluated writes at the least frontier that the workers had just reported, so that they never wait. Its p99 was 11.3, 6.4 and 5.9 ms there, and 15.3, 9.0, 10.9 and 11.5 ms against
the first row of the previous table. It was rejected. Intervals in which the p99 exceeded 40 ms, one of each variant, are left out here; both runs had several cores of steal.

COPY statements of 30,000 rows, about the largest entry, were compared with those of 1,000 at the same 60,000 rows/s, on the busy machine. The p99 of Zipf UPDATEs beside them was 12, 56 and 11 ms against 70, 32 and 24,
and that of reads 8, 59 and 7 against 72, 7 and 12. Noise dominates, and no cost of the large entries shows.

## Rules and constants at b39bb77a

| Rule | Effect |
|---|---|
| Commits under 8 KB go before larger ones, which fill at most three quarters of an entry | The queue forms in front of ingest, and a correction is in the next entry. Ingest still gets one request of every 65, and its retries do not wait |
| Gateways delay bulk writes while point statements are slow | The same where gateways or workers are the bottleneck |
| A chunk waits for at most three full entries | A large statement finishes |
| An index remembers how far back it cannot reach | A request that has waited too long gets its mismatch without a scan |
| Followers allocate the tail and run samples | A new leader starts at once |
