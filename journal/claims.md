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
[Performance](../docs/performance.md) has the rate with that change; its gain was not measured by itself.

## What is left

`claim_sightings` evaluates its whole group on the gateway and, after a conflict, again in the fold: 56% of the CPU time is on the gateways' event loops, and 5%
on the sequencer. A hot trailer's group grows without bound, and past the fold's budget each claim of it takes a reservation. A fold that applies only the changes
needs the operators' state in the sequencer, which no request carries.
