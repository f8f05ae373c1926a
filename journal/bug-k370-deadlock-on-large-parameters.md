# K370: sessions with large parameters waited for each other's memory

**Found by** an independent tester of fixes, a model. 0.3.0 has it too.

**Symptom.** On a node of 1,600 MB, six sessions that each sent a parameter of 25 MB stalled for 30 s, until one got 53000. Small statements still ran.

**Cause.** A session holds its Bind message in one root context, and waits for the memory of the decoded value in another. The pool evicted waiters only for
the memory of the waiting context. Once the messages left no room for any value, only the timeout ended the deadlock.

**Fix.** `SessionDeadlocks` detects that no such waiter would fit even if all other work ended. The youngest then get 53000 at once, as few as let an older one run.
The next message of a refused session queues behind the older statements, and for 10 s no younger waiter without large memory passes them. Two attempts lacked one or both rules: clients that retried took the released memory, and the older statements starved.
Waiters that would fit without the memory of an idle transaction still wait for it, up to the timeout.

**Tests.** `MemoryPoolTest.deadlockOnSessionInputRefusesOnlyTheYoungestWaiter`, with `sessionsThatWaitForOtherWorkAreNotRefused` as its control, and `nextInputOfARefusedSessionWaitsForTheOlderStatement`.
