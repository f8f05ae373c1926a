# K110: the COMMIT of many UPDATEs by index does not end

**Found by** an independent tester, a model, and reproduced by the fixer of progress, a model.

**Symptom.** 20,000 UPDATEs by a secondary index in one transaction took 23 s, and their COMMIT got 57014 after 70 s, with a timeout of 50 s.
By primary key they took 1.8 s and 1.2 s.

**Cause.** `Overlay.selectUpdates` tested all earlier changes of the table for each read that was not by primary key. A catch-up did that twice for each
statement, without checking for cancellation.

**Fix.** `IndexedChanges` indexes the changes by a read's columns after 16 such reads, for equalities and ranges. The statements now take 2 to 3 s, and the
COMMIT 3 to 5 s. A catch-up checks for cancellation before each statement.

**Cost.** Up to four indexes per table of a transaction, with one or two entries per changed row. Like the overlay's map, they count in no memory context.

**Test.** `IndexedChangesTest`.
