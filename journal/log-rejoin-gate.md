# The rejoin gate

## Problem

Raft assumes that a disk never forgets. Let replicas A and B acknowledge 100 entries while C is cut off, then kill A and
restart B with an empty or old disk. B and C elect a leader, and the entries are gone. `RejoinGateTest` builds this case
with an empty, old, truncated and corrupt disk. With the operator override, which turns the gate off, 10 of 110
acknowledged entries survive.

## Options

| Option | Verdict |
|---|---|
| Gate only a disk that is empty or fails a checksum | An old disk passes every local check. |
| Ask a majority of the others for their term and last entry | Not enough with five replicas; see below. |
| The same, after waiting longer than any election lasts | Depends on clocks, and a paused candidate breaks it. |
| Incarnation numbers in every vote and acknowledgment | Correct, but JRaft would have to discard votes that it has counted. |
| Rejoin as a learner through two membership changes | Needs a leader, so it does not cover a full restart. |
| A barrier entry from the leader, or else reports from all replicas | Chosen. It lies wholly outside JRaft. |

Asking a majority was the first design, and it is wrong. R votes for C in term 7, restarts empty, and asks D, E and F,
who are still in term 6. R then votes for E in term 7, while C's delayed request reaches D. Both C and E have three
votes. An acknowledgment in flight fails the same way.

The barrier closes this. It is created after R's restart and committed without R, so it is on a majority of the others.
Every quorum that contains R's old vote overlaps that majority in some replica. That replica either voted first and
would have refused the barrier, or stored the barrier first and refuses the candidate.

Without a leader, reports from all replicas serve instead: a candidate stores its term before it asks for votes, so no
forgotten vote is in a term above the highest reported one.

## Details that a first version would miss

- A leader sends an entry before its own disk has it. Its report must include the last entry that it has *sent*, because
  it may still commit that entry with the acknowledgment of the replica's previous incarnation.
- That entry can then vanish in a crash, and a floor that nobody reaches would block elections for good. So a replica
  that has not caught up keeps polling, and a later complete set of reports may lower its floor.
- "Do not vote until caught up" deadlocks a full restart: the most up-to-date replica needs the votes of lagging ones. A
  replica votes as if its log ended at the floor, which is all that Raft's election argument needs.
- JRaft elects the sole member of a one-node configuration without any request, and an old disk can hold such a
  configuration. The vote storage therefore refuses a vote for oneself below the floor.
- The loss of data is recorded before recovery repairs a file. Otherwise a second restart sees an intact disk.
- An override adds 2^20 to the term. Otherwise an absent replica could return with other entries under the same term and
  index, and log matching would accept them.

## Cost

With three replicas, one that restarts while another is down must wait, even if its disk is fine. No protocol can avoid
that without trusting the disk. When two of three disks are known to be lost, we wait for an operator instead of
recovering from the third, because nothing shows that the third did not lag.

## Evidence

| Change to the product | Tests of `RejoinGateTest` that fail, of 9 |
|---|---|
| None | 0 |
| Admit a replica with whichever peers answer | 7 |
| Keep that rule, but vote for any candidate | 5 |

`LogFaultTest` runs seeded partitions, kills, full restarts and empty or old disks on three and five replicas. It checks
that no acknowledged entry is lost, no rejected one is applied, no read is stale and the feed has no gap.

## A reported loss that was probably the test's

`LogFaultTest` once failed with two lost entries, 18191 and 18192, on five replicas. The test stopped its writer without waiting for
the appends in flight, copied the history, and then compared it with the live set of acknowledgments. The writer appends in pairs. The last
leader had started at timestamp 17318, 0.9 s before the test ended, which at about 1,000 entries per second makes these the last pair.
Acknowledgments were not recorded then, so this is an inference. The test now waits until every append has an answer, with the same assertions.
It also records the replica, term, time and phase of each acknowledgment, and prints them for a lost entry, so another report can be decided.

## Since 0.5.0

[Restarts while a replica is absent](log-absent-replicas.md) removes most of the cost above.

## Rules and constants at b39bb77a

`tidemark cluster force-rejoin --accept-data-loss ID` lets a waiting log replica vote with what it has. Run it for each
waiting replica, and only when the nodes that they wait for are lost for good. Gateways then close their sessions, and workers
discard the changes that the surviving log lacks. An override takes effect once no absent replica has answered that node for 10 s, or since its start. If one answers after the override and then
fails, the others wait for it, or for another override. Empty replicas that have seen a log keep waiting for it until they are restarted.
If a lost log replica returns after all, delete its data before you start it. With its old log it may stop once, or take long to catch up.

For this, each worker keeps the checkpoints before and after the end of each log replica. While a log replica is down, a worker can therefore
need additional disk space: about the size that its data had then, and at most twice that. Restarting or draining the replica frees that space, and so do full disks.

No such checkpoint fits a log that is an old copy, was cut at a corrupt entry or lagged by more than the history retention, or a partition that the worker received later. The lost entries may then
span at most `history-retention-seconds`, 60 s of outcome expiry, and 64 dropped tables, counting those of views and unique indexes. Otherwise the worker keeps its files as
`partition-N.diverged-*`; unless the log or another replica can supply the partition, restore a backup into a new cluster.

### Cluster ids, the override and states

Every call between nodes carries a hash of the caller's cluster id, and a node with another id refuses it. So if a second log is founded
after all, such as by an empty sole founder without `seeds`, neither side reads from or commits to the other. A node exits when the other log has
a leader and no replica of its own answers.

`tidemark cluster force-rejoin` makes a waiting replica take its restriction from the replicas that answer; see
Operations. Entries that only the absent ones hold are lost. The override does not lower the quorum: if a
majority of the machines is gone, start empty replicas at their addresses and override each replica. It makes a removed replica a member again if the others lack
its vote or its entries. It adds 2^20 to the term, by which
other nodes recognize it: a gateway starts afresh before it calls the new leader, and a cursor inside the lost entries gets `Diverged`.

| Status | Meaning |
|---|---|
| `WAITING` | The gate needs the nodes in `waitingFor`, for the reason in `waitReason`. |
| `CATCHING_UP` | The replica has a restriction that its log has not reached. |
| `FOLLOWER`, `LEADER` | A full member. |
| `STANDBY` | Not a member; `changeReplicas` can add it. |
| `REFUSED` | The directory belongs to another cluster. |
