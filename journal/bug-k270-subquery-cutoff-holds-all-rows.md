# K270: a comparison with a scalar subquery held the whole table in memory

**Found by** the independent tester of sweeps, a model.

**Symptom.** With 1.5 million rows and a heap of 1 GiB, `DELETE FROM holds WHERE created_at < (SELECT cutoff FROM settings WHERE id = 1)` got 53200,
with or without an index. So did a cutoff from `max(created_at)`, and `count(*)` with either condition. Release 0.3.0 has the bug too.

**Cause.** The subquery is the first input of a join without an equality, so all rows of the table have one join key. The second input spilled, but
each probe read all rows of its key back into memory, and collected all its output in one list.

**Fix.** `SpilledMatches` streams the rows of a key that outgrow the memory of an operator, and `JoinMatcher.iterateOutput` yields the output on
demand. That covers all join kinds and skewed equality keys. A key that more than eight left rows probe is still loaded if the statement has room for
it, so a range join that completed before keeps its search by range.

**Rejected.** Putting the subquery second would lose the index range that its value selects, and would not cover several cutoffs or a skewed key.

**Cost.** A key that exceeds the statement's memory is scanned once per left row, so a range join of two large inputs takes quadratic time where it
got 53200. A key between the two memory limits costs up to nine additional scans.

**Test.** `LargeJoinKeyTest` and `SubqueryCutoffTest`. The first replaces the test that expected 53200 for a large key. The small limits of
`DataflowPropertyTest` also stream.
With the streaming disabled, `SubqueryCutoffTest` gets 53200.

**Later check.** Four queries and writes with a range join of 1.5 million by 1.5 million rows, on a heap of 1 GiB, ended within 50 ms of their `statement_timeout`.
