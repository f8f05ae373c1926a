# K309: an aborted resubmission of a large COPY got no answer

**Found by** the independent tester of clients, a model. 0.3.0 has it too.

**Symptom.** A COPY of over 4 MiB under a committed request id stayed in `staging` after the client's CopyFail.

**Cause.** After the error, the comparison with the recorded outcome needed the hash of the data, and `CopyInput` waited for more of it.

**Fix.** `CopyInput` keeps the error that ended its data, and every later read throws it.

**Test.** `ResubmissionTest.answersAbortOfResubmittedLargeCopy`.
