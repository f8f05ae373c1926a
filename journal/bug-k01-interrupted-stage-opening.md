# An interrupted stage opening lost rows

Found by the independent testers of transactions, history and leads, which are models.

- **Symptom.** A cancel, timeout, 53000 or 57P03 in the statement that made a transaction staged, then ROLLBACK TO SAVEPOINT and COMMIT, kept 7 of 8,200 rows or stopped all nodes.
- **Cause.** `ChangeRouter.startStaging` marked the transaction as staged and then copied its updates, waiting in between. After an exception the rest was never copied, and the rollback retracted updates that the stage never had.
- **Fix.** Adding an update to the stage (`stageUpdate`, a queue in `Workspace`) can neither wait nor fail. Waiting is a separate step, and `Workspace.openStage`, which every validation and commit calls, drains the queue first. A flag that fails the transaction was rejected, because it makes an ordinary timeout fatal.
- **Cost.** One queue operation for each staged update; not measured.
- **Test.** `SavepointSimulationTest`, which fails each wait, memory reservation and row in turn.
- **The tester's script for 53000** failed once after the fix on an overloaded machine, with 8,192 of 8,193 rows. It expects the last row even if all 100 attempts to insert it are refused, which takes 20 s, and that run took 80 s for one round. It does not print whether they were, so this is an inference. A copy that prints it passed three times.
