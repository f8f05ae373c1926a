# Claims and the waiters of reservations

## The problem

Two shapes collapsed as sessions were added. A claim by anti-join (`claim_sightings`) needs a key that it did not carry whenever a new
row arrives, so it takes reservations; the end of any reservation folded *all* deferred commits again, and an unrelated UPDATE waited seconds.
A claim by `ORDER BY ... LIMIT 1` (`claim_task`) carried 129 rows, which a few hundred sessions exhausted between its snapshot and its commit.

With N claims in flight, each needs the row about N positions past its first. So more slack makes every claim cost O(N) on the gateway, on
the network and in the fold, and the whole O(N²).

## Options for the queue

| Option | Estimate or result |
|---|---|
| Slack that grows with contention | About 1 µs per carried row and per earlier claim in the fold: 0.7 ms at 512 sessions, or 1,400 claims/s. Not built |
| Limit the concurrent claims of a plan on each gateway | About 6,000/s, with a saturated sequencer; it also slows shapes whose conflicts are on a few keys only. Not built |
| Combine the claims of one gateway into one request | Needs one request to serve several users, ids and cancellations. Not built |
| Let `SKIP LOCKED` return any open row | Not serializable |
| **One prefix in the sequencer, refilled by one claim under a reservation** | Chosen. Each change is applied once, and the slack fell from 128 to 16 rows |

The operators did not change. The fold replaces the request's two stale reads, the hint and the prefix that it spans, by current ones.
If the operator asks for anything else, the result is an ordinary mismatch, so only the cache's own invariant matters for correctness.

## Results

Three nodes on an otherwise idle 32-vCPU machine with a noisy host, 1 million parcels, 3 s per run after 2 s, cold JVMs; old and new alternately. Both changes are in "new":
`claim_task` uses the prefix and the queues, `claim_sightings` only the queues.

| Per second | Sessions | Old | New |
|---|---|---|---|
| `claim_task` | 64 | 491, 2,101, 1,761 | 2,333, 2,843, 1,876 |
| | 512 | 1,357, 1,688, 1,331 | 3,691, 3,371, 3,810 |
| `claim_sightings` | 64 | 5,204, 5,857, 5,027 | 6,979, 7,843, 5,095 |
| | 512 | 1,279, 1,016, 1,129 | 3,857, 4,618, 3,739 |
| p99 of an unrelated UPDATE beside the last, ms | | 4,227, 4,325, 4,227 | 234, 117, 173 |

We had estimated 30,000 claims/s, and got a ninth. A profile showed the sequencer at 2% of the CPU time, and 62% in the workers' scans of the index: they passed every
tombstone in the memtable, and a reader whose snapshot was older than the last scan could not use the known deleted range and then replaced it.
A keyspace now keeps several ranges of different ages, and a memtable links its insertions by time, so that a scan starts at the first key inserted since.
[The figures of 0.3.0](figures-of-0.3.0-and-0.4.0.md) have the rate with that change; its gain was not measured by itself.

## A second round

[Scheduling folds](fold-scheduling.md#results) has the combined result on 32 vCPUs: `claim_task` went from about 6,500 to 10,200/s and its p99 from 342 to 78 ms, and `claim_sightings` from 8,500 to 12,200/s and
its p99 from 807 to 420 ms. The figures below are single runs of one node with 256 sessions on four cores of a shared machine, and give only a direction.

| Change | Reason | By itself |
|---|---|---|
| **No monitor around identity values** | A session that waited for a block held a monitor, whose waiters then passed one per round of a saturated event loop. Blocks then seemed to last long, and shrank | `claim_sightings`: 747 to 1,489/s, p99 5,046 to 490 ms |
| Hand-over of reservations | The stale changes of all waiters overlap, so they reserved one by one, although only the first had anything to claim | Not measured alone. Of 67 first successors that committed, 66 had no change |
| A reservation lasts through the call to the sequencer | 222 of 607 reservations with waiters or from a hand-over expired, with a timeout that counted only the catch-up | 809 to 747/s: no gain while the monitor dominated |
| Resumed commits get the fold slice first | 16 of them ran per 256 new requests, which is the likely cause of the p99 of `claim_task` | Not measured alone |
| The refill reads a hint and then a range, and arrives sorted | An exact read of 1,024 first rows took that many from each partition, and the sequencer sorted them on every resumption | From 12,288 rows read to about 3,100, by calculation |
| A slack of 4 rows instead of 16 | Each carried row costs the workers and every fold | 3,329 to 3,173/s: within the noise |
| Join keys completed from the filter | `NOT EXISTS (... yard_id = p.yard_id AND door = $1)` read the whole yard, although an index has both columns | 100 rows read become at most one |
| The gateway's result cache also for plain index reads | Such a read asks every partition | **Dropped.** `claim_sightings` 1,020 to 1,171/s, but `update_from_join` 5,359 to 4,526 and `guard_not_exists` 7,754 to 5,032 |

**Wrong guesses.** We blamed the p99 of `claim_sightings` first on the order of reservations, and then on their timeouts, and changed both before measuring where a slow statement spent its time.
A trace of each attempt then showed 4 s before the *first* request, in statements that had read under 1 KB.

## What is left

`claim_sightings` reads its whole group, and every partition seeks every key of the anti-join: 12 times the seeks of a single index. It evaluates that group on the gateway and, after a conflict, again in the
fold. A hot trailer's group grows without bound. Ten times PostgreSQL would be about 18,000/s. A fold that applies only the changes needs the operators' state in the sequencer, which no request carries.

The subquery guards and `update_from_join` stop near 30,000/s because the machine is full, and not the sequencer, which has 3 to 5% of the nodes' CPU time. Before the second round, index reads on the workers had 22 to 42%: each seeks in all 12 partitions,
and then looks up each row. Their goals of 43,000 to 117,000/s leave 0.75 to 0.27 ms of CPU time per statement on 32 vCPUs, the generator included, where a point UPDATE already takes up to 0.44. An index that is partitioned by its own key would be the next step.

## Rules and constants at b39bb77a

A statement such as `UPDATE ... WHERE id = (SELECT id ... ORDER BY id LIMIT 1)` carries the first rows of its selection and 4 more, or 16 below a join. When concurrent
claims have taken them all, one claim gets a reservation, and sends the next 1,024 rows or 128 KB with its retry. The others wait for it. The sequencer keeps
those rows current from the tail, for up to 256 selections or 8 MB, and folds each claim from them at a cost that does not depend on the number of sessions.
This applies to a transaction with one such read, whose `ORDER BY` names columns. One with 2 to 128, as of a view with several `max()` columns, divides
that many rows among them. It sends them with its 1st, 2nd, 4th, 8th and so on retry, unless it holds a reservation.
