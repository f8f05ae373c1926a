# Statement statistics

| Question | Options | Choice |
|---|---|---|
| Where totals live | In the log; or in each gateway's memory, gathered by the reader | In memory. A statement pays one map look-up and no message |
| The key | A hash of the plan; or the text after the plan cache's replacement of literals | The text, which exists already. Session commands use their tag, because request ids would fill the map |
| The work of a round with several writes | Divide it; or charge the first | The first. The evaluation keeps one set of counters for a round |

## Operators, sizes and use

| Question | Options | Choice |
|---|---|---|
| Counting in EXPLAIN ANALYZE | A test of the environment in every operator; or a plan of its own with counting nodes | Its own plan, compiled for each run. Other statements run the same nodes as before. It still runs on the workers and folds, so the rows that those evaluate are reported as one number |
| Sizes | In heartbeats; or asked of all workers by the reader | Asked. Heartbeats would grow with the catalog. The largest replica of each partition counts |
| Use | On the gateway, by plan; or on the replica, by the keyspace that it chose | On the replica, which alone knows the index. A read of all partitions counts as one scan, in partition 0 |
| `n_live_tup`, `n_tup_ins` and the like | Estimate them; or omit the columns | Omitted. Layers count replaced and deleted entries too, and staged commits are applied as sorted runs without a count by kind |
