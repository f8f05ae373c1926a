# A resubmission got TM002 if it was pipelined differently

Found by the independent tester of histories, a model. A block with a SELECT was sent statement by statement, and then again as one
pipeline.

## Cause

An outcome holds only the queries that were sent together with the commit. `OutcomeReplay` compared any other with the next write.

## Fix

A query gets its stored rows if the outcome has its digest, and otherwise runs on the committed state (`RepeatedQuery`), as it already did
inside BEGIN. A resubmission that differs only in a query therefore no longer gets TM002.

## Test

`ResubmissionTest.answersQueryThatFirstSubmissionSentSeparately`, and `RandomPipelineTest`.
