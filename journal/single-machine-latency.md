# Correction latency on one machine

Up to "Compiler options", figures are from `freight` at scale 1 on nine nodes and 32 vCPUs. Other jobs used 3 to 10 of those vCPUs, and each change was run once, so the figures show a direction and not a size. `journal/baseline.md` has the runs on an idle machine.

## Roofline

A correction needs one round trip to a worker (0.1 ms), one to the sequencer (0.1 ms) and one replication with `fdatasync` (0.1 + 0.4 ms): about 0.8 ms. A lone correction took 2.3 ms. Under load the median was 7 ms.

The scheduler's statistics explain the gap. A correction passes through about 20 thread wake-ups: the client's socket, the session, the RPC loops of three processes, the sequencer, and JRaft's three queues. On this virtual machine a woken thread ran for 45 to 100 µs, much of it in the system call that wakes the next one, and waited 50 to 150 µs for a processor. The cluster and the generator used about 19 vCPUs at 12,600 requests/s. Evaluating and folding a statement costs a few microseconds, so the remaining work is in hand-offs and not in the SQL.

## Changes

| Problem, and how it showed | Change | Effect by itself |
|---|---|---|
| `Tail` was a hash map of objects. It took 27% of the leader's CPU during the load, and the collector, which had to move the tail's objects, 23% more. When the cluster fell behind, scans of the tail grew, and it stayed 11 s behind | A ring of primitive arrays whose links point backward and are never removed | The collector fell to 2% of the leader's CPU, the sequencer from 40% to 15%. The run recovered from a cold start; steady p50 about 18 ms |
| Each expiry DELETE is just large enough to be staged. It cost files, `fsync`s and an unmapping handshake on every partition, and the apply thread waited for them | Workers apply a stage of up to 96 KB per partition to their memtables | Steady p50 from 10 to 7 ms, and from 3.0 to 2.3 vCPUs per worker, measured together with pre-touched heaps and without a lagging view |
| A write read at the newest timestamp, so it waited whenever a worker was applying a large entry | Under load a write reads at a timestamp that is 8 to 16 ms old, and the sequencer folds the difference | No change in the median; folds rose from 13% to 18% of transactions. Any gain in p99 was below the noise |
| A write with a request id probed its outcome before it read its row | Both reads overlap | One round trip less; not measured separately |
| Scans by the expiry took 10% of a worker's CPU in tombstones. A first page that ended early did not renew the known deleted range, so the next scan could not use it | Short pages renew the range | The scan threads fell from 11% to 2% of a worker's CPU |
| One hot row ran at a third of the Zipf rate. Each fold walked every change of the row since its read timestamp, which was 57% of the sequencer's time with 512 sessions | Consecutive changes of one key have a shortcut every 16 changes; plans are hashed with the vectorized array hash | 23,000 to 57,000 UPDATEs/s (the second run had 4 s more warm-up) |

The model test of the workers failed on the second change. Repeated additions to one key at one timestamp had taken two positions in the change history. The defect was older, and small transactions of a view could have reached it too; additions are now summed per key.

## Compiler options

After a start or a failover, latency stays high until the JIT has compiled the hot paths, and the first sweep compiles more (2
vCPUs for its whole duration). Six symmetric nodes of one cluster got three sets of options, so that all saw the same load and the
same busy machine. CPU seconds of each node, at 2,400 corrections/s, one run:

| Options | Compiler threads, first 48 s | Other threads, next 25 s |
|---|---|---|
| Defaults | 37.3, 36.7 | 22.1, 23.2 |
| `FreqInlineSize=100`, `InlineSmallCode=1000` | 15.5, 15.7 | 23.5, 24.0 |
| The same, with the code cache on huge pages | 15.6, 16.3 | 22.3, 21.9 |

Less inlining costs about 5% in the steady state, and huge pages recover it. Both are now the default.

## What did not work

- **Generational Shenandoah with huge pages**, to get compressed references and fewer TLB misses: 3.6 vCPUs per worker instead of 2.4, and a median of 30 to 90 ms. ZGC stays.
- **A higher nice value for scan and merge threads.** p99 during the sweep was 56 to 80 ms per second, against 43 to 106 ms without it: no difference. It is also hazardous, because a thread that such a thread starts, such as a carrier of virtual threads, inherits the value for good. A [later measurement](staged-statements.md#throttle-and-thread-priority) did show a gain.
- **Forcing large runs to disk every 2 MB**, because the log's `fdatasync` has a p99 of 6 ms on the disk that it shares with six workers. The p99 was 7 ms with it.
- **Fewer carrier threads** (3 instead of 8 per node): a median of 5 to 6 ms against 7 ms, in a run that had two other changes. Not adopted without a measurement of its cost at peak throughput.
- **A cold start** takes 25 to 35 s at full load, during which nine JVMs compile the same code and latency is 50 ms to 1 s. The ahead-of-time cache of JDK 25 was not tried.

## On an idle machine, with probes

Temporary probes timed each stage at f3a59b2, in the first of three runs (the others had CPU steal). Milliseconds, p50 / p99:

| Stage | Floor | Steady | In a sweep |
|---|---|---|---|
| Evaluation on the gateway, with its reads | 0.1 | 0.43 / 3.8 | 2.1 / 86 |
| Commit call, as the gateway sees it | 0.6 | 1.9 / 6.9 | 7.6 / 36 |
| Of that, on the leader | 0.5 | 1.3 / 5.8 | 4.5 / 23 |
| Of that, replication of the entry | 0.5 | 0.95 / 4.1 | 2.1 / 9.8 |
| Of that, write and `fdatasync` | 0.3 | 0.33 / 1.3 | 0.67 / 6.4 |
| One batch on a worker's apply thread | | 0.10 / 1.5 | 0.87 / 30 |
| A read that waits for the worker's frontier | | 0.33 / 8.2 | 6.4 / 187 |
| The whole correction, with the generator | 0.8 | 2.9 / 9.8 | 14 / 53 |

In a sweep the tail came from the workers' frontiers, not from the sequencer. That led to the work in
[staged-statements.md](staged-statements.md). The age of a write's snapshot also follows the latency of slow reads now
(`SettlingWindow`, 4 to 96 ms), and a lagging worker no longer makes a session wait for its own last commit. That change is in all
of these runs, and its gain by itself was not measured.

One wrong guess: in two of six runs, more than 1% of requests spent 36 and 340 ms on the leader while the p99 of replication stayed at
4.5 and 20 ms, and we suspected reservations of the expiry. But those cannot defer a correction. A few slow entries delay many requests,
and the stalls coincided with large merges on the shared disk. Merges are now paced, and the final nine runs had no steady correction above 46 ms.

## Why the targets are still missed

- **Steady state is at the target, not below it:** six runs had a p99 of 8.6 to 12.0 ms. The median is 3 ms against a floor of 0.8. A
  correction still passes about ten queues between the sequencer, JRaft's three threads and the sockets, and the generator's own wake-up has a p99 of 1.5 to 2 ms.
  A profile of a node under point UPDATEs is flat: no method of ours outside the socket calls has more than 2% of its own.
- **The load needs half of the machine before a sweep starts.** At 1,600 entries/s, each entry wakes six apply threads, three disk threads and the feed's loops for
  a few statements. The generator takes 2.3 to 2.6 vCPUs more. A first sweep adds 6,000 hold updates/s, about 3 vCPUs of sorting and 1.3 to 1.9 of scanning.
  The event loops then wait 2.9 to 3.8 s per second for a processor, against 0.8 in the steady state, and the median doubles.
- **A hold writer queues behind itself.** At a median of 7 to 8 ms it is busy for most of its 10 ms, so each slow update delays the next ones.
  Its p99 would need a median of about 5 ms. A slower sweep buys that, and the sweep has 1.3 to 2.3 s to spare; a lower minimum rate than 40 MB/s was not tried.
- **Prepared point reads through JDBC reach 0.9 times PostgreSQL's rate**, and the three other clients 1.04 to 1.4 times. That row ran first after the start, and
  its three runs rose from 255,000 to 307,000/s, so the JIT may not have finished. It was not profiled.

## What is left

- Run the sequencer on JRaft's append thread, and complete commits on the thread that receives the acknowledgment. Each removes a wake-up.
- Deliver the feed less often under load. It would save perhaps 2 vCPUs, and delay reads.
