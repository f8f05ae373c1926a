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

## Fewer hand-offs per entry: tried, and not adopted

We expected most of the CPU time to follow the number of log entries. The scheduler's statistics of each thread say otherwise. These runs
had nine nodes on an otherwise idle machine with 32 vCPUs, the rates of scale 1 and the tables of scale 0.1; all verified. One clean
window of the unchanged code, at 1,550 entries/s and 12,300 requests/s:

| Threads | vCPUs | Schedulings per second |
|---|---|---|
| Event loops of the gateways and workers: sessions and reads | 5.1 | 28,000 |
| The generator's carriers and poller | 2.2 | 29,400 |
| Checkpoints, merges and scans | 1.6 | 3,300 |
| Apply threads, with the reads that they release | 1.6 | 7,600 |
| Event loops of the log replicas: commits and read timestamps | 1.2 | 21,400 |
| JRaft's threads, the replication loops and the sequencer | 1.5 | 26,200 |
| Feed loops on both sides | 1.0 | 11,200 |
| All threads | 15.3 | 137,000 |

Only the last two groups, 2.5 vCPUs, exist because of entries alone, so no change to them can reach a total of 8. Temporary switches changed one
parameter every 4 or 5 s within a run, and every other run reversed their order. Such short windows differ by about 1 vCPU through merges alone,
and a thread that ended during the sampling spoiled some of them.

**A minimum interval between entries.** The four runs with two or three event loops per node; vCPUs are missing where the sampling failed.

| Rule | Entries/s | vCPUs | Correction p50, ms | Median of each second's p99, ms |
|---|---|---|---|---|
| Two entries in flight (the default) | 1,530 to 1,730 | 14.7, 15.1, 15.3, 13.3 | 3.7, 3.7, 3.2, 3.0 | 14.1, 10.5, 9.6, 8.4 |
| One in flight | 930 to 1,210 | 14.7, 13.0, 13.9, 12.1 | 3.6, 3.5, 3.2, 3.1 | 10.7, 9.9, 9.1, 9.1 |
| Two, at least 1 ms apart | 950 to 1,100 | 12.4, 12.8, 12.3 | 3.4, 3.2, 3.0, 3.2 | 10.0, 10.0, 7.5, 8.9 |
| Two, at least 2 ms apart | 500 to 610 | 10.9, 11.5, 11.9 | 4.4, 4.1, 3.8, 3.8 | 12.6, 10.9, 8.0, 9.5 |

The default ran first in three of the four, when the JIT was least finished, which exaggerates the differences. An interval of 1 ms looked free, so we built it
(the commit "Space the log entries of one host by a millisecond under load") and added a closed loop. The host withheld processors in five of
those six runs, 110 to 610 vCPU seconds in each. The sixth, with 2 s of pgbench per row:

| Rule | `freight`: entries/s | vCPUs of loops, log and apply | Correction p50 / p99, ms | Uniform UPDATEs/s, 32 sessions |
|---|---|---|---|---|
| The default | 1,830 | 9.8 | 2.6 / 8.3 | 17,100 |
| 0.6 ms, unless the log is idle | 1,480 | 10.1 | 2.9 / 10.4 | 15,800 |
| 1 ms, unless the log is idle | 1,150 | 9.1 | 2.6 / 7.3 | 15,300 |
| 1 ms always | 870 | 9.0 | 2.9 / 9.6 | 13,900 |

The fifth run's pgbench phase agreed (16,300, 16,100, 15,300 and 13,900). In a closed loop every delay lowers the rate, and that loop is where
we trail PostgreSQL. A loss of 6 to 11% there outweighs 0.7 vCPUs, so the next commit reverts the interval.

| Other attempt | Result |
|---|---|
| Small batches are applied on the feed's event loop | Up to 12,000 fewer schedulings per second. The median moved by -0.4 to +0.3 ms, in favor of whichever ran second. It would also let back pressure block the loop |
| One event loop per node instead of three | The loops use 2.5 to 2.9 vCPUs instead of 4.1 to 5.1, but the p99 was 11.6 and 12.0 ms against 9.6 and 14.1, and a gateway could use only one core |
| The leader confirms its term with one follower | 0.2 to 0.3 vCPUs less on the log replicas, and no better latency of reads. It would need hedging for a paused follower |
| A scheduler slice of 0.1 ms (`sched_setattr`) for the loops, the log and the apply threads | p99 of 6.5 against 7.3 ms in the one clean run, which is within the noise |

A profile of the loops was flat, apart from system calls (17%) and the freezing and thawing of virtual threads (8%). One of the apply thread, on a busy machine, showed
3% in `LinkedHashMap.clear`: an `Accumulator` kept the capacity of its largest transaction, and cleared all of it after each small one. With a map sized for the
previous batch, that cost vanished and growth took 0.5% (one profile each). The fastutil map that has since replaced it is trimmed in the same way, which was not profiled.

## The generator, huge pages and time slices

The runs of this section are `freight` at scale 1 on nine nodes, on three otherwise idle machines with 32 vCPUs, after a restart and 25 s of warm-up. All
verified. Most variants ran once, for 12 s, and two runs of the same code differ by about 1 ms at p99 and 1 vCPU, so small differences decide nothing.

**Roofline.** The kernel takes 6 of the 15 vCPUs, for about 130,000 wake-ups per second: 45 µs each. A C program that only echoes messages took 65 to 180 µs
of CPU time per message on a busy host, so that is the price of waking an idle vCPU and not of our code. A dependent load from 256 MB took 450 ns on small pages and
240 ns on huge ones. With ingest, expiry, pipelines and checkpoints all switched off, the cluster still used 13.5 of 15.5 vCPUs and the p99 was 5.9 ms; without the reads it used 11.0.
Neither 8 vCPUs nor 5 ms can therefore be reached by making statements cheaper. They need about half of the wake-ups.

| Variant | vCPUs | Of those, the generator | Correction p50 / p99, ms |
|---|---|---|---|
| Before | 15.2 | 2.4 | 2.8 / 9.7 |
| Heaps committed and touched at the start | 14.2 | 2.3 | 2.9 / 8.0 |
| Heaps committed at the start, on huge pages | 13.9 | 2.3 | 2.9 / 9.3 |
| That, with the generator on platform threads and the nodes' other large mappings on huge pages | 13.2 | 1.6 | 2.5 / 7.8 |
| Huge pages, platform threads and one event loop per node | 10.8 | 1.4 | 2.6 / 9.0 |
| Huge pages, platform threads, two loops, and each process pinned to four vCPUs | 11.4 | 1.5 | 2.5 / 8.2 |
| G1 with huge pages | 13.5 | 2.1 | 2.9 / 10.2 |
| Generational Shenandoah with huge pages, and platform threads | 14.2 | 1.7 | 2.8 / 10.4 |

- **The generator uses platform threads.** A virtual thread needed the timer thread or the poller and then a carrier, for each send and each response.
  The generator fell from 2.3 or 2.4 vCPUs to between 1.4 and 1.9. This gain is not the server's, and figures from before and after it cannot be compared.
- **The heap moves to huge pages.** ZGC's heap is shared memory, for which `shmem_enabled` is `never` by default, but `MADV_COLLAPSE` does not depend on that setting. The nodes used
  11.5 vCPUs against 12.8, or 11.9 with touched small pages. The product collapses the heap as it grows, because committing it would slow every start and take the memory of an idle node.
  All of a worker's heap was on huge pages in the later runs, but the gain of that form was not measured by itself.
- **Interactive threads have slices of 0.1 ms and bulk threads of 20 ms**, and checkpoints are bulk threads. Alternating every 5 s in one run, the p99 was 7.2, 6.2 and 6.5 ms
  with the slices and 11.8, 6.2, 8.3 and 7.5 ms without; in another run, 6.8 against 9.2 and 8.7. The median and the CPU time did not change, nor did a warm closed loop
  of 32 sessions (19,000 against 19,200 UPDATEs/s). The higher nice value of checkpoints was in both arms of the first of these runs, and in neither of the second.

| Tried, and not adopted | Result |
|---|---|
| Unix domain sockets between the nodes of a host | A send takes 23 µs instead of 45. p50 / p99 of 2.8 / 7.9 ms against 3.0 / 8.4, at the same CPU time. No cluster on separate machines would gain |
| `SCHED_IDLE` for bulk threads | p99 of 7.9 ms against 6.8 with long slices |
| One follower confirms the leader's term | No difference |
| One entry in flight | p99 of 6.5 and 10.7 ms, and fewer UPDATEs/s in the closed loop |
| Event loops spin for 0.2 ms before they sleep | 2 to 3 more vCPUs in the closed loop, and no more UPDATEs/s |

### Against 0.2.0, under the same generator

One run each. In all four, major page faults made the workers run their reads in the look-up pool, which cost 2.2 vCPUs, and 3.4 with 10 reads. The machine held the data of both releases.

| | 0.2.0 | After these changes |
|---|---|---|
| Correction p50 / p99, ms | 2.9 / 8.6 | 2.8 / 8.2 |
| Read by key p50 / p99, ms | 1.6 / 6.6 | 1.6 / 6.9 |
| vCPUs | 16.2 | 16.4 |
| With 10 reads per correction: correction p50 / p99, ms | 8.2 / 23 | 9.1 / 27 |
| With 10 reads per correction: read by key p50, ms | 6.8 | 4,700 |

At one read per correction the releases are level. We did not find a cause of the earlier difference: memory accounting and digests each have about 1% of a loop's profile, and `freight` calls no `random()`.
The gains above may only offset it. **With 10 reads the new code is worse.** The machine is saturated, and the backlog of reads from the cold start was still 5 s long after 40 s, which 0.2.0 had
worked off. That also happened before the time slices were added. With all rates at four times scale 1, 24,000 corrections/s, the machine is saturated too, and the p99 is 129 ms; 40,000/s is out of reach.

### Where the time goes now

| Stage, p50 / p99 in ms | `freight` | The same without `fdatasync` | 32 sessions of uniform UPDATEs, three nodes |
|---|---|---|---|
| Evaluation on the gateway | 0.36 / 2.8 | 0.36 / 2.9 | 0.10 / 0.7 |
| Commit call | 2.1 / 6.5 | 1.3 / 5.3 | 1.3 / 2.3 |
| Of that, on the leader | 1.6 / 5.6 | 0.9 / 4.3 | 1.1 / 1.9 |
| Of that, replication | 1.1 / 3.1 | 0.6 / 1.9 | 0.8 / 1.3 |
| Of that, write and `fdatasync` | 0.37 / 1.6 | 0.01 / 0.1 | 0.31 / 0.7 |
| A read that waits for the frontier | 0.36 / 8.3 | 0.32 / 8.3 | |

The first two columns predate the time slices. The tail of the reads comes from ingest and expiry: without them the wait for the frontier has a p99 of about 2 ms. The closed loop reaches
19,000 UPDATEs/s, or 20,500 with two loops per node instead of eight. To reach 1.2 times PostgreSQL's 24,000/s, a whole statement must take 1.1 ms, which the leader alone takes now.
Profiles of point reads and UPDATEs are flat, with about a third of a loop's time in socket calls. The other ratios to PostgreSQL were not measured again.

## What is left

- `PageFaultMonitor` moves all reads to a pool from 40 major faults per second on, whatever the rate of reads. A threshold relative to that rate could save 2 vCPUs when nearly all data is cached.
- A small staged commit, such as an expiry, stops the frontier of all tables while it is applied. Its rows could be decoded and summed before the commit.
- The event loops are the largest cost, and it falls by about 40% when one loop does the work of three. Moving sessions to fewer loops while the load is low would keep the peak rate.
- An interval between entries that applies only while most sessions are idle, so that no closed loop pays for it.
- Run the sequencer on JRaft's append thread, and complete commits on the thread that receives the acknowledgment. Each removes one wake-up per entry, about 1% of all.
