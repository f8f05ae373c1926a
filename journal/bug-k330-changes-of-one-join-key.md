# K330: the catch-up of an outer join needed all changes of one key in memory

**Found by** the fixer of sweeps, a model, from a lead in the code.

**Symptom.** On a heap of 1 GiB, a large write with a left, full or anti join failed at COMMIT after another session had inserted many rows with one join key:
with 53200 for 900,000 rows, and with 53000 after 35 s for 3 million. The node stayed up, and nothing was written.

**Cause.** Whether a left row gains its first match depends on all changes of its key, so one slice has them all. The slice spilled, but the join read
the key back whole, and collected the output of a left row in one list.

**Fix.** A spilled slice is streamed through `SpilledMatches`, like the rows of a load since K270. The commits after 3 million rows take 10 to 26 s.

**Cost.** A spilled slice uses no thresholds, and a key that exceeds the statement's memory is scanned once per left row.

**Test.** `LargeJoinKeyTest.changesOfOneKeyMayExceedTheMemory`. Without the fix, all of its 16 plans get 53200.
