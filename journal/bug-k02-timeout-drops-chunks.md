# A timeout dropped chunks of earlier statements

Found by the independent testers of transactions, history and commit, which are models.

- **Symptom.** COMMIT succeeded without rows written before the savepoint in which a later statement timed out.
- **Cause.** `Stage` took chunks out of its buffers, and then waited for the throttle or the log before it sent them.
- **Fix.** Such chunks stay in `Stage.unsentChunks` until their request has started.
- **Cost.** None known.
- **Test.** `SavepointSimulationTest` with `WAIT` and `MEMORY`.
