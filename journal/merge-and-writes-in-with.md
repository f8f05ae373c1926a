# MERGE, and writes in WITH

MERGE is an outer join whose rows become the old and new row of an ordinary write. It therefore catches up like an UPDATE.

| Option for writes in WITH | Result |
|---|---|
| Several statements of one transaction | Rejected. Later parts would see the earlier parts' writes, which PostgreSQL hides |
| A copy of the write's plan for each reader of its RETURNING rows | Rejected. Identity values and row numbers differ between copies |
| One dataflow, in which later parts scan the RETURNING rows as a table | Chosen. That table catches up like any other |

A tester (a model) found two losses in the first version:

- A WITH query with a volatile LIMIT is bound again once it has two references. A write that nothing referenced kept the first binding, so two writes saw
  different rows. Every definition is now bound again.
- `ON CONFLICT DO NOTHING` counted as a plain INSERT, and skipped a row that another part had deleted. It is refused beside another write of its table.

On an overloaded host, three nodes and PostgreSQL 18 on one took 2.4 and 0.5 ms for a MERGE of one row, and 123 and 86 ms for 10,000 rows into 300,000.
Moving 10,000 rows with a DELETE in WITH took 71 and 28 ms.
