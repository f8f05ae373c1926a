# K720: a subscription resumed across `force-rejoin`

Found by the independent tester of the clients, a model.

- **Symptom.** A subscriber had received commits that the override discarded. It resumed without an error, kept those rows, and got retractions of rows that it lacked.
- **Cause.** Nothing recorded which timestamps were lost.
- **Fix.** The first entry after an override logs them as a `LostRange`, which stays in the cluster state for the history retention. `AS OF` in it gets 72000. This needs cluster version 6.
- **Rejected.** Advancing `since` past them would also discard the history that views need to catch up.
- **Sibling.** The range first ended at the new leader's clock, which can be behind the lost timestamps; see [K800](bug-k800-force-rejoin-with-leading-timestamps.md).
- **Cost.** One volatile read for each snapshot.
- **Test.** `ForceRejoinTest.continuesFromTheSurvivingLogWhenOtherNodesAreAhead`.
