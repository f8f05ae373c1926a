# Suspected bugs of storage

## A corrupt log entry below the snapshot

Reproduced and fixed: [K262](bug-k262-corrupt-entry-below-snapshot.md).

## A run file that is truncated on a running node

The tester of operations, a model, saw the whole node stop with 70, where a wrong checksum stops one partition. [K265](bug-k265-truncated-run-stops-node.md) has the fix. Runs are mapped, and compiled code
throws the `InternalError` of a missing page later than the access: in an experiment on JDK 25 it escaped a `catch` around the access. It can therefore interrupt
any code of that thread, including an update of state that other partitions share.

## An exception in an expression of a staged commit

Not reproduced since [K11](bug-k11-view-expression-stops-nodes.md). The fixer of recovery, a model, ran each statement below on three nodes and 60,000 rows, with rows that overflow the stack in a
pattern, nest JSON too deeply, divide by zero or exceed the size of a value. No node stopped, also after all were killed and restarted. Indexes have no expressions.

| Statement | Result |
|---|---|
| A staged INSERT, and an UPDATE or DELETE by reference, that adds, keeps or removes such rows below an aggregate, a join view and an indexed `result_table` | Commits. Reads of the views fail until the rows are gone, and are exact afterwards |
| Such an UPDATE that a savepoint undoes | The transaction commits, and the views are exact |
| A staged INSERT or UPDATE with a late row that fails a CHECK, also an ill-typed one of release 0.3.0 | Fails with the row's error, and writes nothing |
| A row-local sweep, a join sweep and ADD CHECK, while another session inserts and deletes such a row | Each commits completely, or fails with the row's error |

## The tester's other checks

| Suspicion | Result |
|---|---|
| Another cluster's `worker` directory | Refused with its `log-id`. Without it: [K263](bug-k263-foreign-worker-directory-without-log-id.md), with no wrong read |
| A node with a reused id commits SQL | Reproduced if it starts before the id is registered: [K253](bug-k253-duplicate-id-before-registration.md) |
| A replica reports `serving` at a stale checkpoint | Not reproduced with two replicas: an old directory with its peer down, the same with the log down, and a pause of 25 s |
| Damaged files, also at the source of a copy | Not reproduced in 47 cases under load. A damaged block index recovers on a running and on a stopped node, and a source is told of its corrupt block |
| A drain whose replacement dies | Not reproduced. The drained voter stays, also after a further kill and a full restart |
| `cluster stop` without a pid file, and `wait-for-node` for a killed node | Not reproduced in two runs each |

## Checks by the fixer of recovery, a model

| Suspicion | Result |
|---|---|
| K262 with a worker whose checkpoint is older than the corrupt entry | No wrong answer in one run. The worker does not serve while its peer is down, and has every row once the peer has returned |
| JRaft's `NullPointerException` on a repeated snapshot | Seen once, after a follower was paused for 100 s. It fails only the repeated call: the follower caught up and then formed a majority. Since [K65](bug-k65-workers-ahead-of-log.md), a paused follower is sent no snapshot, and the same run had no exception. JRaft still has the fault if a load outlasts the call's timeout of 10 s |
| A failed `fsync` at the start, decoy salts, compression before encryption, and the failure of `RejoinGateTest` | Fixed earlier, as K98, K100, K103 and K168 |

## Leads of the tester of operations, a model

| Suspicion | Result |
|---|---|
| After an upgrade from 0.1.0 that was killed under load, `cluster start` succeeded and one node refused connections | Seen once, and its logs were deleted. Not reproduced in three runs, one of them with a lagging node. The cause is unknown |
| A log replica that an override gave up returns with its disk, and stops | Reproduced in one of three runs. JRaft refuses to truncate the lost entries below the replica's snapshot, and the node stops. After one restart it served and later led the log. In all runs the rows were exactly the acknowledged ones that the override had kept |

We did not fix the second, because an override declares that replica lost for good. The manual now says to delete its data.
