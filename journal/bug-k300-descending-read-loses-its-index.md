# A descending read that lost its index skipped the rest of its partition

Found by `ReplicaModelTest` in one run of CI. The fix of K80 caused it, so no release has it.

- **Symptom.** `SELECT id FROM t WHERE d = 1 ORDER BY id DESC LIMIT 2` returned other rows than the last two if its index on `(d, n)` was dropped meanwhile, or if its next page went to a replica that was still building that index. On one node with 1.5 million rows and three readers, 5 DROP INDEX statements gave 12 wrong answers, and none after the fix.
- **Cause.** The read continues on the table with a token whose position is empty. A descending scan took that position as its upper bound, and so found no keys.
- **Fix.** `PageToken.getRemainingKeys` treats an empty position as the start in both directions. A descending scan never ends a page there, because its position is above the lower bound.
- **Test.** `ReplicaModelTest.readsThatLoseTheirIndexMatchModel`, which fails without the fix. The other properties have fixed seeds too, but reach this path only if the background build of an index is late on one replica. The new one takes the index away at random pages.
