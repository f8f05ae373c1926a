# K572: two of three log nodes ran, and nothing committed

**Found by** the independent tester who followed up earlier suspicions, a model. Release 0.4.0 resumed in both forms.

## A paused member was removed

**Symptom.** One node was paused until the log removed it, and another failed before it had been added again.

**Cause.** The leader removed a member after 5 s of silence, and the remaining two need each other to add it again.

**Fix.** A removal only helps other replicas to restart. It costs nothing extra if the process has ended, because that needs the gate anyway. So the leader removes a member after 5 s only if its port refuses connections, or a
tunnel to it closes them. Otherwise it waits until 5 s before `worker-down-seconds`. Never removing a member would bring back [the restart that stops the log](log-absent-replicas.md).

**These double faults still wait,** or need `force-rejoin`:

| First fault | Second fault | Why |
|---|---|---|
| A process has ended, or was silent for 55 s | Another member fails before the first has been added again | The remaining member cannot know whether the other has changed the membership with an old copy of its disk |
| A host is lost, paused or cut off | Another member restarts within 55 s; it used to be 5 s | The restarted disk may be old, and only the silent replica would show that |

## A fence needed every disk

**Symptom.** One disk hung while another replica restarted with an empty disk.

**Cause.** Only one disk had the entry of the last term, so the gate [had to fence](bug-rejoin-ignores-leaving-candidate.md), and that waited for an `fsync` on all three members.

**Fix.** Once a quorum has stored the fence's term, the other reporters are fenced in memory. Two objections had kept that from being built:

- A vote that hangs held the fence's lock. There is no lock now: a replica checks the fence again after a vote or an entry is durable, and withholds the answer if it was fenced meanwhile.
- An unreported leader needs the stored term, because a restart forgets the fence. But the restart passes the gate, which hears an intact disk of the quorum that has stored it.

Proving from the reports that no other replica can exist was rejected on paper: a crash between the truncation of a joint entry and the next append leaves no trace of a joining candidate.

**Cost.** Such a restart takes 2 s longer, for the timeout of the durable fence. The call needs cluster version 0.6, which an emptied replica learns from the reports.

## Tests

`MembershipTest.pausedLogReplicaStaysAMemberAndReplacesALostLeader`, `MemoryFenceTest` and `ReplicaFenceTest`. `LogSimulationTest` has both scenarios, runs those of the leaving candidate and the absent leader with a hanging disk too,
and adds hanging disks, lost entries and leaders of release 0.5.0 to its random faults, which passed 60,000 seeds. The planted bugs are `log-paused-member-removed`, `log-fence-needs-every-disk` and `log-memory-fence-*`.
`MembershipTest.restartsALogReplicaWhileAnotherIsAwayWhichServesOnlyOnceItVotes` waits for the removal of a paused node, and now sets `worker-down-seconds` to 10 for that.
