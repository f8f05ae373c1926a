# A client's id `X/2` is the second transaction of `X`

Found by the independent tester of clients, a model.

- **Symptom.** A separate request under `X/2`, with the same statement as the second transaction of `X`, was acknowledged and not applied. A look-up of `X` counts or fences it.
- **Cause.** Both have one key. The manual allowed any text as an id, and also names the second transaction `X/2`.
- **Why no compatible fix exists.** After `X` has committed two increments, a client sends one increment under `X/2`. If it resubmits the second transaction, as release 0.3.0 documents, nothing may be written. If it is a new request, it must be applied. The user, the messages and the stored state are identical, so either answer is wrong for one of them. Refusing all such ids would break programs that use `order/2` and never `order`.
- **The look-up.** It has the same conflict: a client that lost the second transaction of `X` may send it alone under `X/2`. If the look-up of `X` omitted that, the client would send it again under a new id.
- **Failed attempt.** A separate key for a client's id that ends like a number, with a new version of outcome rows, passed the tester's case. It applied the documented resubmission twice, so it was reverted.
- **Fix.** Release 0.5.0 refuses to assign such an id, with 22023; look-ups of `X/2` stay valid. The refusal opens a request, so the write cannot follow without an id.
- **Stored ids.** The transactions of a pipeline commit in order, so an outcome of `X/n` that is older than its predecessor's is another request's. `Outcome.asSuccessorOf` turns it into a fence for `X`: a write gets TM002, and a look-up stops before it. Only a resubmission that starts in the middle of a pipeline pays a further read. A separate `X/2` that an earlier release committed after `X` still equals the documented resubmission of that release.
- **Tests.** `RequestIdScopeTest.refusesIdThatEndsWithTransactionNumber`, `ResubmissionTest.numberedIdCanBeLookedUpButNotAssigned`, and `EarlierBackupTest.separateRequestWithNumberedIdIsNoPartOfALaterOne` on a backup of 0.4.0.
