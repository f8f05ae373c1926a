# K380: view maintenance uses several cores without any write

**Found by** a developer, a model, with seed 1237 of `RandomStatementTest` (see [K154](bug-k154-slow-read-of-nested-view.md)).

**Symptom.** With three nested views on tables of 30 rows, maintenance used three cores two minutes after the last write, and about 100 stored copies a second changed their gateway.

**Cause of the processor use.** It is polling, and needs no reassignment. Each copy has a thread that evaluates its change 100 ms after the last
evaluation, whether or not an input changed, and commits its progress every 2 s in a transaction of its own. With the same three views on 40 rows,
three nodes used 2.4 to 3.7 cores for 110 s without a write, while no copy moved. 300 copies of a simple aggregate of a join used 2.2 to 2.7 cores.

**Probable cause of the reassignments**, from the code and thread dumps. A heartbeat is a commit that queues with those of all copies, and it expires
after a fixed 3 s, for its own gateway too. A copy that moves is compiled again, and its previous thread still awaits its commit, which adds load.
Continuous reassignment was not reproduced. Pausing all nodes for about 90% of 25 s caused reassignments when the pauses ended.

**Failed attempt.** An idle copy waited a tenth of its idle time, at most 2 s. The heartbeat timeout grew to four times the interval between
the gateway's own heartbeats, at most 20 s. Each figure is from one run on five cores that other processes shared, and includes JIT compilation.

| | Unchanged | With both changes |
|---|---|---|
| The three nested views, cores after 60 s | 3.4 | 1.6 |
| 300 copies, cores after 40 s | 2.2 | 1.8 |
| 300 copies, maintainers started after the pauses | 174 | 346 |
| 300 copies, takeover after a node was then killed | 10 s | 14 s |

The view simulations and three system tests of views passed. The change was not merged: maintenance did not become idle, and copies still moved.
It would also delay maintenance of the first write after an idle period by up to 2 s, during which reads pay for K154.

The cache of K154 reduced the reads of its idle views from 21,600 to 6,800 a second, but every copy still polls.

**Fix.** After five steps without a change, a maintainer hands its copy to the gateway's `IdleCopies` and blocks. That reads the changes of each input table once
per 100 ms for all such copies, resumes those whose inputs or catalog have changed, and advances the progress of the others in one transaction every 2 s.
Any failure resumes them all. The first write after an idle period is therefore maintained as soon as before.

With 300 copies of an aggregate of a join, one node used 0.28 cores instead of 0.82, 15 s after their creation. That is one run each, against a build before several other changes.
The remainder includes the node's other idle work and its JIT compilation, which were not measured apart.

**Not built.** A subscription to the log's feed would also remove that one read per table, but gateways without the worker role have no feed, and it carries rows, not a list of changed tables.
Heartbeats are still commits. They no longer queue behind those of idle copies, but reassignment under pauses was not measured again.

**Tests.** `ViewMaintenanceTest.idleHiddenTablesShareOneReadOfTheirInputAndResumeAfterAWrite`. The view simulations make a copy idle after one step, and catch
`planted-bugs/view-idle-copy-misses-change.patch`.
