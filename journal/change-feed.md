# The change feed

**Problem.** No standard tool could read changes, and SUBSCRIBE could not resume after 60 s. Debezium stores the position of its last event and skips up to it, so each
change needs its own position. A commit timestamp would lose the rest of a sweep.

The alternatives below were compared by reasoning, and against Debezium 3.7.1's source. Only the chosen ones were built.

## Where the changes come from

| Option | Verdict |
|---|---|
| The log | It lacks the rows of range deletions and referenced chunks, and one slot would keep every table's entries |
| A change table that workers write | A second copy of each change, and a sweep would again write 5 million entries |
| The workers' history, held back alone | It needs the rows before each range deletion anyway, and a subscription to a join needs the rows at every timestamp |
| **A `since` for each table** | One rule. Rows, indexes and history stay readable, and every reader works unchanged. The price is that a stalled slot also keeps old row versions |

The sequencer derives the holds from the slots and the catalog, and logs them in the entry that changes either. Adding them to the controller's record, which comes once a
second, would have left a gap: workers keep only 64 dropped tables, so a burst of drops could release one that a slot had just begun to hold.

## Positions

| Option | Verdict |
|---|---|
| Timestamp and index in 63 bits | A timestamp takes 51 bits, which leaves 4,096 changes for a transaction |
| The sequencer skips timestamps after a large transaction | Stateless, but it changes the commit path, and pipelines rely on consecutive timestamps |
| A counter for each slot | `pg_current_wal_lsn()` would mean nothing, and Debezium starts from it when its slot exists already |
| **The greater of the previous position plus 1, and the timestamp times 2,048** | Needs one stored boundary for each slot. A sweep of 5 million rows runs 2.4 ms ahead of its timestamp |

Positions depend on the set of counted tables, so a slot keeps the publications of its first stream. With another set, a position confirmed after a large transaction could
have skipped a small one. BEGIN names the commit's position, which is why workers count a large transaction first.

The first version ordered a transaction by partition and stored key. The tester found, by reading, that a table whose primary key was added later is stored by a hidden id,
so an insertion could precede the deletion of the same visible key. Deletions now come first, and workers split an update of such a key. The tester's comparison with
PostgreSQL then found that a transaction which also unpublished or dropped its table lost its writes, and that a publication without `truncate` sent its deletions. The first is fixed,
and the second refused.

## Rows that a transaction inserts and deletes

The log has net changes, so the first version never sent such a row. That lost every event of Debezium's usual outbox. The options were compared by reasoning.

| Option | Verdict |
|---|---|
| Refuse the transaction | No loss, but an outbox cannot work |
| Log every statement's changes of published tables | Exactly PostgreSQL, but Debezium publishes all tables, so each batch with a repeated key would pay. The feed would also have to drop the matching net changes, within a stream of constant memory |
| Extra entries in the table's own history | Holds come for free, but five readers of the history must skip them, and a staged commit would need a memtable entry at the timestamp of its layer |
| **Only the lifetimes of those rows, in a hidden table without rows** | They sum to nothing, so the net changes stay as they are and the feed only adds messages. Holds, checkpoints, moves and the archive treat the table like any other |

They are sent after the net deletions and updates, when their keys are free. If a row has the same key before and after the transaction, it is deleted first and inserted again last,
so each message applies to a consumer's copy. All entries of a transaction are in one partition, which keeps their order without a merge.

A fold can change which rows a DELETE removes, so the sequencer derives the entries of a small transaction, from the repeated keys that it already decodes. A transaction of one statement, or without a publication, runs
no new code. A stage only sums updates, so the gateway derives its entries before each attempt, and retracts the previous ones. A statement that keeps no updates in memory keeps those of the keys that earlier ones wrote.

**Not sent:** the intermediate versions of a row that survives, and a row that one statement inserts in WITH and removes by its own cascade.

## Rewrites

A rewrite copies the rows into a table with a new id, which the feed would send as insertions. Sending deletions and insertions instead would publish an outbox's old events again, and PostgreSQL sends nothing.
The catalog now records each replacement's first id, and the feed skips the net changes of a published table's replacement at the timestamp of its creation. The writes that follow in that transaction are
part of those net changes, so the gateway stages them as entries of the hidden table too. A write to a version of the table that is never committed has no Relation message, and is refused.

Debezium, restarted after a rewrite from `text` to `int`, delivered an earlier `'03'` as 3. It does the same with PostgreSQL 18.

## The limit

Invalidating the slots behind the forced `since` of a full disk would have hit the wrong ones: an idle Debezium never confirms its last transaction, and so is old while
holding a few bytes. Workers therefore report bytes for each slot, and only those beyond the ordinary retention. Equal shares keep the sum within the room for history.

## Rate

`bin/feed-rate` with 5 million rows, nine nodes on 32 vCPUs. Other builds and tests kept the machine at a load average of 50 to 130, so these are lower bounds, and the
ratio is unreliable. Steal was 0.01 cores. PostgreSQL 18 ran afterwards on the same machine.

| Backlog, changes/s | Tidemark | PostgreSQL |
|---|---|---|
| Inserts in batches of 200 | 981,000; 1,223,000; 1,092,000 | 123,000; 127,000; 125,000 |
| Updates of one row | 321,000; 467,000; 463,000 | 39,000; 36,000; 41,000 |
| One sweep | 1,219,000; the other two runs hit the script's timeout | Not reached within the timeout |

One node with a heap of 1 GiB, on four cores that it shared with the consumer, delivered 5 million inserts and then their range deletions, the largest of 3 million rows, in 14 and 15 s.
Of its CPU time of 1.6 µs for each change, 0.5 was the session's thread, mostly decoding rows and formatting text, and 0.3 the worker's scans. One stream is therefore bound near 2 million changes/s.

## Lag and the cost for corrections

`freight` at the rates of scale 1, on tables of scale 0.05, without a sweep. A pgJDBC consumer of all tables received 110,000 changes/s. The same busy machine, alternating, after one cold run that is omitted (p99 2,425 ms):

| | Without a consumer | With one |
|---|---|---|
| Correction p99, ms | 36; 41; 49 | 25; 86; 206 |
| Greatest lag of a commit, ms | | 110; 172; 453 |

These do not show whether the p99 rises by at most a tenth. They made me check the event loops: a stream left its loop once for each window, but returned to it after eight waits for pages, and then
encoded there. It now leaves before each transaction, and counts run in the pool that yields to small reads. Neither change was measured by itself. In a burst of 200,000 events/s with as many expiring, beside
the reload of the holds, the consumer was up to 3.8 s behind.

## On a quiet machine

Nine nodes on 32 vCPUs with the tables and rates of scale 1, at commit 467f08b1. `workload run feed` followed all tables. The runs alternated, with 15 s of steady load each; steal was at most 0.3 cores.

| | Without a consumer | With one, at 110,000 changes/s |
|---|---|---|
| Correction p99, ms | 6.18; 6.50; 5.89 | 5.95; 6.46; 6.02 |
| Greatest lag of a commit, ms | | 70; 68; 62 |

In one run with a burst of 200,000 events/s, the consumer received 464,000 changes/s and was at most 97 ms behind. So the burst had not caused the earlier 3.8 s.
A large transaction does: the sweep of 5 million rows ended 4.4 s after its commit, and delayed the commits behind it as long.
`bin/feed-rate` with 2 million rows gave 1,276,000, 969,000 and 987,000 changes/s for inserts, 359,000, 356,000 and 368,000 for updates of one row, which take three messages each, and 1,302,000, 1,290,000 and 1,318,000 for a sweep.

**What stands in the way.** The protocol has one message for each row, in one ordered stream, so a lag of 1 s behind that sweep needs over 5 million messages/s. The session's thread alone is bound near 2 million,
and both clients stayed near 1.2 million. Sending a range deletion as one message would need a consumer that no standard tool has.

## Checks outside CI

- `FeedConsistencyTest` with the seeds 2 to 4, the first with an absence of 10 minutes, on an earlier commit.
- Kafka 4.3.2 with a standalone Connect worker and the example's properties: the snapshot, an update, a deletion and an insertion arrived in the topic.

PostgreSQL's own `CREATE SUBSCRIPTION` was left unsupported. Its initial copy compares the positions of two slots, which can differ just after a large transaction.

## Rules and constants at b39bb77a

Slots are part of the log's state. With each change of them the sequencer logs a `since` for each held table, which workers apply. A gateway merges the
partitions' histories by timestamp, and counts positions from the slot's last confirmed boundary. It buffers a transaction of up to 16 MiB. Workers count a larger one
first, and it then streams in constant memory. `bin/feed-rate` measures the rate; [the journal](change-feed.md#rate) has the figures.
