# K112: writes that read many changing maxima collapse (open)

**Found by** the independent tester of the fixes, a model. 0.3.0 has it too.

**Symptom.** 200 sessions inserted from all three groups of a view with four or seven `max()` columns, while 20 writers set those columns to random
values. A quarter to 40% of the statements exceeded their timeout of 10 s.

**Cause.** The read of a view computes every `max()`, also those that it does not select, and carries three rows for each group. A fold fails
if the writers have lowered all three, for any of the 12 or 21 maxima. `ReducedReadCache` also drops an entry as soon as it loses one row, so
the cost of a fold grows with its wait, as in [K59](bug-k59-write-reads-max-view.md). With two and four columns, every failed fold ended with
`TooLargeException`, and none with an exhausted budget.

**Failed attempt.** Two variants kept up to four times the rows of a hint in the cache, also after retractions. With four columns and 30 s, they gave
6,722 commits without a timeout and 955 with 142, against 918 with 280 before. The first did not help with seven columns. Neither was kept.

**Open.** Removing the unselected maxima from the plan was not attempted.

**Test.** `ContendedWriteProgressTest.writesThatReadViewWithManyMaximaCommitBesideWriters`, expected to fail.
