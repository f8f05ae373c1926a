# The memory of foreign keys was not counted

**Found by** the independent tester of writes and schema changes, a model.

**How it showed.** Nodes with heaps of 1 GiB ended with `OutOfMemoryError`:

| Trigger | Cause | Fix |
|---|---|---|
| A fold of 7,000 INSERTs into a table with 30 foreign keys | The sequencer compiled every key for each statement, outside its budget | Links and insert rules exist once for each catalog. A fold pays for each check and key |
| 59,000 INSERTs with 20 foreign keys in one transaction | Each statement kept an uncounted check for every key | A check is created at its first key, and counted |
| A cascade over 450,000 rows with 50 short values | `Cascades` counted encodings, but its rows kept their decoded values | It retains only encodings, and counts errors too |
| 823 different DELETEs of a table with 200 children | A plan's weight omitted its links | The weight includes them. A link without an action compiles no checks and retains no definition |

**Siblings.** Comparing weights with class histograms showed that 22 of 25 kinds of plans retained more than their weight once the catalog had changed, because they keep
whole definitions. Both caches of plans now count those, from the size of their encoding, which a new component cannot bypass. A plan of a transaction with DDL keeps its
whole catalog, so the gateway's cache is emptied at each change of the catalog. Reading the counts of parents held a copy of all keys, and now holds 8,192.

**Wrong guess.** The first sizes were measured with compressed references, and were up to 17% too low on a node, whose collector has none. The tests now use a node's object layout.

**Rejected.** Sharing links is not enough, because plans outlive their catalog. Charging definitions to sessions too would refuse prepared statements and queries for memory that they share.

**Cost.** A cached point statement weighs about 10 KB, so fewer plans fit. A fold that creates more than about three checks for each of thousands of statements is a mismatch, and its gateway catches up.
That repeats every check, and may outlast a reservation: 7,000 INSERTs with 30 non-null keys each and an increment of a hot counter committed after 16 s in one run, and got 40001 after 180 s in one on overloaded cores.
With five keys they took 0.9 s.

**Test.** `ReferenceMemoryTest` and `PlanCacheMemoryTest`.
