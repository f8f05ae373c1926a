# K144: a view and its definition spelled a maximum differently

**Found by** an earlier tester, and reproduced by the fixer of expressions, both models.

**Symptom.** `max` of the intervals `'1 day'` and `'24:00'` gave one in a materialized view and the other in its definition. So did `min`, `1.0` and `1.00`, and `0` and `-0`.

**Cause.** The view takes the first row of an index, which breaks ties by primary key. The aggregate broke them by the values' encoding.

**Fix.** For such types, a query uses the view's look-up whenever that index exists. As in PostgreSQL, the choice can change with the indexes, and a grouping key is any of its equal values.

**Cost.** Such a query reads its groups and then looks their extremes up, which is slower for many small groups: about 4 s instead of 1.4 s for 100,000 groups of 5 rows, on a busy machine.

**Test.** `ViewValueTest.viewAndDefinitionChooseTheSameOfEqualExtremes`.
