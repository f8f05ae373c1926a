# Independent tests of the last fast paths of 0.5.0

A second tester, a model that wrote none of the code, compared 363031e1 on three nodes with PostgreSQL 18. Tables had at most 120,000 rows. It found no loss and no wrong answer.

| Change | Tried |
|---|---|
| Ordered aggregates and windows that sort by prefixes | 1,729 statements over 13 key types, 756 of them on views after writes |
| Offsets that replicas count, and one seek per group | About 1,570 statements, and 120 reads during 350 updates of the whole table |
| Backups in blocks | 4 restores, one of them from 0.4.0; 11 damaged files, all refused; 4 kinds of interruption. They had about 11 MB, which reaches neither the sync after 32 MiB nor a restore transaction of 16 MiB |
| The preparation of a stage's last chunks | 107 rounds, 47 of which failed on purpose, and 45 large updates across 3 kills |
| `OVERLAPS`, slices, `jsonb_to_recordset` and related functions | 2,326 statements |

These small differences remain:

- A column of `jsonb_to_recordset` that the query does not use is not converted, so its invalid value raises no error.
- `a[1][1:2]` gets 42804 instead of 0A000. A `"char"` column of `json_to_recordset` keeps all of `é`.
- `backup create` leaves its temporary file after SIGTERM, and `backup verify` accepts a byte after the trailer.
