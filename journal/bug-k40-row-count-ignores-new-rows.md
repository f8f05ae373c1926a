# K40: count(row) in a view stopped counting after DDL on another column

**Found by** the independent tester of views, a model.

**Symptom.** After DROP COLUMN or DROP NOT NULL of a column that the view did not name, `count(h)` over a left join ignored new rows.

**Cause.** The plan tells a match of an outer join by the first NOT NULL column of the optional input, and did not record that it reads this column.

**Fix.** `WholeRows` records it, so such DDL is refused while the view exists, and ends a subscription. The upgrade plans views that were already hit again.

**Test.** `StoredDefinitionTest`.
