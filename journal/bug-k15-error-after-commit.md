# An error that means "nothing was written" followed a commit

Found by the independent testers of transactions and of histories, both models. An atomic batch committed, and then failed with 57014, 53200
or 0A000 while the rows of one of its statements were sent.

## Cause

The results of a round are sent after its commit. Only the rows of a write were exempt from cancellation and from the memory pool, and the
type `record` was refused only when its first value was encoded. `CommitSequence` and `CommitRound` could also throw after a commit, and the
termination of a stalled client always had the code 53000.

## Fix

Every result of a committed transaction is exempt, also when its portal is resumed, and a `record` column is refused before its statement
runs. Any failure that remains becomes 40003 (`CommittedResults`), as does a retryable reason for ending a session whose pipeline has
committed.

A timeout no longer stops the rows of a committed batch. They are already computed, and `StalledClientPolicy` still ends a client that does
not read them. A query with a `record` column now fails even if it has no rows.

## Test

`CommittedResultTest` and `RandomPipelineTest`. A row whose encoding would take more than a quarter of the heap still needs the pool, and can end in 40003.
