# One list of steps for each transaction

**Problem.** A review of 0.4.0 found that an UPDATE passed through ten classes. Five lists held its statement, aligned by index, and setters such as `expectDdl`
and `setHasLaterStatement` changed what later calls did. A rollback was the commit of a statement that throws, and an outcome without a write needed an empty lock.
Transactional DDL and speculative reads both have to change these classes. [The simulation of pipelines](pipeline-simulation.md) was built first, as the check of this change.

## Decisions

| Question | Options | Choice |
|---|---|---|
| The list | One list of everything that the client sent, in which each step points to its evaluation; or the list of what goes into the commit request | The second. Streamed queries and writes with a fixed error are not in the request, and placeholders for them would change which writes can be folded. Only `StepEvaluator` aligns `StepList` with `LiveTransaction`, which the sequencer shares |
| The queue | Part of that list, or before it | Before it. A queued statement holds protocol output and undo actions, and leaves the queue when it is answered |
| Modes | Setters, or an argument | `WriteOptions` on each call, and one phase in `TransactionSnapshot` |
| Commit points | A flag and an id on each statement; or a list of transactions | `PendingTransaction`. An empty one ends the buffered writes, which removes `endBufferedTransaction`, the empty lock and the count of committed statements |
| Replay | A test in each method, or two implementations | `LiveWrites` and `ReplayedWrites`, selected while there is no write |
| The direct path | Only one statement, or every commit without an answered statement | The second, which also covers split pipelines and atomic batches with no further code. It keeps `PipelineCommit`, because a single write also starts over after DDL or an overlap |
| Rollback of a queued batch | A commit that fails, or the snapshot | The snapshot, as for a Flush. It appends nothing to the log, and its writes see the outcome of their request id |

## Result

- An autocommit UPDATE creates no transaction, snapshot or replay state. A single query creates no evaluator.
- The coordinator's 75 files are seven packages without a cycle. The 22 shared components are three clients, and a record of nine that only `transaction` takes.
- **The code did not become shorter.** Without imports and comments, the first commit took the two packages from 8,778 lines to 8,676, and the split into packages back to 8,780. The wrong guess was that the
  lists and setters were most of it. Most is the rules themselves: undone writes in outcomes, changes too large to undo, and plans that DDL invalidates.
- Speed was not measured.

## A timestamp for an error that never held

A history run of a model tester got 23514 with a `tidemark.commit_timestamp` at which the constraint did not exist. A write that is answered before its commit reads the rows of the snapshot under
the latest catalog, and its error was reported at the snapshot. It now reports no timestamp if the catalog is later. The run was seen once and was not repeated;
`CommitPipelineTest.errorOfAConstraintFromAfterTheSnapshotHasNoTimestamp` reproduces this cause.
