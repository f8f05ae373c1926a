# K509: a pipeline got a retryable error after it had committed

**Found by** a review of the unsafe defaults, by a model.

**Symptom.** A pipeline without a request id committed an UPDATE, and then ended with 40001. An ordinary retry loop applied the UPDATE twice. Only the text of the message named the commit.
The hint of TM002 likewise advised a new id, also to the client whose request had committed.

**Cause.** `PipelineHistory` changed only the message.

**Fix.** After a commit without an id, it turns each SQLSTATE that the manual answers with "send it again" into TM004: 40001, 53000, 53100, 53200, 53300, 55P03, 57P01, 57P03 and the 55000 of a fenced session.
The message names the cause, and the hint the statement at which to resume. A shutdown that ends the session between two statements gives 40003, like the other fatal errors after a commit.
With an id the code stays, because resubmitting is then safe. 57014 stays too: drivers map it to their own cancellation, and the manual advises no retry.

The rule belongs to the gateway, so during a rolling upgrade it holds on each upgraded one.

**Cost.** Such a client must handle TM004, or use an id or atomic mode.

**Tests.** `SplitModeTest.neverAsksToRepeatCommitWithoutRequestId` and `neverAsksToRepeatCommittedBlock`. The model of `PipelineSimulationTest` no longer accepts 40001 there, and catches the planted bug `pipeline-retryable-after-commit`.
