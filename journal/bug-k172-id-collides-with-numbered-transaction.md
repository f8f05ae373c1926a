# A client's id `X/2` collided with the second transaction of `X`

Found by the independent tester of clients, a model.

- **Symptom.** The request `X/2` was acknowledged with the results of `X` and not applied. A look-up of `X` counted it, or fenced it.
- **Cause.** Both had the same key in the outcome tables.
- **Fix.** A client's id that ends like a number is stored with a final NUL, which SQL text cannot contain. Outcome rows have version 10. A row of an earlier version under the plain key counts for both readings, because it does not say which it is. So does the marker of a purged id, which can only cause TM003.
- **Cost.** A look-up of such an id that has not committed writes two fences. A part of a pipeline can no longer be resubmitted by itself under `X/2`: that is a new request.
- **Rejected.** Refusing such ids would break programs of 0.3.0. A new key for the numbered transactions would make every pipeline read both keys.
- **Test.** `RequestIdTest.idWithNumericSuffixNamesSeparateRequest`, `EarlierBackupTest.unescapedIdsKeepTheirOutcomes`. [K173](bug-k173-ambiguous-look-up.md) is the remainder.
