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
| The same between hosts | Not built: it multiplies the leader's packets by the number of loops, and they are the first ceiling of a large cluster. The gateway's sessions share calls there. The nodes divide 128 calls in flight among themselves, with 1 to 4 each, spread over the round trip. With 48, each of 27 nodes had one, and four lowered the read p99 at a tenth of the peak day from 28 to 20 ms in one run |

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

The first version also had the worker report the timestamp at which it had read, and checked that. A planted bug showed the check to be redundant: a request permits a lag only over
entries that are already known not to matter. That version also speculated at the gateway's last known commit, for which the worker then had to wait.

Two traps were found by reasoning, before any test:

- After `force-rejoin`, a worker can hold entries that the log has lost, at timestamps between the new leader's first two entries. So a sequencer's first entry counts as a change of every row.
- Nothing holds the history at the earlier timestamp. A worker that has just discarded it answers `Unavailable`, not `HistoryDiscarded`.

## Measurements

Switches in one warm cluster, on 32 vCPUs. "Before" has one call per gateway, the leader's own rounds and no speculation. The arms ran in turn, for 2 s each in the first table and 6 s in the second.

| Point reads through JDBC, three nodes, 1,000/s | 1 session | 32 | 256 |
|---|---|---|---|
| Before | 3.1 | 32, 33 | 131, 134 |
| One call in flight per loop | | 69, 70 | 167 |
| **Two** | 2.9 | 72, 73 | 172, 175 |
| Eight | | 72, 73 | |

Steal was about 0.1 cores. Every replica is local there, so this is the gain of the timestamps alone.

| The peak mix, nine nodes, a fifth of the rows | Read p50 / p99, ms | Correction | Steal, cores |
|---|---|---|---|
| 1,000 corrections/s: before | 1.3 / 4.1; 1.5 / 6.6 | 2.5 / 5.3; 2.7 / 7.2 | 0.01; 0.36 |
| Timestamps per loop | 1.1 / 3.8 | 2.4 / 5.5 | 0.00 |
| And speculation | 0.9 / 3.6; 1.0 / 5.6 | 2.6 / 5.7; 2.9 / 7.5 | 0.01; 0.56 |
| 5,000 corrections/s: before | 7.3 / 65 | 8.0 / 194 | 0.09 |
| Both | 5.3 / 46; 13 / 69 | 8.0 / 54; 22 / 82 | 0.10; 5.4 |
| 7,000, two loops per node: before | 12.8 / 42 | 12.8 / 42 | 0.20 |
| Both | 13.4 / 72; with one call per loop 11.8 / 40 | 18 / 84; 15 / 46 | 0.54; 0.26 |

These reads include the fifth that read views, which still wait for the workers. The median falls by 30%, of which each step gives half. **Near saturation neither step shows a gain in the p99 or the capacity**:
the calls per loop cost about the CPU time that the saved wake-ups return.

In three network namespaces with a round trip of 2 ms, on four busy cores, a gateway without a worker served 1,800 Zipf reads/s beside 300 UPDATEs/s. The median fell from 8.8, 7.7 and 9.5 ms to 4.5, 3.8 and 3.6 ms,
and the 90th percentile from 148, 14 and 25 ms to 102, 7.4 and 6.2. The client was in the gateway's zone. The p99 of both was 300 to 400 ms, probably because each 6 s run included its logins. Nothing ran on separate machines.

## Rules and constants at b39bb77a

The gateway prefers the followers that answer first, and asks the others if one is late. If none confirms, the leader asks them itself, which takes a second round trip.
