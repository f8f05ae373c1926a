# An exception in a view's expression stopped all nodes

**Found by** the independent tester of queries, a model.

**How it showed.** One INSERT below a materialized view with `tags = ANY ('{a}')`, `(kind, price) = ANY (ARRAY[(1, 5)])` or
`name ~ pattern` stopped every worker, and again at each restart. Below a join view it stopped one gateway after another.

**Cause.** The binder accepted the two ill-typed forms, which threw `ClassCastException`, and RE2/J overflows the stack on thousands of
optional elements. The apply thread, the builds and the maintainers expected only `SqlException`.

**Fix.**

- The binder refuses the two forms with 42704 and 42804. Records whose field types it cannot see fail with 42804 in `Values.compare`, as an
  error of their row. PostgreSQL reports 42804 only when a row reaches the comparison, and also for `int` against `bigint`, which stays legal here.
- Any other failure of an index or aggregate defers the change on the apply thread and in a staged batch. If it recurs in the catch-up or
  build, the keyspace is abandoned, and reads scan the table. It is never stored as a row's error: a stack overflow depends on the thread
  and the JIT compiler, so replicas would differ and retractions would not cancel.
- A read answers 54001 or XX000, and no longer stops the node on a failed check, because it changes nothing. The gateway tries the other
  replicas before it reports XX000.
- A hidden table whose catch-up fails is rebuilt, and suspended if that fails too. Only catching the error would have repeated the failing
  changes forever, even after the row was corrected.

**Cost.** After such a row, the view is read from its table until the worker restarts, or for 10 minutes if it is a hidden table.

**Test.** `FailingExpressionTest`.
