# What the fixes of 0.4.0 cost

Release 0.3.0 (604dc41c) and a54445ea ran alternately, three times each, on an otherwise idle machine with 32 vCPUs. Each run started a new cluster of three nodes,
and all runs verified. The figures are requests per second, in the order of the runs.

```sh
bin/tidemark workload run micro --url "$URL" --rows 1000000 --benchmarks update_uniform,update_zipf,point_read,atomic_batch --sessions 256 --warmup 6 --duration 5
```

| Benchmark | 0.3.0 | a54445ea |
|---|---|---|
| UPDATE, uniform keys | 42,141; 66,999; 72,083 | 63,559; 66,718; 69,162 |
| UPDATE, Zipf | 69,513; 75,626; 80,028 | 74,615; 77,533; 80,715 |
| Point reads | 131,651; 138,259; 146,265 | 142,609; 146,050; 145,042 |
| Atomic batches of 35 UPDATEs | 19,026; 18,835; 20,720 | 20,011; 20,741; 19,270 |

Each median lies within the range of 0.3.0. The first run of 0.3.0 waited most for the host's processors.

Not measured: the round trip of a Parse with an untyped parameter, which came after a54445ea; reads of views; upserts; and the rebuild at the upgrade.
