# K571: a joining log replica voted too early, or blocked other changes

**Found by** the independent tester of the log's replicas, a model.

**Symptom.** A new replica became a member before it had the log, so with one hanging disk all commits waited for its copy. While it copied, a slow leader could not hand over. An unreachable new replica kept a restarted one out.

**Cause.** JRaft copies the log inside a change of members. It counts a replica as current within 1,000 entries of any size, refuses a transfer of the leadership meanwhile, and fails the whole change for one peer.

**Fix.** The leader runs a replicator for each live log node that is no member, outside any change. It adds those that have accepted a request of the last second which reached the commit index.
A change then takes two commits. If the new member stops acknowledging just before it, the leader abandons the change after 2 s.
The copy used to delay the removal of a drained member too. That is kept where it helps: five members do not become four while a learner copies.

| Option | Verdict |
|---|---|
| JRaft's learners | They are part of the membership entries, which release 0.5.0 and the rejoin gate read. Each addition of one is a change itself |
| A small margin, and one node at a time | It still blocks handovers, and a slow node delays the next |
| Abort the change before a transfer | JRaft has no call for it. Stopping a replicator that is outside the margin loses the change's callback for the rest of the term, which is also why the margin is now unlimited |
| A replicator outside the membership (chosen) | No message or stored format changes, and the gate already copes with entries that only a joining replica has |

**Cost.** A node whose link cannot keep within a second of the log never votes; it would have delayed commits. A sole replica may now grow to three in two steps.

**Tests.** `LogAvailabilityTest`, `LogMembershipTest.learnerThatStoresNothingKeepsNoOtherNodeOut` and `LogSimulationTest.learnerThatGetsNoEntriesDoesNotVote`. The planted bug is `log-early-member`.
`ReplicatedLog.changeReplicas` now refuses a replica that is no current learner, so the tests that add one repeat the call, as the controller does.
