# When the feed needs the changes of each statement

**Problem.** The feed read a transaction's net changes under one definition for each commit. That is wrong when DDL lies between its writes, when a publication
selects operations that the net change hides, and when rows pass unique values to each other. The options were compared by reasoning; only the chosen one was built.

| Option | Verdict |
|---|---|
| Refuse such transactions | Ordinary migrations and purges have a right form in the protocol |
| Log every statement's changes of published tables | Doubles the log for every user of Debezium, and workers that evaluate a sweep would have to do it too |
| Split every update of a unique column | A change of an email address would delete the row at a consumer, with its children |
| Send a net update as a deletion and an insertion if `update` is not published | Real updates would be published |
| **Net changes, with statements' changes only for the tables that need them** | Nothing changes for other transactions. It needs those changes in memory, so it has a size limit |

- **Definitions** travel with the change of the catalog, and become the table's version at that timestamp. So the slot's holds cover a table that is published only within the transaction.
  A table whose writes have all seen one definition keeps its net changes, at any size.
- **Without DDL,** a marker in `$statement_changes` tells the reader to skip a table's net changes. The sequencer decides that for a small transaction, because a fold can change its rows.
- **A reload past the limit** has a second marker, which splits all net updates. It does not resend a row that is identical.
- **Unique keys** are ordered when the feed is read, because one `UPDATE SET code = code + 1` has no order of its own. A buffered transaction is sorted topologically. A larger one collects
  the released values in a Bloom filter, and splits the updates that may acquire one. Each such update takes two positions, so the count does not depend on that decision.

**Cost.** Those tables' changes are logged twice. A transaction with DDL that needs them is staged, and so is a statement whose cascade may delete its own insertions. The updates of unique keys
in a large transaction are read up to three times. None of this was timed.

Changed primary keys and transactions past the limit came later; see [K772](bug-k772-partial-publication-omits-changes.md).
