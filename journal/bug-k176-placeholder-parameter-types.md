# asyncpg could not resubmit a write after its column was dropped

Found by the independent tester of clients, a model.

- **Symptom.** The driver refused an integer argument with "expected str, got int". It cached the statement, so new requests failed too after the column was added again.
- **Cause.** A write that no longer plans gets a placeholder, which described every undeclared parameter as text.
- **Fix.** An outcome records the parameter types of each statement for which the planner inferred one other than text, and the placeholder takes them from there. A placeholder that was described gets "cached plan must not change result type" once it plans with result columns, so the driver prepares it again.
- **Cost.** About 15 bytes of an outcome for each such text, and 2 for each of its parameters.
- **Test.** `check_asyncpg.py`, which `DriversTest` runs. [K179](bug-k179-unrecorded-parameter-types.md) is the remainder.
