# What the fixes of 0.4.0 cost

[The figures of 0.4.0](figures-of-0.3.0-and-0.4.0.md#release-040) have the last comparison with release 0.3.0 (604dc41c). Its first table is of commit e5cac776, and `freight` of 2454ea34; the commits between them change the upgrade and an error path.
Each bug's file has the cost of its own fix, and [the changelog](../CHANGELOG.md#upgrading) lists those that users may notice.

## Earlier comparisons

Both commits ran alternately, three times each, on an otherwise idle machine with 32 vCPUs. Each run started a new cluster of three nodes, and all runs verified.
The figures are thousands per second, in the order of the runs. The ranges overlap in each row.

| Benchmark, 256 sessions | 0.3.0 | a54445ea | 0.3.0 | eb34ab80 |
|---|---|---|---|---|
| UPDATE, uniform keys | 42, 67, 72 | 64, 67, 69 | 41, 58, 56 | 49, 50, 51 |
| UPDATE, Zipf | 70, 76, 80 | 75, 78, 81 | | |
| Point reads | 132, 138, 146 | 143, 146, 145 | 129, 155, 152 | 140, 138, 143 |
| Atomic batches of 35 UPDATEs | 19, 19, 21 | 20, 21, 19 | 17, 21, 20 | 20, 19, 20 |
| Ingest, rows | | | 1,303, 1,371, 1,329 | 1,260, 1,270, 1,376 |

The first pair ran `workload run micro --rows 1000000 --warmup 6 --duration 5`, and the second `--rows 300000 --warmup 4 --duration 4`.

We ran `dispatch` for the first time on eb34ab80. It showed that `settle_with_max` still collapsed, although the tester's script for [K59](bug-k59-write-reads-max-view.md#many-groups) passed.
The second fix of K59 is the likely cause of the lower rate of `claim_task`: in that comparison, before the fix, it had 7.4, 7.9 and 9.7 against 6.6, 8.4 and 10.3.

## Not measured

The round trip of a Parse with an untyped parameter; the rebuild at the upgrade at scale; and uncompressed traffic between separate machines.
