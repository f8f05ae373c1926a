# Full scale on separate machines

The goal was `freight` on 300 million shipments and 300 million events, with 400,000 events/s, at 6,000 and then 60,000
corrections/s. [The manual](../docs/performance-full-scale.md) has the setup and the current figures. Each figure here comes
from one run, on virtual machines whose speeds vary by up to a factor of 2. Their network runs through tunnels that use the
machines' own cores, with a round trip of at least 3 ms.

## Loading

The first load ran at 200,000 rows/s while no machine looked busy. The suspects were the COPY size, view maintenance and a cold
JIT; it was none of them. The leader's threads were in `fallocate`: ZGC grows the heap under load, and these machines provide
untouched memory at about 230 MB/s. With a fixed, pre-touched heap on huge pages, and 36 sessions instead of 72, the load ran at
870,000 shipments/s and 930,000 events/s. The sequencer thread was then the limit, at about 1.1 µs per row, and workers were 70% idle.

The maintainer of the join view follows about 300,000 changes/s on its one thread. During the load it fell 133 s behind in
3 minutes, each step was larger than the last, and its history hold kept every table's history on disk. The view was dropped, and created
again before `holds` was loaded. The maintainer now catches up in bounded steps, predicts the remaining work from them, and tries a rebuild
within that budget (`CatchUpPolicy`). Racing both ways with doubling budgets was rejected, because it repeats work after every
sweep. In a later load at scale 2, which ran at 1.3 million rows/s, the lag reached 26 s and a rebuild reset it to 1 s.

## What saturated, in order

| Symptom | Cause | Change | Result |
|---|---|---|---|
| Found by reading | A staged commit invalidated its whole table in the tail, so each expiry would send all concurrent inserts back | The commit carries the bounds of its keys | Mismatches under expiry round to 0/s |
| The first expiry took 26 s, with 8 refusals | A range read may examine 16,384 changes, which is 40 ms of ingest. A reservation does not help, because the inserts do not match the read | A retry may examine 16 times as many | No refusals |
| Log commit p50 9 ms; the leader sent 283 MB/s while expiry caught up | It fed 12 of the 18 workers | It feeds 6, and the followers the rest | 4.5 ms, and 127 MB/s with expiry caught up |
| 21% of the sequencer thread in `Tail.scan`, at 900 statements/s | Each read by `truck_id` scanned all changes since its timestamp | `ColumnIndex`, filled on demand | 8% |
| 26% in `RecordCodec.write` | Two indirect calls per component | One composed method handle per record type | 13%, at a higher rate of transactions. The first use of a type is slower: 470 against 290 ms for the whole catalog on a busy machine |
| Throughput fell to 32,000/s under overload, without ingest | A fold visited every version of a hot row since its read timestamp, and the queue makes those more | Shortcuts through a key's versions; index reads use net changes; a cheaper hash of plans | 58,000/s for the same offered load |

The second to fourth changes took the correction p99 at 6,000/s from 105 ms to 53 ms, and the sweep from 6.2 s to 5.2 s. The second of those runs also had
10 s more warm-up and other changes to the commit protocol. The last run, with all changes, had the same median but a p99 of 122 ms and a sweep of 6.0 s.
Its p99 fell to about 55 ms some seconds after the sweep, with no change in load. The cause was not found.

## The sequencer thread

| Load | Transactions/s | Thread busy | Cost |
|---|---|---|---|
| COPY of 5,000 rows, with the earlier tail of hash maps | 190 | 100% | 1.1 µs per row |
| Uniform UPDATE by key | 132,000 | 86% | 6.5 µs per transaction |
| Zipf corrections, a third of them folded | 65,000 | 97% | 15 µs per transaction |
| 400,000 events/s and 6,000 corrections/s | 11,000 | 56% | |
| 385,000 events/s and 30,000 corrections/s | 37,000 | 85% | |

At the limit, conflict checks take 34% of the thread, re-evaluation 19% and appending 28%. The hottest frames are the first accesses to keys and
rows that a network thread has just decoded, which suggests cache misses; no hardware counters confirmed that.

## Misses

- **60,000 corrections/s together with the ingest.** Offered that, the cluster committed 48,000/s, and ingest fell to 210,000 events/s.
  By the costs above the target needs about 1.4 sequencer threads, and twice the target about 3. The leader's tunnel was saturated as well.
  The next step would be to encode the partition records on the gateway, so that the sequencer copies contiguous bytes, and then to stripe it. Neither was built.
- **Latency.** A correction needs four round trips: client, worker, leader and followers. That is 12 ms on this network, against a target p99 of 10 ms.
- **One generator** saturates its tunnel. At 20,000 corrections/s on 10,000 sessions it verified, with p50 68 ms and p99 305 ms in the median second,
  and ingest batches queued for seconds. The higher rates therefore add pgbench on the gateways.
- **A leader failure at that load** stalled commits for about 1 s, but the new leader served below the offered rate for 5 s more, probably
  because its JIT had never run the sequencer. Latency reached 3.4 s, and recovered after 22 s, during which a worker was killed too.
- **Expiry** keeps the table at its size, but with at most about one DELETE per second, of 400,000 rows or more, instead of four smaller ones. The generator
  keeps its schedule of four, so the reported expiry latency is its own backlog.
- **Hold writers** at the default interval of 10 ms only measure their own backlog here, because an update takes over 20 ms. At 100 ms, their p99 during
  the sweep was 1.2 s; this was not profiled.
- **The join view** takes 40 s to store a sweep under load. Its maintainer is one thread, and is bound by CPU.
- Throughput at 3, 6, 12 and 24 workers was not measured.
