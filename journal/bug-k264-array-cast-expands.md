# K264: a cast of a large array stopped a node

**Found by** the fixer of large values, a model, as a sibling of K261.

**Symptom.** A cast of `numeric[]` to `text[]`, or of `char(n)[]` to `json[]`, ended in `OutOfMemoryError`.

**Cause.** `Casts.mapElements` counted nothing until it had converted all elements.

**Fix.** It counts the result as it grows.

**Test.** `LargeValuesTest.arrayCastCountsPaddingAsItExpandsIt`.
