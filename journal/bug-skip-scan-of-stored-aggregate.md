# A view lost groups if its WHERE was a range of two indexed columns

Found by an independent tester, a model, in a random comparison with PostgreSQL. No release had it.

- **Symptom.** With an index on `(state, due)`, a read of the whole view `SELECT depot, count(*) FROM parcels WHERE state = 1 AND due > 2 GROUP BY depot`
  returned no rows, or only some, once the replicas had stored its groups. So did `(state, due) >= (1, 2)`. Reads by `depot` were right, and so was the stored data.
- **Cause.** Such a read names both the stored groups and the range of the table that stands for them. `PrefixEnumerator` took that range for a skip scan, and divided
  the keys of the groups by a column of the table.
- **Fix.** It leaves a path through an aggregate as it is.
- **Test.** `ReplicaModelTest`, whose reads of all stored groups now also have a range of two columns on the table. The views of `RandomPlanTest` have no WHERE.
