# Queueing the writes of a pipeline

## Problem

In split mode every UPDATE is its own transaction. Committing each when its Execute arrives makes a pipeline of 50 UPDATEs
cost 50 replication rounds. Yet results, errors and the effects of later messages must look as if each had run alone.

## Options

| Option | Cost of 50 point UPDATEs | Verdict |
|---|---|---|
| Commit at each Execute | Not built. One UPDATE takes 2.3 ms, so about 115 ms | Too slow |
| Read the whole pipeline up to Sync, then run it | One round | Rejected unbuilt: Parse depends on DDL and SET before it, a Flush or COPY needs answers early, and the input is unbounded |
| Handle each message on arrival, queue only the writes, and hold back the output behind them | 4.7 ms | Chosen |

Measured with one pgbench client, prepared statements, three nodes on one 32-core machine, one 3 s run each.

## What queueing has to hide

- Responses to later messages are cut out of the output buffer and stored with the next queued statement. A failure drops them.
- A Parse or Close behind a failing statement has already happened, but drivers assume that it was skipped, and would meet
  42P05 on their next Parse. Each queued statement therefore carries undo actions.
- Anything else with an effect first answers the queue. A fuzz test runs random pipelines twice, once with a Flush after every
  statement, and compares transcripts and commits. It found the one case that we had missed: BEGIN behind a failing INSERT
  took effect and left the session in a failed transaction block.
- An atomic batch that ends in a Parse error or ROLLBACK still owes the results of its earlier statements, or the driver blames
  the wrong entry. They are evaluated in a commit round whose last step always fails.

## Known cost

A SET between writes ends the round, so a pipeline that sets a new request id before every UPDATE pays one round for each.
One id for the pipeline names all of its transactions and avoids that.

## Rules and constants at b39bb77a

- Writes that have already arrived share one replication round. A query, a SET, a Flush or 1,000 queued statements end the round.
- The queries of one transaction share a snapshot and see its blind writes. If it also writes, the commit fails with
  40001 unless their results still hold. A query after an R sees that R.
- BEGIN ... COMMIT holds queries, blind writes, `TRUNCATE` and DDL. If another transaction takes a key first, COMMIT fails with 23505 or 40001.
- COMMIT and ROLLBACK in a pipeline without BEGIN end the implicit transaction, with warning 25P01.
- DDL outside BEGIN acts like an R: it commits with the blind writes before it, or rolls them back. If it reads writes that are too large for memory,
  it needs their temporary file, and gets 53000 if the gateway could not write that.
- A syntax error anywhere in a simple Query fails it before any of its statements runs.
