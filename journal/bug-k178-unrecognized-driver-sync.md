# Some Syncs of a driver separated a write from its request id

The remainder of [K171](bug-k171-write-separated-from-request-id.md), found by the model that fixed it. Open behind PgBouncer.

- **Symptom.** Outside BEGIN, the writes after pgJDBC's own Sync ran without the id and without an error, so a retry repeated them. The triggers were a batch's size, generated keys, a batch in simple mode, a statement that was prepared again, and `getParameterMetaData` on a string.
- **Cause.** The gateway knew only the pairs of statements that it had seen in one pipeline.
- **Fix.** `PgJdbcSyncs` computes the estimate by which the driver decides to send Sync, and keeps a statement's position in its string when it is prepared again. A split of a string gets 25P01 as before. On a connection with pgJDBC's startup parameters, any other split resumes the id. Behind a pooler, a replayed pipeline of exactly 255 statements gets TM003, which stops the driver before it repeats the rest.
- **Cost.** A complete request of exactly the size of a split, followed by a call of the same form, sends the same messages as a split one. That call still completes, but counts as `id/n`. It is never answered from a stored result, which could skip it silently. So a resubmission gets TM004 at a split whose next transaction has committed.
- **Rejected.** Refusing every write after a possible split would fail such programs in their first submission, and would stop every long batch halfway.
- **Open.** Behind PgBouncer the rest may reach another connection or gateway, where nothing tells it from another client's write. Only the first part could be refused, and that is a valid request by itself. On a direct connection, a batch with variable-length keys whose first two rows each change the parameter types sends the same messages as two single executions.
- **Test.** `SplitRequestTest` and `BatchBoundaryTest.localIdCoversABatchThatTheDriverSplitsForItsSize`. `idCoversSplitBatchBehindPgBouncer` and `idCoversBatchThatChangesParameterTypesAtOnce` are expected to fail.
