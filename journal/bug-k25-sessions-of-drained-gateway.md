# The sessions of a drained gateway were not listed

Found by the independent tester of recovery, a model.

- **Symptom.** A removed node accepted logins and commits, and no other gateway listed or interrupted its sessions.
- **Cause.** `SessionDirectory` asked only the nodes with the gateway role, but a drained node serves until its process stops.
- **Fix.** It also asks the nodes without roles, once for each address. Closing their sessions instead would interrupt clients before the operator has moved them.
- **Cost.** A list of sessions waits up to 1 s if a drained node's address drops packets, as for any gateway that is down.
- **Test.** `SystemFunctionTest.reachesTheSessionsOfADrainedGateway`.
