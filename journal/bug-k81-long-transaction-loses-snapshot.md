# K81: an old transaction got 72000 on reads of a join view

**Found by** the independent tester of views, a model.

**Symptom.** A transaction older than the retention failed from its eighth read of the view by key.

**Cause.** Readers share corrections at a timestamp up to 4 ms before their own, which the transaction's hold on the history does not cover.

**Fix.** `MaintainedFragmentReader.correctCopy` treats 72000 as "no shared copy", and the reader computes its own corrections.

**Test.** `SharedCopyRetentionTest`.
