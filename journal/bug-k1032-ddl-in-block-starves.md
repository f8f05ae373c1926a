# K1032: DDL inside BEGIN starved beside other DDL

**Found by** the replays of recorded histories, in which blocks with DDL waited 70 to 150 s in every seed. That had been put down to saturated cores.

**Symptom.** Beside six sessions that created and dropped tables, `BEGIN; CREATE TABLE` reached its timeout of 15 s in five of five attempts, while 1,170 to 4,462 other statements committed. `tidemark.statements` showed it as processing, without an attempt.

**Cause.** DDL in a block first reserves its ids in the shared catalog. That was a loop over single attempts, each a new round with a new age, so it never got the catalog reservation that the other sessions passed among themselves.
The removal of a rolled-back block's drafts and the first step of `purge_outcomes` had the same loop.

**Fix.** All three stay in one round, which builds its catalog again after each mismatch. The same block then took 1.6 s on saturated cores, during 10 other statements.

**Cost.** Such a round can now delay other DDL by its reservation, as autocommit DDL does.

**Test.** `CatalogContentionTest`, which counts the competing statements in a simulation.
