# The simulation of pipelines and request ids

**Problem.** `CommitSimulationTest` called the coordinator directly, and divided its pipelines into transactions by itself. So it never ran
`TransactionMachine` or the request ids, which implement the commit points and the outcomes. Both were about to change.

## Where to enter

| Option | Result |
|---|---|
| Call `TransactionMachine` | Not built. The test would repeat `Session` and `StatementExecutor`, where errors, skipping and ids are handled, and would change with every restructuring |
| Run `ConnectionTask` | Not built. The handshake starts a real timer thread, which could fail a seed on a loaded machine |
| Run `Session` on Netty's `EmbeddedChannel` | Chosen. The product only had to take its timer, its clock and its random generator as parameters. Hidden row ids contain `now()`, so the real clock made seeds differ |

## The oracle

`SessionModel` follows the responses and derives the transactions. Where responses are lost, the rest of the pipeline may have committed any prefix
of its transactions, and the log decides which. `PipelineOracle` then requires, for every commit, a submission whose replay gives the stored rows at that timestamp.

Predicting the exact scope of an id would need as many states as the product has. The model states the promise instead: from the assignment to RESET,
a write commits under the id or is refused. Release 0.4.0 fails 251 of 300 seeds under it.

Wrong guesses of the model, each found by a seed:

- TM002 belongs to the first write that differs. In a batch it takes the place of all results.
- An error has the position of its statement. After a missing result the rest of the pipeline runs without responses, so a later error can take that position.
- An answered blind write has no key collision. After a cancellation in the same batch, its keys are not checked any more. It is rolled back, so the model accepts that.

## Finds

| Find | Seeds | Fix |
|---|---|---|
| An equal resubmission of a chain got TM002 if a block had only a write that failed to plan. The first submission gave that block no outcome, and the second ran a placeholder | 1 in 4,000 | Such a write counts as attempted |
| A batch that failed with 40001 first sent a row count from a later state than its earlier results | 1 in 1,000 | A conflict sends no results |
| A simple Query that failed before its assignment of an id left the next write unnamed | 1 in 1,500 | Found in the new rules of K178, before their release |
| After a lost response, a write with `RETURNING *` and no request id got TM001 for its own commit | Most | Found in the fix of K161, before its release |

None lost or repeated a write of a client that stops at an error.

## Cost

300 seeds take about 25 s on 4 cores. A seed has about 35 requests.

## Planted bugs

With 300 seeds, the test detected 21 of 24 patches on pipelines, outcomes and validation. It missed `outcome-early-commit`, `outcome-concurrent-block` and `outcome-id-leak`,
which name other tests. It has since got more concurrent submissions and a rule for the id of a failed pipeline, but 40 seeds still missed the last patch, and the second was not tried again.

## Rules and constants at b39bb77a

| Part | Contents |
|---|---|
| Load | Pipelines and simple Queries in both modes, blocks, chains, savepoints, COPY, DDL and failing statements, with Flush and Sync anywhere, and each way to set a request id |
| Further faults | Cancel requests, statement timeouts, and lost connections whose sessions keep running |
| Recovery | Look-ups, and resubmissions that are equal, changed, concurrent or by another user |
| `SessionModel` | Divides the statements into transactions by the rules, and checks refusals, commit points, warnings and the transaction status |
| `PipelineOracle` | Each commit is one of those transactions, and leaves the rows of a serial replay. Results that rolled back held in one state. Look-ups and outcome errors are true at the end |
