# K230: transactions kept their decoded array parameters

**Found by** a review of the code, by a model, and reproduced on a heap of 1 GiB by the fixer of memory, a model.

**Symptom.** 200 queries or UPDATEs with a `text[]` of 100,000 letters, in a few open transactions, stopped the node with `OutOfMemoryError`. So did
`string_to_array` of a parameter in a filter. Queries with IN lists of 10,000 numbers counted 53 MB and held about 350 MB.

**Cause.** A transaction keeps the parameters and the filters of its statements, and counted their encodings, while a decoded letter takes 16 times as much.
The text of an array was parsed before anything was counted.

**Fix.** A bound array of many small values keeps only its encoding, as in K132, and so do retained filters. The parser acquires the memory of the elements
first. A large plan that a transaction retains counts its expanded size.

**Cost.** Such an array is encoded at Bind, and decoded again after a major collection.

**Tests.** `MemoryBoundsTest.transactionsDoNotKeepTheirDecodedArrays` and `arrayParameterCountsBeforeItIsParsed`.
