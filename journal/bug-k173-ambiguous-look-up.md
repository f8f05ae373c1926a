# A look-up of `X/2` can report the second transaction of `X`

Open. The remainder of [K172](bug-k172-id-collides-with-numbered-transaction.md), found by the model that fixed it.

- **Symptom.** If `X` committed two transactions and the separate request `X/2` never arrived, a look-up of `X/2` says `committed`. A resubmission without that look-up is applied correctly. An outcome that a release up to 0.3.0 stored under `X/2` also still counts for both.
- **Cause.** The text has two documented meanings, and neither the argument nor an earlier release's row says which applies.
- **Why it stays.** Reading the text only as a client's id would answer `not_committed` for a committed second transaction, and programs that look up each transaction would repeat it.
- **Test.** `RequestIdTest.lookUpOfUnsentRequestIgnoresSecondTransactionOfAnother`, which is expected to fail.
