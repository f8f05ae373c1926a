# K720: a subscription resumed across `force-rejoin`

Found by the independent tester of the clients, a model.

- **Symptom.** A subscriber had received commits that the override discarded. It resumed without an error, kept those rows, and got retractions of rows that it lacked.
- **Cause.** Nothing recorded which timestamps were lost.
- **Fix.** The first entry after an override logs them as a `LostRange`, which stays in the cluster state for the history retention. `AS OF` in it gets 72000. This needs cluster version 6.
- **Rejected.** Advancing `since` past them would also discard the history that views need to catch up.
- **Remaining.** The range ends at the new leader's clock. Lost timestamps that were ahead of it, after a jump of the old leader's clock, are not in it.
- **Cost.** One volatile read for each snapshot.
- **Test.** `ForceRejoinTest.continuesFromTheSurvivingLogWhenOtherNodesAreAhead`.
