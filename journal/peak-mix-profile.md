# Where the CPU time of the peak mix goes

## Problem

The goal is twice the capacity of 0.4.0 on nine nodes and 32 vCPUs. Cheaper reads, folds and sweeps had not lowered the total CPU time of `freight`, and nobody had profiled all processes together.

## Profile

29c0bd26 at 5,000 corrections/s, 30,000 reads/s and 40,000 events/s, with the tables of scale 0.1 and a generator with a thread for each session. async-profiler sampled for 7 s after 55 s of load, on a shared machine.
Without the profiler the same load took 16 to 18 cores.

| Processes | Cores | Of those |
|---|---|---|
| Six gateways and workers | 15.3 | Event loops 10.7; apply 1.5; merges and checkpoints 1.1; feed 0.6; JIT 0.4; timers and watchdog 0.4; GC 0.25 |
| Generator | 3.7 | Kernel 2.3 |
| Leader; two followers | 1.9; 1.2 | Kernel 60%, for 50,000 wake-ups/s |

| Event loops | Cores |
|---|---|
| Sending to clients; to peers; receiving and polling | 1.26; 0.71; 0.50 |
| Netty, transport and scheduler; freezing and thawing virtual threads | 1.42; 0.56 |
| Protocol messages and results; codecs | 0.94; 0.72 |
| Workers' reads: set-up; scans for indexes and views; look-ups by key | 0.84; 0.72; 0.29 |
| Gateways' reads: calls; timestamps; dataflows; the rest | 0.41; 0.25; 0.53; 0.48 |
| Writes, ingest included: request and signature; evaluation; the rest | 0.49; 0.47; 0.15 |

The loops allocate 34 KB per request. Apart from `send`, only the stubs of interface calls (0.75 cores) exceed 0.35. A dependent load from 128 MB or more takes 180 to 250 ns on this machine, and each of 4,500 sessions
is used only a few times per second, so that one look-up of a prepared statement takes 1.4 µs.

**Floor (estimated).** A request needs four socket calls of about 8 µs, 20 µs for its share of timestamps and remote look-ups, and 10 µs (read) to 40 µs (write) of work with warm caches. At 10,000 corrections/s that is 5 cores, and
9.5 with apply, merges and the log. The loops take 200 to 240 µs per request instead of 65.

## JVM options

The six symmetric nodes of one cluster got different options, so all saw the same load and noise. Figures are the cores of one node's loops, in two windows of 8 s.

| Option | Loops | Default, same run |
|---|---|---|
| The JVM's default inlining limits | 1.39, 1.27 | 1.41, 1.28 |
| Earlier C2 compilation, and `TypeProfileWidth=4` | 1.43, 1.31 | the same |
| G1; parallel collector | 1.15, 1.13; 1.07, 1.08, but 0.1 to 0.2 more for collection, and pauses of 2 to 12 ms | the same |
| Two loops instead of three | 1.24, 1.13 | the same |
| A longer allocation prefetch; with `prefetchw` | 1.57, 1.09; 1.53, 1.17 | 1.54, 1.17 |
| No unrolling, unswitching or strip mining | 1.57, 1.20 | the same |
| Three times the heap, touched at the start | 1.55, 1.16 | the same |
| Netty's pooled allocator without bounds checks, and no compact headers | 1.50, 1.12 | the same |

None was adopted.

## Scheduling

An otherwise idle machine at 7,500 corrections/s, with the same generator. Switches alternated in one cluster for each number of loops. Cells are a correction's p50 / p99 in ms, each the median of four seconds.
Steal was 0.2 to 0.7 vCPUs with three loops, and at most 0.2 otherwise.

| Variant | Three loops per node | Two | Five |
|---|---|---|---|
| Unchanged | 17/71, 10/46, 10/48 | 11/44, 10/38, 9/33 | 10/48, 9/44, 9/42 |
| **At most one poll per millisecond** | 11/48, 10/40, 9/37 | | 9/29, 8/25, 8/25 |
| Each node's loops pinned to three vCPUs | 15/61, 10/42, 14/56 | 11/63, 9/42, 9/45 | |
| That, and all other threads on the rest | 17/76, 6/21, 11/61 | | |
| Each process pinned | 29/145, 16/81, 18/81 | | |
| Loops with time slices of 3 ms | 12/55, 12/53, 11/49 | 11/36, 11/38, 9/33 | |
| The watchdog checks every 10 ms | 14/70, 17/81, 12/61 | | |
| Each gateway reads from one replica of a group | 11/55, 12/51, 10/47 | | |
| No ingest and no pipelines (own cluster) | 5/21, 5/21, 5/19 | | |

At 10,000/s, the interval gave 13/37 and 11/34 against 16/76 and 13/42. It changed the CPU time by less than 5%.

- **Six to eight vCPUs were idle in all of these**, while the loops waited for a processor for half as long as they ran. That wait vanished only when no other thread could use their vCPUs, so the kernel apparently runs woken threads on the waker's processor.
- `PacingPolicy` applies the interval only on a loop with 100 sessions that is busy for about half of the time, so that neither a light load nor a small closed loop pays for it.
- **Wrong guesses.** Larger batches do not make a request much cheaper: on a saturated machine, with turns of several milliseconds, it still cost 170 to 200 µs. Ingest does not occupy the loops with long slices: those over 1 ms
  are under 1% of the sessions' time. The loops of a node are within 8% of each other.

## Code

| Change | Effect by itself |
|---|---|
| Sessions and loops call a method for each batch of messages or turns. Their endless loops were still interpreted, or compiled with profiling, after a minute, which forces the JVM's slow path for virtual threads | For sessions, freezing and thawing fell from 8.1, 7.9 and 7.1% of the loops to 4.4, 4.7 and 4.8%, on alternate nodes of one cluster |
| Nested codecs are subclasses and not lambdas behind two interfaces; signatures need no streams; ASCII names need no decoder | Not measured apart from other changes |
| A loop keeps its threads' timeouts itself | Netty's scheduler took about 1.5% of the loops; not measured afterwards |

## Pacing under the event-loop generator

a1feb082 at 10,000 corrections/s on an idle machine without steal, with the tables of scale 0.25. Cells are a correction's p50 / p99 in ms in three windows of 2 s, and the cores of the six gateways and workers.
The latency of every variant fell from the first window to the last.

| Variant | Three loops per node | Five |
|---|---|---|
| No pause | 8/31, 12/48, 6/18; 16.5 | 9/26, 11/35, 6/16; 17.1 |
| **`PacingPolicy`** | 9/39, 8/23, 7/15; 15.0 | 9/26, 9/22, 7/19; 16.8 |
| Always 2 ms with three loops; always 1 ms with five | 11/25, 11/21, 9/16; 13.9 | 9/23, 8/23, 7/15; 16.2 |

The policy saves 9% of the CPU time here. Its gain in the p99 is within the noise. Five loops gain nothing certain and cost 12% more, so the number stayed. An interval of 2 ms saves another 7% and adds 2.4 ms to the median; **it is worth trying
for the busiest loops only.** The policy costs a closed loop just above its threshold: 220 sessions on two loops ran a median of 29,800 UPDATEs/s with it and 30,500 without, and 76,500 against 79,700 reads/s, in five noisy pairs.

## Capacity

f57e06cf and a1feb082 alternated under the generator of a1feb082, each on a fresh copy of its own data. The options were `--rate 7500 --warmup 32 --duration 8 --precision 15`, and `--rate 5000` for 0.4.0. Each trial is listed in order, as its rate, the
higher of the p99s of corrections and reads in ms, and the steal in vCPUs. All runs verified.

| Build | Trials | Capacity |
|---|---|---|
| 0.4.0 | 5,000: 28 (0.8); 2,500: 13 (0.3); 3,536: 12 (0.5); 4,204: 13 (0.1); 4,585: 15 (0.1) | 4,585 |
| New | 7,500: 26 (1.8); 3,750: 14 (1.0); 5,303: 11 (0.4); 6,307: 10 (0.0); 6,878: 11 (0.0) | 6,878 |
| 0.4.0 | 5,000: 19 (0.8); 10,000: 264 (1.1); 7,071: 39 (1.6); 5,946: 26 (0.1); 5,453: 19 (0.1) | 5,453 |
| New | 7,500: 17 (1.0); 15,000: 125 (0.9); 10,607: 22 (0.6); 8,919: 15 (0.2); 9,726: 14 (0.1) | 9,726 |
| 0.4.0 | 5,000: 19 (0.5); 10,000: 255 (0.5); 7,071: 27 (1.0); 5,946: 20.1 (0.0); 5,453: 20.0 (1.5) | 5,453 |
| New | 7,500: 26 (0.4); 3,750: 10 (0.3); 5,303: 11 (0.5); 6,307: 12 (0.6); 6,878: 11 (0.1) | 6,878 |

**The goal of twice the capacity is missed:** the ratios are 1.5, 1.8 and 1.3. The warm-up of 32 s was too short, probably for the JIT: three of six first trials failed, and the search never returns to a rate above a failed one.
The next measurement needs about 90 s of warm-up. At 10,000/s the nodes take 18 cores and the generator 4.7, against the floor of 9.5 without it. The default scale of 1 was not measured.

## Other workloads against 0.4.0

Both builds ran at the same time on the same four busy cores, with one node each, so the figures compare CPU time and not latency. The new build was 0b64aacf.

| Per second | 0.4.0 | New |
|---|---|---|
| sysbench `oltp_read_only`, three runs of 3 s | 550, 738, 816 | 716, 759, 872 |
| `oltp_write_only` | 1,890, 1,827, 1,865 | 2,085, 1,961, 2,177 |
| `oltp_read_write` | 339, 435, 472 | 289, 403, 627 |
| `dispatch`, 64 sessions, `claim_task` after 5, 20 and 35 s of warm-up | 1,027, 2,649, 2,986 | **494, 1,939, 2,767** |
| `update_from_join` after 5 and 20 s | 4,399, 3,471 | **2,277**, 3,524 |
| `read_sum_view` | 10,538, 13,936 | **6,421**, 17,205 |
| `guard_join_large` | 3,662, 4,376 | **3,102, 3,937** |
| `settle_balance` | 5,259, 5,605 | **4,365**, 5,432 |
| The mix of all shapes, and of these five | 3,205, 4,127 | 3,312, **3,712** |

The other shapes ran once, at 0.88 to 1.34 times the rate of 0.4.0. sysbench is level. **`dispatch` is not shown to be:** it warms up more slowly, and `guard_join_large` was 10 to 15% slower in both runs, which was not traced.
The profiles of `claim_task` have the same shape, except that the new build still compiled 2.6 times as much after 40 s, and spends 2% on choosing a plan.
