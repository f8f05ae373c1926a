# Wrong and inexact results of window frames

**Found by** the independent testers of the planner and of suspected bugs, models.

| Symptom | Cause | Fix |
|---|---|---|
| A floating-point sum depended on the order of the rows, and overflowed outside its frame | A tree of rounded partial sums | `FrameSums` moves one `ExactSum` from frame to frame. That class moved to the module `sql` for it |
| `ntile` was NULL for a partition whose first argument was | It read only that row | It starts at the first other row |
| An infinite RANGE offset gave wrong frames for infinite keys, a large one overflowed, and NaN was accepted | The bound was a plain sum | `FrameBinder` spells out PostgreSQL's cases |

The first attempt let an infinite offset always give the infinity of its own direction. PostgreSQL instead lets the undefined difference exclude no number, which differs for `'infinity' FOLLOWING` as a start.

The first two change what a plan computes, so they are the new functions `sum#2` and `ntile#2` of cluster version 6. The third uses only existing operators.

**Cost.** A floating-point frame sum rounds a wide integer for each row; this was not timed. Materialized views with such windows are rebuilt at the raise.

**Test.** `FrameSumsTest` and `repeated-keys.sql`.
