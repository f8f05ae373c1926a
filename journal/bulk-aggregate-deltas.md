# Deriving aggregates in bulk

**Problem.** At the brief's load on separate machines, the only action of an operator that missed its goals was a new count view. Its build took about 830 ns of processor time for each row.
The expiry also waits for the sums of the rows that it deletes, and took 700 to 850 ms instead of 110 while that view existed and was being built.

Both profiles ended in the general `Accumulator`, which decodes each row, and in `DerivationBudget`, which read the clock for each. The first guess was that a text key missed `PlainAccumulator`.
It does not: only small transactions used that class at all. Builds, stages and range deletions never did.

| Option | Verdict |
|---|---|
| Use `PlainAccumulator` for chunks, and pass each row that it declines to the general one | Chosen. The sorter already adds up several rows of one group, so the two need no merge |
| Decline the whole chunk, as a small transaction does | Rejected: a chunk's cursor cannot go back, and one long key would cost a megabyte of rows their speed |
| Keep the groups between the batches of a build | Not built. A batch of 1 MiB instead of 256 KiB already has ten rows for each of 2,500 groups |

One node on two cores, 6 million rows in 2,500 groups of an integer and a text, through `psql`. The builds alternated, on a busy machine, so the figures are processor seconds of the threads that derive.

| | Before | After |
|---|---|---|
| Build of the view | 5.4, 5.4, 5.7 | 2.0, 1.9, 1.8 |
| Range deletion of 4 million rows under it | 3.4, 3.1, 3.4 | 1.8, 2.1, 2.0 |

`PlainAccumulatorTest` compares the deltas of both paths, with rows that lack a column, sums that overflow, and a budget that ends every call.
