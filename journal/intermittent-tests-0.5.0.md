# Intermittent test failures before release 0.5.0

A commit that had passed `.ci/run` on one machine failed two tests on another, which was a quarter slower.

## `FullDiskTest`: a write was refused just after the space had returned

The error said that 25 MiB were free, while each node reported over 74. The first guess was that the test does not wait for the limits, which follow the reports by
up to half a second. A trace of the controller's inputs refuted it: the older limits have 25 MiB free and 57 MiB *reclaimable*, so a write waits for them instead of failing.
The refusal needs a report in which the deleted files are neither. Reading the code showed three ways to that; the failure itself was not reproduced.

| Cause | Change |
|---|---|
| With `max-disk-mb`, the free space was measured before the released files, so a file deleted in between was missed twice | The released files are measured first |
| A run left the count of released bytes before its file was deleted | It leaves afterwards |
| The reclaimable space was that of the one volume that limits growth, so one such report of three sufficed | It is what a majority will have room for, like every other limit. `DiskPolicyTest` failed without this |

The trace also showed writes resuming for 0.4 s during the test's set-up, because its ballast shrank to make room for a merge. It no longer does.

## `FeedConsistencyTest`: an error without an SQLSTATE

The test kills a gateway while its consumer ends a stream. If the reset arrives after the last read, pgJDBC's `close` fails to send Terminate, and reports that with an empty SQLSTATE.
The test accepts only lost connections and busy slots. Its consumer now reports that `IOException` as 08006. The product is unchanged.

## `StaleCommitTest`: `cluster status` called a running node unreachable

This failed once at a load average of 130. The command's first call has a timeout of 2.5 s, which includes loading its own networking code. A longer timeout would still end at the
handshake's 3 s. The first query now asks the nodes that have not answered once more, so a node that hangs delays the command by 5 s instead of 2.5.

## `PlannerRobustnessTest`: 20,000 statements took over 60 s

The timeout is meant to catch exponential planning, but one test applied it to the sum of 20,000 statements, and took 76 s at a load average of 180. That test now has the same 60 s in its thread's CPU time.

## Recoveries of one to two minutes on saturated cores

A history run once needed 118 of its 120 s to recover from a damaged disk. In a tester's thread dump of such a node, 11 of 12 partition threads were in `Arena.close`: a download opened each
copied run in a shared arena, whose closing waits for every thread of the JVM, and a peer had over 2,000 runs. With 24 busy threads on 4 cores, one close took 28 to 50 ms, against under 0.3 ms for a confined arena.
A download now verifies each run in a confined arena. The recovery itself was not timed again. Runs that a replica serves still need shared arenas, so their deletion stays slow on such a machine.

## `RejoinGateTest`: a new member did not catch up in time

At a load average of 280, the set-up of one test failed because it asked only once for a change of members. It now repeats the request, as the controller and the other tests do.

## New seeds

With 3,000 seeds each, `CommitSimulationTest` and `LogSimulationTest` passed. `DirectExecutionTest` found [K480](bug-k480-committed-block-gets-tm004-under-faults.md).
In seed 705 of `AdvisoryLockSimulationTest`, one request for a lock got 57P03 after 30 s, which the test does not accept. Its 446 attempts each ended with "not the leader", about 70 ms apart, and no other session was running.
The likely cause is a lock that a lost or late message left behind, whose lease starts again with each of those leaders. That was not confirmed, and the seed is not in the suite.

## The fault cases

Of 245 scripted fault cases, 244 passed on 9e990ccc. The other rolls the assignment of a request id back to a savepoint, and expects the next write to commit. That write now gets 25P01 on purpose, which `RequestIdScopeTest` asserts.
