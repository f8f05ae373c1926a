# Privileges

**Problem.** A gateway that may insert events could also drop every table.

| Question | Options | Choice |
|---|---|---|
| The three roles of 0.4.0 | Convert them to grants in an upgrade; or keep them as a floor | A floor, with `RESTRICTED` below. They also cover future tables, which grants do not, and a read-write user's check stays one comparison |
| The default of a new user | Nothing, as in PostgreSQL; or `READ ONLY`, as documented | `CREATE USER` keeps `READ ONLY`, because scripts rely on it. `CREATE ROLE`, which no manual mentioned, is PostgreSQL's |
| What a statement needs | Derive it from the plan; or record it while binding | While binding. The plan has the tables behind views, and lacks those that the optimizer removes |
| When it is checked | At the start; or also with each catalog that plans it | Also with each catalog, after planning. A check before that would pass for a table whose name another one has taken |
| Owners | One for each relation; or none | None. Ownership would have to decide every DDL statement and cascade, and one read-write user runs a team's migrations |

Each statement keeps the current user of its arrival, because it may be planned again after a later `SET ROLE`.
