# Named sequences

**Problem.** A dump, Hibernate's default key generator and Django's fixtures need `CREATE SEQUENCE`, `nextval` and `setval`. The leader only had counters for identity columns.

| Question | Options | Choice |
|---|---|---|
| Where the options apply | In the leader's allocator; or as a function of the count | A function of the count, which the plan carries. The allocator, its log record and backups stay as they were |
| `setval` | Move the counter; or start a new one | A new counter, by DDL. Gateways cache counts, and a moved counter would need each of them to confirm. The price is that `setval` is transactional, and slow for a loop |
| Identity columns | Convert them in an upgrade; or let an entry override the column | An entry with the id of the column's sequence, made at its first change. Stored catalogs and the plans of plain identity columns stay the same |
| `nextval` in a write | A volatile function; or the operator of identity columns | The operator, which keeps its values through a catch-up. The binder accepts only the positions where it can attach one for each written row |
| `nextval` in a query | In the plan; or in the session | The session, as for advisory locks. COMMIT evaluates a plan again, and would see other values |

Not built: `currval` and `lastval`, which need the value that a write finally commits; a new increment without RESTART and `pg_sequence_last_value`, which need the current count.
