# Recovering with a large backlog

## The problem

One replica lagged by 220 MB, the other two crashed, and one of those lost its disk. The remaining copy won the election and never
committed. SOFAJRaft's `LogManagerImpl` drops an entry from memory only when it is both written and applied, and answers EBUSY
while `maxLogsInMemoryBytes` is exceeded. A restarted leader's commit index is its snapshot's until an entry of its own term is
on a majority, so the follower could apply nothing, filled its 128 MB and refused the rest. We had named the limit
`MAX_UNWRITTEN_BYTES` from a wrong reading: it bounded the entries that were unwritten *or unapplied*.

Second, `LogManagerImpl.getEntry` checks the index under its lock and reads the store outside it. A truncation in between made our
store return null, which JRaft reports as corruption, and the leader halted.

## Options for the memory

| Option | Result |
|---|---|
| No limit | A backlog of gigabytes exhausts the heap instead |
| Store the commit index, and announce it after a restart | Needs a format change, and fails when that file is lost or old. `BallotBox` also refuses a commit index on a leader |
| Report durable entries as applied (`setAppliedId` is public) | JRaft then refuses to truncate a conflicting suffix: unsafe |
| Replace the entries' buffers by mapped slices of the segment | Segment files are reused, so a slice would change under a reader |
| Our own `LogManager` | `NodeImpl.init` constructs `LogManagerImpl` itself |
| **Evict durable entries through two private fields** | Chosen. It yields the state that JRaft has after any restart |

The first idea was to call JRaft's own `clearMemoryLogs(diskId)`. Reading it showed a hazard: it compares terms before indexes, and
`diskId` does not move back after a suffix is truncated. A replacement entry of an older term would have left memory before the disk
had it, and the replica would have applied the overwritten entry. `EntryEvictor` therefore evicts by identity, under JRaft's lock.

## Options for the truncation race

A delay before the physical truncation depends on timing. An exception leaves the replicator with nothing in flight, and it never
resumes. We return a placeholder, and fail the request that contains it; the replicator's error path probes and sends the snapshot.

## Other assumptions that were read against the source

| Assumption | Finding |
|---|---|
| A request beyond the commit index belongs to a follower at the tail, so its response can be handled on the I/O thread | **Wrong** for a new leader: it read up to 32 MB from disk there. It now also needs the previous entry to be of the current term |
| A duplicate request is acknowledged only when it is durable | True: it passes through the disk queue, unless it is already applied |
| A replicator cannot read while its node truncates a suffix | True: stepping down destroys it under its lock first |
| No thread that reads a segment is interrupted, which would close the channel | True: timers are cancelled with interrupts, but hand their work to a pool |
| An entry larger than the memory limit is accepted | True: the limit is checked before the append |

## Results

`BacklogRecoveryTest` times out without the eviction, and its JVM halts without the placeholder. With `-Dbacklog.megabytes=3000` and a
limit of 64 MB, its two cases (one disk lost; two lost, with `force-rejoin`) passed in 85 s together, including the writing of the backlog, on
a busy machine.

## Rules and constants at b39bb77a

Entries wait for the disk in memory, up to half of the log's share of the heap, or 64 MiB if that is more. Beyond that the replica refuses new ones until
the disk catches up. Written entries leave memory whether or not they are committed, so a follower can copy a backlog of any size
from a leader that cannot commit without it. That eviction uses private fields of SOFAJRaft, which pins its version.
