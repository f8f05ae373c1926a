# DDL inside a transaction

**Problem.** Flyway, Liquibase, Alembic and Django stopped at their first migration, because DDL inside BEGIN got 25001.

## Decisions

| Question | Options | Choice |
|---|---|---|
| What a DDL statement is | A new kind of step; or a write | A write. Its planner applies the transaction's edits to whatever catalog the evaluator has, so savepoints, the validation of plans, and the digests of an outcome needed no change. DDL without rows is an empty write. Its number of parts depends only on its text, because a resubmission cannot plan it |
| New tables | Private ids, renumbered at the commit; or ids and empty tables that are reserved at once | Reserved. With private ids, any concurrent CREATE changes every plan, a rolled-back sequence leaves its values to the next table, and workers cannot stage rows. The cost is one commit for each statement that allocates an id |
| New columns | Reserved as hidden columns; or known only to the gateway | Only the gateway. A hidden column changes the plans of all open transactions, twice, and stays after a rollback |
| Rows of several widths in one change set | Widen the earlier updates at each ADD COLUMN; or omit trailing missing values | Omit them. Each row then has one encoding, so staged updates cancel, and nothing that is already staged has to change |
| Folding | Send the private catalogs to the sequencer; or never fold | Never. The request lists its reads exactly, so only a matching write causes a mismatch. With the hashes of carried reads, any write to a scanned table would |

A reservation changes the catalog's version but no definition. The edits are applied again only if definitions have changed; otherwise a migration of n statements would plan n² of them.

## One catalog for a block

An earlier attempt planned every statement with the catalog of the snapshot. A write then got 40001 whenever another session had created an index, because its plan differed at the commit.

`SnapshotColumns` instead takes the latest catalog, and restores only the names and the visibility of columns. A statement that shows no changed column has the same plan under both, and commits.
One that does can be answered, and the commit plans it again without the restored columns.

At first that applied to every statement, which broke blocks that PostgreSQL and 0.4.0 run: one that first uses a table after its ADD COLUMN, and writes the new column. A write, or a query that
only the latest columns can plan, now ends the restoration. PostgreSQL's own rule, the columns at the first use of each table, would also let such a write keep its columns; it is not built.

## Foreign keys

A deferred check could outlive its key or its table. PostgreSQL refuses such DDL with 55006. Here the DDL first runs the pending checks of the keys that it drops or replaces, for the last time,
so the final check never has to find a key again in another catalog. It gets 55006 only if one of them fails.

## Rewrites

| Option | Verdict |
|---|---|
| Convert the rows in place | Rejected unbuilt. History, indexes, catch-up and backups would all meet rows of two types under one table id, and a new primary key moves every row anyway |
| A hidden new column, filled by an UPDATE | Rejected unbuilt. It changes the order of the columns, and cannot change a key |
| A new table, filled by one INSERT (chosen) | Staging, catch-up and the checks of keys exist. The INSERT is planned against the catalog before the change, in which the pending table has its unique constraints but no foreign keys |

Views are planned again from their `ViewCreation`, under new ids: with the old ids, `AS OF` would read their empty new storage instead of being refused.

## Timings

Two alternating runs of one psycopg session, against three nodes of 2,000 MB and one PostgreSQL 18. All shared four cores of a machine with a load average near 90, so only the ratios mean much.

| | Tidemark | PostgreSQL |
|---|---|---|
| `SELECT nextval`, median | 3.1, 2.3 ms | 0.04, 0.10 ms |
| Advisory lock and unlock, median | 12.3, 8.7 ms | 0.09, 0.19 ms |
| A block of three DDL statements and an INSERT, then DROP TABLE, median | 71, 59 ms | 5.3, 6.6 ms |
| INSERT of 1,000,000 rows with `nextval` | 7.5, 10.5 s | 1.5, 1.5 s |
| `ADD PRIMARY KEY` of those rows | 12.8, 6.9 s | 0.39, 0.27 s |
| `TYPE ... USING` | 9.1, 3.8 s | 1.05, 0.80 s |
| `TYPE` inside BEGIN | 53000 after 30 s | 1.3, 1.4 s |

The last row is no fault of the rewrite: `INSERT ... SELECT` of the same rows inside BEGIN fails alike. A block keeps up to 500,000 updates for its later statements, which is more than the 105 MiB that
such a node has for statements, and `ChangeRouter` waits for memory instead of releasing them. With one node of 7,000 MB, the same statement inside BEGIN took 2.6 and 3.1 s. A query's `nextval` takes two calls to the leader, one of them for the catalog.

## Generated columns

A generated column is one that is `generatedAlways` without a sequence, and its default is the expression. The binder substitutes the new values into it, so plans, folds and stored formats needed no change.
An UPDATE computes it only if it assigns an input, which keeps other updates in place. The actions of foreign keys bypass the binder, so they may not assign its inputs.
