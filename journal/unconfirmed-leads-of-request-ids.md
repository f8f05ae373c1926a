# Unconfirmed leads about request ids

The independent tester of the fixes of request ids, a model, reported these. None has been confirmed or has a test.

## In the product

- Under faults, a `SELECT *` outside BEGIN once got 40001 with "changed the definition". The tester's replay checker ran with seed 8401.
- SET LOCAL ROLE ends at a commit of split mode, so the pipeline's later writes run as the login.
- After COMMIT AND CHAIN, the point at which TM004 says to resume omits BEGIN.
- A block that was open across `raise-version` got 40001.
- An atomic `setval` that committed on release 0.6.0 gets TM002 when it is resubmitted to 0.5.0.

## In the tests

- `HistorySession` accepts any TM004 after a commit without an id.
- `mayLackResults` excuses any message that contains "cannot be repeated".
- The random test of `ResubmissionTest` abandons a round at TM001 without checking that the row counts differ.
