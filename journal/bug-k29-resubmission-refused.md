# The resubmission of a committed write got 54000

Found by the independent tester of transactions, a model. An UPDATE that appends 2.5 MB to a row succeeded, and its resubmission was refused
because the row would be too large.

## Cause

A write by key is evaluated while its outcome is read, and an exception of the evaluation skipped the outcome.

## Fix

After any failure that is neither retryable nor a cancellation, `CommitSequence` reads the outcomes at the latest timestamp. That costs such
a failure two round trips, and successful writes nothing.

## Test

`ResubmissionTest.replaysWriteWhoseSecondEvaluationFails`.
