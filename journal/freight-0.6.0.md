# `freight` on 0.6.0 and 0.5.0

## Method

Release 0.5.0 (de00c287) and 76240824 alternated, three times each, starting with 0.5.0. The release of 0.6.0 has later commits, some of them to the commit path, which these runs do not cover.
The machine had 32 vCPUs (AMD EPYC) and 128 GiB on a shared host, and ran nothing else. Each build used its own generator, in which `freight` and `dispatch` are the same.
Each run had a new cluster, new data and its own seed: 601, 603 and 605 for 0.5.0, and 602, 604 and 606 for 76240824. No run was discarded.

```sh
URL=$(bin/tidemark cluster start --nodes 9 --zones 3 --data-dir "$(mktemp -d)/cluster")
bin/tidemark workload init freight --url "$URL" --scale 1 --seed "$SEED"
bin/tidemark workload run freight --url "$URL" --scale 1 --seed "$SEED" --warmup 30 --duration 20
bin/tidemark workload run dispatch --url "$URL" --seed "$SEED" --parcels 500000 --sessions 512 --warmup 3 --duration 3 \
  --shapes GUARD_JOIN_LARGE,CLAIM_TASK,READ_JOIN_VIEW
```

All runs verified, and `freight` had no retry, refusal or unknown outcome. Each cell lists the three runs in order. **The third run of 76240824 had much steal.**

| Mean steal, vCPUs | 0.5.0 | 76240824 |
|---|---|---|
| Load | 0.35, 0.01, 0.01 | 0.03, 0.02, 2.06 |
| `freight` | 0.29, 0.01, 0.01 | 0.01, 0.02, 3.61 |
| `dispatch` | 0.07, 0.01, 0.02 | 0.02, 0.01, 0.87 |

## Load

| | 0.5.0 | 76240824 |
|---|---|---|
| 70 million rows with indexes and views, s | 95.9, 94.7, 88.3 | 78.5, 78.1, 89.0 |
| COPY of shipments, thousands of rows/s | 732, 699, 751 | 832, 868, 750 |
| Of events | 796, 827, 867 | 897, 1,104, 789 |
| Of holds | 719, 795, 1,074 | 1,704, 756, 1,361 |

## Latency

| ms | 0.5.0, p50 | 76240824, p50 | 0.5.0, p99 | 76240824, p99 | Goal for the p99 |
|---|---|---|---|---|---|
| Steady: correction | 3.3, 2.8, 2.9 | 2.9, 2.9, 5.7 | 7.4, 6.3, 6.7 | 6.3, 6.2, 21 | 5: **missed** |
| Read by key | 0.9, 0.8, 0.8 | 0.8, 0.8, 1.9 | 3.8, 3.02, 3.1 | 3.1, 3.1, 13 | 3: **missed** |
| Read of a view | 1.5, 1.3, 1.3 | 1.2, 1.3, 2.8 | 4.9, 4.0, 4.0 | 3.8, 3.9, 14 | |
| In the sweep: correction | 6.7, 3.8, 4.4 | 3.7, 4.3, 4.8 | 23, 23, 19 | 25, 17, 22 | 10: **missed** |
| Read by key | 2.8, 1.2, 1.3 | 1.2, 1.7, 1.9 | 10, 10, 8.8 | 15, 12, 11 | |
| Read of a view | 4.3, 2.0, 2.3 | 2.0, 2.5, 3.1 | 11, 7.5, 7.7 | 20, 17, 13 | |
| Hold update | 6.1, 3.4, 4.1 | 3.4, 3.9, 4.4 | 57, 66, 55 | 42, 46, 43 | 20: **missed** |
| In the 5 s after it: correction | 5.3, 3.2, 3.3 | 3.3, 3.3, 18 | 20, 18, 13 | 11, 13, 68 | 10: **missed** |
| Read by key | 2.1, 0.9, 1.0 | 1.0, 1.0, 8.1 | 11, 5.7, 7.4 | 6.1, 7.3, 49 | |
| Read of a view | 3.3, 1.6, 1.7 | 1.6, 1.6, 11 | 16, 8.5, 9.8 | 8.7, 8.8, 57 | |
| Hold update | 4.9, 2.9, 3.0 | 3.0, 3.0, 819 | 69, 37, 30 | 17, 28, 2,474 | 20: **missed twice** |

| | 0.5.0 | 76240824 |
|---|---|---|
| Sweep of 5 million rows, s (goal: 1.5) | 0.47, 0.37, 0.34 | 0.31, 0.32, 0.45 |
| The p99 of the generator's wake-up delay, ms | 2.3, 0.9, 0.9 | 0.9, 0.9, 10.7 |

## Dispatch

| | 0.5.0, thousands/s | 76240824, thousands/s | 0.5.0, p99 in ms | 76240824, p99 in ms |
|---|---|---|---|---|
| `guard_join_large` | 9.2, 9.0, 9.3 | 9.2, 9.2, 7.1 | 116, 125, 122 | 119, 113, 152 |
| `claim_task` | 9.3, 9.8, 9.4 | 9.1, 9.9, 8.5 | 76, 74, 81 | 81, 77, 112 |
| `read_join_view` | 83, 101, 97 | 99, 103, 82 | 13, 9.2, 9.8 | 9.9, 9.3, 13 |
| Their mix | 13.3, 12.9, 11.9 | 10.6, 11.9, 12.9 | 218, 221, 285 | 295, 248, 231 |

## Conclusions

- **Without steal, the steady latencies are unchanged,** and so is a correction's p99 in the sweep.
- **Reads in the sweep have a higher p99 in all three runs:** by the medians, 1.2 times by key and 2.2 times for views. The cause was not traced. A sweep overlaps only about 400 reads of views, so four decide that figure.
- The hold writers' p99 in the sweep is a quarter lower. The load took 17% less time in the two runs without steal than the median of 0.5.0.
- The median rate of the `dispatch` mix is 8% lower. The ranges overlap, and 3 s are too short to decide it.
- **In the run with steal, the hold writers fell 2.5 s behind** after the sweep. Their median passed their interval of 10 ms, as [it did before](worker-priorities.md#problem) at such steal.
  No run of 0.5.0 had as much steal, so this run neither shows nor excludes a regression on a busy host.

## Reads of views in the sweep

A later pair of alternating runs, with 10 million shipments and [the same probe](worker-priorities-guarantee.patch), listed the slowest reads of views with their start in the sweep. The runs with steal are left out.

| | 0.5.0 | 0.6.0 |
|---|---|---|
| The sweep, s; reads of views in it | 1.2, 1.2; 1,334, 1,369 | 0.23, 0.21; 284, 249 |
| Their p99, ms | 12.8, 7.7 | 7.7, 7.1 |
| The slowest, ms | 36, 41 | 14, 13 |
| Its start before the end of the sweep, ms | 3, 6 | 0, 2 |

In both releases the slowest reads are those that meet the sweep's commit, and they are of all three views. In 0.6.0 no read during the count took over 7 ms. A shorter sweep has the same few slow reads among fewer others,
so they decide its p99. That is the likely cause of the difference above, which did not recur. We had suspected that the count's pages occupy the threads of short statements, and found no sign of it.
