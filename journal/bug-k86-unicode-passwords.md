# Some Unicode passwords cannot log in

Found by the independent tester who followed up leads, a model.

- **Symptom.** CREATE USER accepts a password with a zero-width space, but libpq cannot log in with it. A soft hyphen alone gives XX000.
- **Cause.** Inferred, not traced: the SASLprep of the server's SCRAM library maps these characters differently from libpq's.
- **Status.** Open; no fix was tried.
- **Test.** `KnownLoginIssuesTest.passwordWithAZeroWidthSpaceLogsIn`, expected to fail.
