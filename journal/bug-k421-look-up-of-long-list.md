# K421: a look-up of a long list of keys made almost no progress

**Found by** the independent tester of the core, a model. Release 0.3.0 has it too.

**Symptom.** On 8,000 rows, `WHERE a = ANY ($1)` through an index took 0.1 s with 10,000 values, and did not finish within 20 s with 60,000.

**Cause.** Each page sorts all keys of its read, and did so within its time slice of 20 ms. Once the sort took longer than that, each page visited 32 keys.

**Fix.** The slice excludes the choice of the path, and grows with the number of keys. On one node with three busy cores, 60,000 values take 0.4 s and 200,000 take 1.5 s.

**Sibling.** The gateway compared each returned row with the whole array parameter, so 200,000 matching rows took over 40 s, also by primary key. `SortedArraySearch` sorts a long array once for each statement, and they take 0.9 s.

**Cost.** A page of such a read can occupy a thread for up to 2 s. Each page of 256 KB still carries all keys: through an index, 200,000 matching rows take 6 s, and 600,000 over 40 s. That, and slow writes, remain as [K423](bug-k423-write-by-long-index-list.md).

**Tests.** `indexLookUpOfALongListCompletes` and `comparisonWithALongArrayParameterCompletes` in `LargeQueryTest`.
