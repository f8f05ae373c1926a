# K1040: an aggregate's layers were never merged while its summary lacked heap

**Found by** a developer, a model, by reading the code. No release has it.

**Cause.** While a build of a `LayerSummary` is due, merges stay below the boundary of the old sums. A build that finds no heap kept those sums, and frequent reads made the next build due at once.
The layers above the boundary then piled up, and past their limit writes would wait.

**Fix.** A failed build discards the old sums, which also frees their heap.

**Cost.** Until a build succeeds, reads pass over all layers.

**Test.** `GroupSumsTest.layersAreMergedWhileBuildsOfTheSummaryLackHeap` fails without the fix.
