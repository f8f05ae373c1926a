# K235: ON CONFLICT DO NOTHING with several constraints cannot spill

**Found by** a review of the code, by a model, and reproduced on a heap of 1 GiB by the fixer of memory, a model.

**Symptom.** With two unique constraints and no conflict target, 1 million narrow rows complete and 2 million get 53200. Nothing is written, and other
sessions are not affected. With one constraint, 2 million complete.

**Cause.** Whether a row is skipped depends on which earlier rows were, so [one function](planner.md#on-conflict) receives all rows as one array.

**Fix.** `SkipConflictsNode` replaces the array and the function, except for a VALUES list. It sorts the rows and their unique keys in stores that spill, and
needs one bit of memory for each key that several rows have. A catch-up checks only the changed rows and those that gain or lose a key through them, or repeats
the pass if the changes exceed a sixteenth of the rows. RETURNING sorts by the order keys of the input, because an early change would shift all positions.

**Cost.** The rows and keys take temporary disk space. 500,000 rows take as long as before, and 3 million take 26 s on a heap of 1 GiB. EXPLAIN shows `Skip conflicts`.

**Not changed.** DO UPDATE still passes all rows through one array if its SET clause can change the conflict key.

**Test.** `SkipConflictsTest` and `SkippedConflictsTest`, which get 53200 without the operator. On a node, inserts of up to 1.5 million rows beside 30 writers of the source and
the target returned the rows of a sequential model. Those of 300,000 rows had run into their timeout before.
