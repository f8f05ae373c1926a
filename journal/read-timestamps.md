# Read timestamps and speculative reads

## Problem

A point read waited for eight wake-ups: client, gateway, leader, followers, leader, gateway, worker, gateway. Under load it also waited for the gateway's
earlier call, for the leader's earlier round, and for its worker to apply the entry of its timestamp. With 32 sessions, reads ran at a fifth of PostgreSQL's rate.

## Timestamps

| Option | Verdict |
|---|---|
| A leader lease | 3.0 times the rate in a prototype. It needs a clock. Rejected |
| The timestamp in shared memory | 5.3 times. It works only on one host. Rejected |
| Each event loop asks the leader and one follower at once | 2.3 times in a prototype without hedging. Chosen where the leader is on the gateway's host |
| The same between hosts | Not built: it multiplies the leader's packets by the number of loops, and they are the first ceiling of a large cluster. The gateway still has one call in flight there, but asks one follower instead of two |

The follower is the one that last answered first, which is the local one if there is one, and otherwise usually the nearest. Overlapping responses
are new, so `SnapshotTracker` installs a catalog and a topology only from a response with a later timestamp.

## Speculative reads

| Option | Leader's work | Verdict |
|---|---|---|
| The leader checks each key against the tail | For each read, on the sequencer's thread | Rejected: that thread is the ceiling for commits |
| The leader returns the current row of each changed key | For each read, and a second copy of recent rows | Not built. It is the only option in which a read of a hot key never waits for a worker |
| The worker reads at its frontier, which counts if it has reached the timestamp | None | Not built. Under load a worker is always one hop behind the leader |
| **The leader lists the hashes of recently written keys** | For each entry and each call, whatever the number of reads | Chosen |

The list also serves reads that are not speculative: any first page may be read at any timestamp since the last write of its keys or its table.

The leader's cost was measured on `WriteRing` and the codec alone, at the peak day's rates: 2,000 entries/s with 620,000 changed rows, of which 180,000 are in the table that is read by key, and 32 gateways
with 500 calls/s each. Four runs took 0.007 to 0.012 cores to record the keys and 0.012 to 0.021 to list and encode them, and the responses had 12.8 MB/s. There are no further packets.
None of this depends on the 300,000 reads/s.

Two traps were found by reasoning, before any test:

- After `force-rejoin`, a worker can hold entries that the log has lost, at timestamps between the new leader's first two entries. So a sequencer's first entry counts as a change of every row.
- Nothing holds the history at the earlier timestamp. A worker that has just discarded it answers `Unavailable`, not `HistoryDiscarded`.
