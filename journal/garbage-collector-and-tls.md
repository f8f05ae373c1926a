# The garbage collector, and the cost of TLS

A correction passes through three or four JVMs and should take under 10 ms at p99, so a pause in any of them counts.

Three nodes with 9,000 MiB in all ran `freight` at 300 corrections/s (`init --scale 0.005`, `run --scale 0.05`) for 15 s
after 30 s of warm-up, with each variant in turn, three times. Other work kept the 32-core machine at a load average of
58 to 105. That lengthens every stop-the-world pause, and so is harder on G1 than a quiet machine would be.

| Variant | Median pause, ms | Longest pause, ms | Correction p99, ms | Cores, all nodes |
|---|---|---|---|---|
| ZGC | 0.07, 0.09, 0.08 | 2.4, 1.9, 3.1 | 16, 14, 18 | 2.4, 3.0, 2.7 |
| G1 with `MaxGCPauseMillis=10` | 24, 23, 23 | 74, 105, 82 | 59, 71, 46 | 2.6, 2.5, 2.8 |
| ZGC with TLS on all ports | 0.08, 0.07, 0.08 | 1.4, 1.2, 1.4 | 13, 20, 23 | 3.6, 2.9, 3.7 |

ZGC is the default. It was expected to cost noticeably more CPU than G1, but at this load the difference is within the
noise. Peak throughput was not compared, and there ZGC's barriers and uncompressed references may still cost something.
Generational Shenandoah was not measured.

TLS, with the JDK's provider, took about a quarter more CPU on average, though the ranges overlap. Its effect on p99 is
within the noise. At this low rate almost every message is its own TLS record. At 6,000 corrections/s, where
messages share records, the cost is about an eighth.

## TLS at 6,000 corrections/s

TLS on all connections costs `freight` about an eighth more CPU. These are three alternating runs at scale 1 on nine nodes of an otherwise
idle 32-vCPU machine, with and without `cluster start --secure`. They predate release 0.3.0. Each ran
`tidemark workload run freight --warmup 30 --duration 15` after a restart of the cluster. All runs verified.

| | Without TLS | With TLS |
|---|---|---|
| Busy vCPUs, with the generator | 16.8, 17.5, 18.0 | 17.9, 20.2, 20.5 |
| Correction p50, ms | 3.2, 3.3, 3.5 | 3.2, 4.3, 4.4 |
| Correction p99, ms | 9.4, 11.9, 12.4 | 9.5, 17.4, 13.8 |
| Correction p99 during the sweep, ms | 29, 24, 27 | 51, 27, 31 |
| Hold writers' p99 during the sweep, ms | 237, 52, 115 | 1,851, 173, 195 |
| Sweep, s | 4.1, 3.2, 4.1 | 4.1, 4.2, 4.2 |
