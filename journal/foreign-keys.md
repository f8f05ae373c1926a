# Foreign keys

**Problem.** A child's INSERT and a parent's DELETE must conflict without locks, in statements that catch up instead of running again.

| Question | Options | Choice |
|---|---|---|
| Where the check runs | Joins that the planner adds to each write; a table of counts for each parent key; or a pass over the statement's changes | The pass. Joins cannot express a cascade through a cycle. Counts make every child's INSERT write its parent's row, so ingest would conflict with itself |
| What the check reads | The parent's row; or the number of rows with its key | The number. Corrections of a shipment's other columns then never touch the ingest of its events |
| Cascades after a catch-up | Count the reasons of each deletion; or retract and derive again | Retract and derive again. Rows that reference each other keep a count above 0 after their only cause is gone |
| Deferred checks | Counters for the transaction; or a check that belongs to its last statement | The last statement. Savepoints and catch-up then need nothing new |

A tester (a model) replayed 18,600 commits under faults, with deferred checks and cascades of 40,000 rows, and found no orphan and no lost row.

At first `ON UPDATE` ignored a change between equal values, such as `1.0` to `1.000`. PostgreSQL compares the representations of a parent's key, so CASCADE, SET NULL and RESTRICT now do too. Groups and counts still use equality.

| Measured once, with 300,000 parents | Three nodes | PostgreSQL 18, one node |
|---|---|---|
| COPY of 2,000 rows from 8 sessions, with and without the key, rows/s | 212,500; 302,000 | 435,500; 872,500 |
| The same with 35 rows | 26,800; 23,200 | 76,200; 71,700 |
| INSERT of one row, with and without the key, ms | 2.3; 1.4 | 0.4; 0.3 |
| Cascade from one parent; from 1% of them, ms | 3.0; 181 | 1.3; 386 |

The host was overloaded (a load average of 110 on 32 cores), so these show only that no gap is large. The goal of 70% of the rate without the key is not established.
