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

**Still different:** the log has net changes, so a row that one transaction inserts and deletes is never sent. Debezium's outbox pattern does that. Sending it would need the
statements' changes in the log, or `pg_logical_emit_message`.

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

## Checks outside CI

- `FeedConsistencyTest` with the seeds 2 to 4, the first with an absence of 10 minutes, on an earlier commit.
- Kafka 4.3.2 with a standalone Connect worker and the example's properties: the snapshot, an update, a deletion and an insertion arrived in the topic.

PostgreSQL's own `CREATE SUBSCRIPTION` was left unsupported. Its initial copy compares the positions of two slots, which can differ just after a large transaction.

## Rules and constants at b39bb77a

Slots are part of the log's state. With each change of them the sequencer logs a `since` for each held table, which workers apply. A gateway merges the
partitions' histories by timestamp, and counts positions from the slot's last confirmed boundary. It buffers a transaction of up to 16 MiB. Workers count a larger one
first, and it then streams in constant memory. `bin/feed-rate` measures the rate; [the journal](change-feed.md#rate) has the figures.
