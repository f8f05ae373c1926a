# A read of a dropped table stopped the sequencer

**Found by** the independent tester of commits, a model.

**How it showed.** COMMIT stopped two leaders in a row after a statement that had timed out in a savepoint had read a table that was then dropped.

**Cause.** The read stayed in the request, and `FoldEvaluator.isFarBehind` looked its table up outside any handler.

**Fix.** The sequencer refuses such a request with 40001 instead of reserving for it. This is the backstop for any gateway that sends one.

**Test.** `ReservedReadsTest.readOfDroppedTableIsRefused`.
