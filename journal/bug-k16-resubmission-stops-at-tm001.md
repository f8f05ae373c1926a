# A half-committed pipeline could not resume

Found by the independent tester of transactions, a model. A split pipeline lost its connection after a `DELETE ... RETURNING` whose rows the
outcome does not retain. Each resubmission got TM001, which says to treat the request as committed, and its second write never ran.

## Cause

In the protocol an error skips the rest of the pipeline, and TM001 was sent at its statement.

## Fix

The coordinator returns a result that carries the error. The session discards all responses from there on (`DeferredError`), runs the rest,
and sends TM001 at Sync, or the error of a later statement instead. Parse and Close messages in between are reverted, because drivers take
them for skipped.

Completing the statement without its rows and failing at Sync was rejected: a client that reads at a Flush would act on an empty result.

A Flush with no input behind it, a COPY FROM and a block that is open at Sync need the error earlier. It is then TM004 if a write is left
undone, and TM004 follows at Sync if the client had already sent more statements.

## Test

`ResubmissionTest`, and `RandomPipelineTest`, which resubmits random pipelines after a failure at each statement.
