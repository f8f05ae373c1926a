# Review of the log's rules and changed tests in 0.5.0

By an independent tester, a model.

| Changed test | Verdict |
|---|---|
| `RaftLogTest`, replacing the founder | As strict. One change became an addition and a removal, and the test also expects the leader to refuse its own removal. |
| `SimulatedController.changeReplicas` | As strict, given the new rule: fewer than three members only after the removal of one stopped replica of three. |
| `RejoinGateTest`, `OverrideScopeTest` | Only new constructor arguments. |
| `MembershipTest`, `BacklogRecoveryTest`, `LogCluster`, the workload's faults | The log's changes are additions only. |

## Attempts to refute the arguments

| Argument | Result |
|---|---|
| All members answer | [Refuted twice, and repaired](bug-rejoin-ignores-leaving-candidate.md). 60,000 seeds pass afterwards. |
| The barrier, the fence, removing a silent member, the transfer | No counterexample on paper, with JRaft's source. No exhaustive model was built. |
| Progress after a removal | Refuted, and [repaired](log-absent-replicas.md): with one follower's `fsync` hung, a restart of the other that took over 5 s stopped the log for as long as the disk hung. 0.4.0 resumed 8 s after the restart. |

The model differs from JRaft in ways that can hide bugs. It syncs a replica's log when it steps down and before a follower reports, a random `fsync` takes at most 400 ms, and it has no snapshots.

## On the real cluster

Clients inserted through every gateway, and each running node had to return all acknowledged rows. None was lost. These runs preceded the repairs, on a saturated machine.

| Scenario | Result |
|---|---|
| Nine pauses, kills and restarts of 9 s, each within milliseconds of the previous node's `serving` | Longest time without a commit: 0.82 s; 6,754 rows |
| Five replicas: a power loss with one absent and one old disk; then another with one removed, one absent and one empty | Both resumed by themselves; 6,053 rows |
| One of three is paused for 9 s, and the leader is killed before it resumes | The documented new outage; 0.4.0 resumed in 0.9 to 1.5 s. It ends when the leader returns with its disk or an empty one, or by `force-rejoin`. Meanwhile the status says only that no leader is reachable. |
| All nodes busy for 60 s, then all stopped two thirds of the time for 60 s | No election |
| Three throttled leaders in a row | Transfers after 5.2 to 6.1 s; longest time without a commit: 0.7 s |

That truncation needs as many checkpoints after a removal was checked only by reading `Redundancy` and its test.
