# A refused row deleted the committed one

Found by the independent testers of transactions, history and review, which are models.

- **Symptom.** In a staged transaction, a row refused with 54000 and rolled back deleted the committed row with its key, and corrupted indexes and views.
- **Cause.** The size check ran after the update was recorded in memory and before it was staged. The rollback retracted it all the same.
- **Fix.** `EffectBuilder.addOutput` checks the size before the row has any effect. That also covers the corrections that the sequencer folds.
- **Cost.** None known.
- **Test.** `SavepointSimulationTest` with `OVERSIZED_ROW`.
