# Statement statistics

| Question | Options | Choice |
|---|---|---|
| Where totals live | In the log; or in each gateway's memory, gathered by the reader | In memory. A statement pays one map look-up and no message |
| The key | A hash of the plan; or the text after the plan cache's replacement of literals | The text, which exists already. Session commands use their tag, because request ids would fill the map |
| The work of a round with several writes | Divide it; or charge the first | The first. The evaluation keeps one set of counters for a round |

Not built: rows and time for each operator in EXPLAIN ANALYZE, and the sizes and use of tables and indexes.
