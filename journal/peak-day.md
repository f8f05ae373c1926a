# The peak day on separate machines

## First run: questions

One machine cannot send the peak day: the generator alone would take all of its 32 cores. So these questions need separate machines:

1. At what fraction of the peak day, in three zones with TLS, is the latency goal lost?
2. What limits it: the leader's threads or network, the workers' fan-out, the gateways, the generators or the network itself?
3. What does the loss of the leader's zone do at that load?

The smallest cluster that answers them has the target's 24 gateways and workers and 3 log replicas, because the fan-out and the leader's packets depend on that number, and 12 generators.
A fifth of the rows loads in a fifth of the time, and changes none of the three.

## First run: results

The build was 29c0bd26, with 60 million shipments. The idle round trip was 1.2 to 1.5 ms, so R is 2 ms, and the goals are a p99 of 20 ms for corrections and 10 ms for reads.
Each figure is one step of 12 s, as p50 / p99 in ms. Every run that reached its end verified; the last, for thread dumps, was cut short. Most machines had under 0.1 cores of steal, but one worker in each layout had 4.5. In the first layout it was replaced, except for the figures with an asterisk.

| Fraction of the peak day | 24 gateways that are workers: correction | Read | 21 gateways and 12 workers: correction | Read |
|---|---|---|---|---|
| 0.02 | 7.2 / 15* | 4.2 / 14* | | |
| 0.1 | 8.9 / 29 | 5.7 / 28 | 8.0 / 18 | 4.4 / 16 |
| 0.25 | 13 / 55; 13 / 47; 13 / 44 | 9.5 / 55; 9.7 / 48; 10 / 46 | 10 / 26 | 6.2 / 26 |
| 0.5 | 23 / 78; 23 / 80 | 20 / 82; 20 / 82 | 16 / 37; 15 / 87; 14 / 31 | 12 / 35; 12 / 88; 10 / 32 |
| 0.75 | 32 / 1,540* | behind* | 19 / 51 | 15 / 53 |
| 1 | 46 / 126 | behind | 27 / 193 | 30 / 1,004 |
| Only the corrections; only the reads | 11 / 71* | 14 / 69* | | |

The first layout had 6,000 or 12,000 read sessions, and the second 12,000. The second has 9 more machines, and allowed each gateway 4 calls for read timestamps instead of 1. That setting alone, in the first layout at 0.1, gave 9.5 / 23 and 5.5 / 20.

**The wrong guess was that the leader would be the limit.** At the full rate its sequencer thread was 50% busy, a log commit took 2.6 ms, and it moved 60 + 90 MB/s. No machine used more than 6.4 of its 8 cores.

- **Packets.** A UDP echo between two idle machines took 1.2 / 3 ms up to 15,000 requests/s, 1.5 / 4 at 30,000, 2.4 / 5.5 at 60,000, and lost packets at 100,000. Under the workload every gateway and worker had 45,000 to 60,000 packets/s, and a ping between two took 3.5 to 4.4 ms, and 9 to 11 ms at the 98th percentile.
  At the full rate the generators' own round trip was 7 ms.
- **Fan-out.** The peak day made 670,000 calls/s to 24 workers. A read of a count view asks every group, and had a p99 of 46 ms where a read by key had 26.
- **Event loops.** A node with 8 cores had 3, and the busiest was 60 to 92% busy. On a gateway that is also a worker, the watchdog replaced a loop's carrier 1,013 times in 11 s, against 30 times on a dedicated gateway.
- **Read timestamps.** In thread dumps of gateways, 45% of the active sessions waited for a timestamp, 31% for workers and 12% for a commit. One of 28 dumps with `jcmd Thread.dump_to_file` crashed its JVM.
- **Stalls of seconds** looked like starvation in the server. The per-second latencies show that each hit one generator at a time, probably while its heap grew. `peak-day` now fixes and touches that heap.

The leader's zone was cut off and lost power at 50,000 corrections/s, 100,000 reads/s and 400,000 events/s, in the first layout. Nothing was lost. The election took 0.6 s, the corrections' backlog was gone after 6 s, and that of ingest after 14 s.
The longest correction took 9.7 s, [in the client's timeouts](load-generator.md#several-generators). The nodes took 15 to 29 s to start and about 10 s to replay a minute of log. Sessions do not return to restarted gateways, so the rest of that run had 16:
a burst of 1,000,000 events/s reached 850,000, and a sweep took 1.5 s.

## Scaling: question

Do point UPDATEs and reads reach 85% of linear from 6 to 24 workers? One machine has no cores for 24 workers. As in the measurement of 0.3.0, a worker has 4 cores and is a gateway, with 384 sessions.
There are two generators for every three workers, twice as many as then, because one machine's network carries only about 50,000 requests/s.

## Scaling: results

The build was 1bd951f1. Each figure is one run of 20 s after 30 s of warm-up, summed over the generators; the gateways' counters agree within 4%. All verified. The workers' steal was 0.2 to 0.3 cores at the median and up to 1.3, and with 24 workers the followers had 1.7.

| Workers | Point UPDATEs/s | Point reads/s | A worker's busy cores, of 4 | Ping between workers, p50 | Sequencer thread |
|---|---|---|---|---|---|
| 6 | 92,000 | 152,000 | 2.6 | 2.8 ms | 27% |
| 24 | 264,000 | 417,000 | 2.5 | 4.3 ms | 48% |

That is 72% and 69% of linear, and **misses the 85%**. Neither the workers' cores nor the leader were saturated. With a fixed number of sessions per worker the rate is the inverse of the latency, and that grew with the cluster: half of the
reads are local with 6 workers and an eighth with 24, and each remote one takes a round trip on a slower network. A worker sent and received 35,000 packets/s at both sizes with UPDATEs, and 57,000 and 48,000 with reads.
More sessions were not tried.

## Second run: questions

1. With combined look-ups, polling loops and the balanced generators, which fraction of the peak day meets the goal on 300 million rows, and how much of the miss does a probe without work have?
2. Does the full rate hold for five minutes, with the burst and the sweep?
3. Do corrections resume within 3 s of a zone's loss, now that clients share their timeouts?

It needs the most machines that the target allows, because packets per machine were the limit: 3 log replicas, 12 workers, 18 gateways and 15 generators.

## Second run: results

The build was 2bdebfb2, with 300 million shipments, which loaded in 384 s. **The machines had far more steal than in the first run**: 1.2 cores at the median and up to 5.6, on all roles. So its latencies say nothing about the changes.
Three gateways ran with 5 event loops instead of 3; they were among those with the most steal, so that comparison failed too.

| Step | Correction | Read | After a restart of the workers with 6 loops, and 16,000 read sessions: correction | Read |
|---|---|---|---|---|
| `SELECT 1` at 0.25; at 1 | | 4.4 / 76; 7.4 / 1,196 | | 7.0 / 111 at 1 |
| 0.05; 0.1 | 18 / 146; 20 / 106 | 12 / 138; 15 / 97 | | |
| 0.25 | 30 / 279 | 23 / 963 | | |
| 0.5 | 36 / 237; 33 / 241 | 30 / 4,489; 28 / 6,455 | 72 / 365 | 48 / 324 |
| 0.75 | 38 / 239 | behind | 83 / 3,129 | 55 / 4,293 |
| 1 | 47 / 309 | behind | 868 / 4,686 | 815 / 5,800 |

Both series were stopped before their final verification. The second had another leader, with 2 to 2.5 cores of steal and log commits of 8 to 10 ms instead of 3 to 5; it did not hand over.

The run between them had the full rates, 16,000 read sessions, the burst, a sweep, and then a power loss of the leader's zone for 22 s. **It verified**, but was overloaded throughout, with 20 million requests unsent: it completed 45,000 corrections/s, 225,000 reads/s and 320,000 events/s, and in the burst 39,000, 181,000 and 544,000.
The sweep took 0.74 s. After the power loss there was a leader within 0.9 s, and the corrections of each second were 7,700, 34,000, 16,000, 39,000 and 43,000. The workers' disks were too small for the part of the machine that loses unsynced writes, so only the log replica lost those; the first run covered the workers.

What did not depend on steal:

- **Combined look-ups and spaced entries work.** At the full rate a worker had 5,000 to 8,000 packets/s instead of 35,000 to 50,000, the leader 25,000 instead of 58,000, and a follower 13,000 instead of 30,000. A gateway still has 50,000 to 60,000, nearly all from and to its clients.
- **A worker's three event loops became the limit.** They now run all look-ups, over about 960 layers, and were up to 84% busy while three cores idled. With six the busiest was at 49%, and the full rate nearly kept up. A node that is only a worker now has six.
- **The gateways' limit on bulk writes stayed at its minimum** of 4.2 MB/s, because point statements were always slow. That caps a burst.
- **Generators** used about 21 cores near the full rate, against 27 to 39 with a thread per session.
- The ordering thread was 53 to 60% busy.

## Third run: questions

1. Where does the time go at full size: per role, per stage of a request, and per phase? [The table](where-the-time-goes.md) needs the machines' own networks and disks.
2. Does the full rate hold for five minutes with six loops per worker, and the burst with the new limit on bulk writes?
3. Do corrections resume within 3 s of a zone's loss, and do the sessions return?

The layout is that of the second run. Twelve gateways and 14 generators are added only near the end of the load.

The results are in [the first table](where-the-time-goes.md#first-table). The full rate did not hold, because of the workers' apply threads. The zone was lost while two of the three log replicas were starved and the cluster was 2 to 20 s behind,
so that shows only that the sessions return: 30 s after their start the restarted gateways had 770 to 900 each, and the others about 920.

## Fourth run: questions

1. With reads off the apply thread, do the full rate and the burst hold, and what is the next limit?
2. Do corrections resume within 3 s when a cluster that keeps up loses a zone?

Both need the same layout. The log replicas get the machines with the least steal in a probe of 20 s.

The build was 82bcb5a9, with 0.5 cores of steal at the median and up to 3.5. The run verified. The load took 333 s with 108 sessions. **The full rate kept up**, at 31 / 82 ms for corrections and 24 / 74 for reads, where `SELECT 1` took 3.2 / 35.
The leader's zone was lost 83 s into the held load. There was a leader after 0.8 s, corrections were at their full rate in the third second, and their backlog and that of ingest were gone after 16 s at the median generator.
Reads were not: 12 gateways, at 73,000 packets/s each, served 250,000 a second. The new leader then had 2.6 cores of steal while it sent the log to the returning replica, and corrections fell 1.6 s behind again.
The burst followed at once, and averaged 850,000 events/s beside corrections at 62 / 175 ms (medians of the seconds). The ordering thread was 75% busy.

## Scaling again: question

Gateways now avoid lagging replicas with 24 workers but not with 6, and more sessions were never tried. Does either bring the scaling to 85%? The layout is that of the first measurement.

**It could not be answered.** The log replicas had 2 to 5.5 cores of steal, and three trials of the same UPDATEs on 6 workers gave 47,000, 61,000 and 68,000 a second. Reads gave 82,000 and 105,000 there. 24 workers had 135,000 and 283,000.
Twice the sessions gave 91,000 UPDATEs/s on 6 workers, and 195,000 UPDATEs/s and 355,000 reads/s on 24. All completed runs verified.
Thinking about it showed a flaw, though: `LagDetector` compared frontiers, and an idle log advances in steps of 50 ms, so a load of only reads always sent probes. It now measures for how long a later frontier has been known.

## Fifth run: question

What are the figures of the release, with the full rate held for five minutes? The layout is that of the fourth run.

The results are in [the second table](where-the-time-goes.md#second-table) and [the manual](../docs/performance-full-scale.md). The zone was lost while reads were still 27 s behind from the burst; corrections were current.
Their p99 was 2.8 s in the worst second. A few took 5.9 s, probably a connect timeout after the socket's. When the returning workers replayed the log, ingest fell 1 s behind again. No partition moved.
A second run on that cluster held 0.75 for five minutes, at 29 / 88 ms for corrections and 22 / 385 for reads, and verified. Its sweep took 0.38 s, with corrections at 40 / 177.

## Repeating a run

1. Layout: 3 log replicas, 12 workers, 18 gateways and 15 generators, a third of each role in each zone. Generators need 6 cores and 12 GB, and only one is needed during the load, which takes 6 minutes with 108 sessions.
2. Measure each machine's steal under eight threads that sleep 0.3 ms and compute in turn; a busy loop does not reveal it. Give the log replicas the best machines, and then the workers.
3. Run `--steps 0.25,0.5,0.5,probe:1,0.02,0.1,0.25,0.5,0.75,1 --step-duration 10 --read-sessions 12000 --burst-rate 1000000`. The first three steps warm up. Reading the initial state takes up to 105 s, and the verification 3 minutes.
4. Lose the zone before the burst, whose backlog of reads lasts for minutes. Cut it off before it loses power, since a machine that restarts at once resets its connections. Its nodes take up to 30 s to start, so restart them within 25 s, or partitions begin to move.
5. Attach a profiler only outside the measured steps.

Not measured: more than 12 dedicated workers, a zone that stays down until its partitions are copied, gateways on the clients' hosts, and larger ingest batches. Each client has its own connection, so nothing can combine a gateway's remaining packets.

## Sixth run: questions

These concern the work before release 0.6.0. One machine has neither the cores for 400,000 events/s beside 610 million rows, nor a disk and a page cache for each worker.

1. Which thread of a worker waits, and for what, when it falls 0.5 s behind the log?
2. What does each of an operator's actions cost the corrections, the expiry and the hold writers at the brief's load, against the undisturbed minute of the same run?
3. Are 400,000 upserted rows/s with random keys sustained, and what limits them?

The smallest cluster that holds those rows and that load has 3 log replicas, 12 workers that are also gateways, and 3 generators.

## Seventh run: questions

1. With the changes that followed the sixth run, does the peak day meet its goals for five minutes, and does a worker still fall 0.5 s behind? That needs the layout of the fifth run.
2. Are the view build, the upserts, the grouped maximum and the validation now within their goals? The 18 machines of the sixth run answer that, so the other 30 are held only for the peak day.

The results of both runs are in [the operator's day](operators-day.md) and [the third table](where-the-time-goes.md#third-table). A node cannot give up a role, so load a cluster with dedicated workers first, and add the role of a gateway to them afterwards.
The other order cost a second load. The peak day's machines then had so much steal that it was stopped, and repeated on a new cluster.
