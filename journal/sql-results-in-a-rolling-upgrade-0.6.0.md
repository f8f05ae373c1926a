# Audit of the SQL changes of 0.6.0 for a rolling upgrade

A developer, a model, read the differences from 0.5.0 in the functions, values, expressions and plans of the module `sql`, and in the binding of windows and the DDL of sequences.

Replicas share plans and catalogs, not SQL text. They can diverge only if the same identifier computes another result, or if a plan or catalog holds something that 0.5.0 cannot run.
A gateway that binds a text to another plan of existing operators makes no replica diverge, although the answer depends on the gateway until all are upgraded.

| Change | Where it acts | Result |
|---|---|---|
| Grouping sets (K537, K812, K871), repeated keys (K538), RANGE offsets (K539) | Binder, existing operators | Safe. Views planned below version 6 get planner version 1, so the raise examines them too |
| Frame sums and `ntile` (K539) | New identifiers | Gated |
| Unused sequence values (K540), `statement_timestamp()` | A new component and a new identifier | Gated |
| Sequence names and bounds (K541, K814) | The gateway stores a name in a component that 0.5.0 has. The rule that derives names is unchanged | Safe. DDL on a gateway of 0.5.0 names sequences as before |
| Unused columns of record functions, `least` of `json`, comparisons with `oid`, generated names (K546) | Binder and DDL, existing operators | Safe |
| RENAME CONSTRAINT after SET CONSTRAINTS (K546) | A new component | Gated |
| Dates, `"char"` and `date_trunc` (K546) | Existing identifiers | **Diverged**: [K1140](bug-k1140-casts-changed-under-old-identifiers.md) |
| All changed results, for a subscription that resumes | Its subscriber holds rows of the earlier meaning | **Diverged**: [K1142](bug-k1142-subscription-resumes-across-raise.md) |
| Zones in generated columns and indexes, `nextval` as a key (K583) | Existing operators | Safe. A gateway of 0.5.0 cannot match a conflict target with the WHERE of such an index |
