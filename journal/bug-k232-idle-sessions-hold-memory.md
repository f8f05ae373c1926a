# K232: idle and queued sessions held memory that others waited for

**Found by** a review of the code, by a model, and reproduced on a heap of 1 GiB by the fixer of memory, a model.

| Symptom | Cause | Fix |
|---|---|---|
| 900 idle cursors of 1.5 MB stopped the node | A result that was read completely did not count until its first FETCH | It counts |
| Beside 22 idle cursors with a row of 15 MB, large statements got 53000 | Only a cursor with a permit counted as stalled | So does a session with over 256 KiB of unfetched rows |
| Beside one idle transaction of 450,000 rows, an INSERT of 3,000 rows inside BEGIN got 53000 | A large transaction could join small ones, but not the reverse | The others keep half of the share in either order |
| Six idle transactions of queries held 268 MB, and a large query timed out | Their reads were outside the share of idle work | Past that share they widen to whole tables |
| 13 of 16 statements with large parameters got 53000 | The first waiter blocked the queue while it waited for the input of sessions behind it | The pool knows what idle and queued sessions hold, and lets a waiter that fits go first |

**Unchanged.** A session between two requests without unfetched rows is never ended. A statement that does not fit beside its writes, parameters and prepared
statements gets 53000 after 30 s, as documented.

**Tests.** `MemoryBoundsTest.idleCursorsOfCompleteResultsYieldToOtherStatements`; `MemoryPoolTest.waiterDoesNotBlockTheSessionWhoseInputItNeeds`,
`idleSessionsRetainOptionalMemoryOnlyWithinTheirShare` and `idleWorkLeavesRoomForRunningWork`, which had asserted the third symptom.
