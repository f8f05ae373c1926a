# The initial password revealed which users exist

Found by a review of the promises, by a model.

- **Symptom.** Whoever knew the initial password and had seen its salt could compute the decoy salt of any name, even after that password was changed. Another salt showed that the user exists. This was derived from the code.
- **Cause.** The decoys' key was a function of the initial verifier alone.
- **Fix.** A decoy also depends on the random id of the log, which all gateways know and which neither the SQL port nor the HTTP port shows. A new secret file would have needed a manual upgrade step.
- **Cost.** The decoy salts change once, at the upgrade, and those of real users do not.
- **Test.** `SecurityTest.derivesDecoySaltsFromTheClusterSecret`.
