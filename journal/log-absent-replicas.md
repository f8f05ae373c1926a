# Restarts while a log replica is absent

## Problem

[The rejoin gate](log-rejoin-gate.md) needed a leader or the reports of all members. So with one of three replicas down, restarting another stopped the cluster until the first
returned, and after a power loss one missing machine of five did. No restarted disk may be trusted, and no safety rule may use a clock.
[The manual](../docs/log.md#safety-arguments) has the arguments for the rules that were built.

## Three replicas

| Option | Verdict |
|---|---|
| Remove the silent member, which keeps the quorum | Chosen. The gate's rule stays as it is. |
| The same, on missing node heartbeats alone | The removal needs both other members. If the silent node still replicates and another does not, it would stop the log. So it also requires that Raft gets no answer. |
| The same, without a commit beforehand | Refuted by the independent tester, a model. A follower whose `fsync` hangs still answers heartbeats. The removal then could not commit, and kept the log stopped after the silent member had returned. The leader now commits a barrier first, and checks that the silent member has not helped. |
| Let the remaining member and the returning one elect a leader | Then the other member and an old disk cannot know whether that has happened. This is the price of the removal: until the third is a member again, both others are needed. |
| Two of three after a simultaneous power loss | Unsafe. "B is current" and "B is old, and only the absent A shares its last entries" look the same to B and C. The log still waits. |

A first draft let truncation count the members, so that one checkpoint sufficed. It now counts the log nodes too.

Two members used to wait for all seeds, which in a grown cluster include the removed replica. But two members both store every change, so one old disk hides nothing. They now wait for the
seeds only if one disk is empty and neither replica has caught up.

The price needed a way out for an operator: with A lost for good and C not yet a member, `force-rejoin` did nothing, because B needed A's vote. It now makes C a member with JRaft's `resetPeers`.
It does the same if C has the only log, and that log says that C is no member.

## Five replicas

Four reports cover every committed entry. The danger is a promise that R has forgotten and that the absent X can still use.

| Option | Verdict |
|---|---|
| Raise the term by a fixed amount | X's term has no bound. Pre-votes do not raise the voters' terms, so X can campaign any number of times while its vote requests are lost. |
| Make a pre-vote store the previous term, to bound it | A voter can forget that term while its answer is in flight, each time anew. |
| The four refuse X's messages until X has passed the gate | The refusal is lost at a restart. A reporter that restarts and then hears X would accept X's entries in the old term, and complete a quorum with R's forgotten acknowledgment. |
| Refuse X's candidacies until it has an entry of a later term | Deadlocks if X returns with the only log that reaches some replica's restriction. |
| Store a higher term on all four, and refuse a candidate until it has named its term afresh | Chosen. The term stops leaders and survives restarts. The refusal stops candidates, and a restart renews it through the gate. |
| Fence at every restart without a leader | One rule less, but each full restart would end several terms, and one hung disk would block it. Not built, except [after an uncommitted change](bug-rejoin-ignores-leaving-candidate.md). |

The options that were not chosen were refuted on paper. `LogSimulationTest` has a scenario each for the candidate and the leader.

With one replica absent, two old disks among the four now lose entries, where the log used to wait. Two empty or damaged ones are detected. The gate waits 10 s for the fifth, so that an
ordinary restart keeps the stronger guarantee.

## What the simulation found

30,000 seeds take a minute on four cores of a busy machine. Its random faults found no lost commit, but [two scripted interleavings](bug-rejoin-ignores-leaving-candidate.md) refuted the argument for all members. These seeds made no progress after healing:

| Seed at the time | Cause | Fix |
|---|---|---|
| 336 | A leader sent an entry to a replica that was catching up, and crashed before its own disk had it. That entry became everybody's restriction, and its holder was no member. This was possible in 0.4.0, and returning replicas make it likelier. | A fence, after which the entry is ignored. |
| 68,538 | The same with the joint entry. The holder could campaign, but JRaft refuses the pre-vote of a replica that the voter's log does not name. | The same. Granting that pre-vote was rejected: the argument for all members relies on the refusal. |
| 12,523 | Two drained members each stayed for the sake of the other's zone. | The zone rule applies only while a log node is missing. |

Two more came from writing the model after JRaft's source:

- An old disk whose membership lacks the other of two members refuses its pre-vote for good. A replica behind its restriction now grants it to the members that its peers reported.
- A leader that removes itself is no member, so no gate asks it, yet it could still commit an entry with a forgotten acknowledgment. We did not reproduce this. A drained leader now transfers the leadership first.

Random faults do not build a candidate whose term is far ahead, so that case is scripted.

## Zones

Every log node votes, so the controller chooses only whom to remove first, and whether a drained member must stay. Leaving a fourth log node in three zones without a vote would let the log survive any zone.
That was not built: `add-node` and `wait-for-node` would report a replica that protects nothing, and an existing membership of four would lower its quorum. The status warns instead.

## Under the history checker

All runs shared four cores of a machine with a load average of 130 to 270.

| Nodes | Load | Faults | Statements | Result |
|---|---|---|---|---|
| 3 | 6 sessions, 20/s | 7, among them `absent_replica` twice, `slow_node` and `overlap` | 9,722 | No violation. `absent_replica` stalled writes for 18 s, nearly all of it while the JVMs started. The slow leader handed over after 4.7 s. |
| 5 | The same | 1 | 2,700 | Ended by two violations on resubmitted locking reads, which the tester of locks traced to the checker. |
| 3 and 5, twice each | 32 sessions, 100/s | 3 to 5 each | 17,000 to 33,000 each | No wrong answer, but each run failed with `starvation`: sweeps and pipelines exceeded the clients' timeout of 20 s. The cores were saturated, and the median write of the runs on three nodes took over 100 ms. 0.4.0 was not run for comparison. |

The logs of three saturated runs were searched, and had no transfer for slowness.

## Rules and constants at b39bb77a

| Part | Contents |
|---|---|
| Faults | Crashes, power losses, messages that are lost or held for up to 30 s, added and drained nodes, and old or empty disks up to the log's limits, also right after a vote or an acknowledgment |
| Checked at each election, commit and admission | One leader per term; no committed entry is lost; a restriction covers every earlier commit and leader; a commit is on a majority of the log nodes |
| Checked at each read | It sees every earlier commit, although deposed leaders keep answering |
| Progress | After the faults all log nodes become members. Then one is lost, others restart with any disk, and commits must resume |
