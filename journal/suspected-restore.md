# Suspected bugs of restores

## An exception in a view's expression

Not reproduced. A backup with a row that overflows the stack in a materialized view restores, and no node stops. Reads of the view give 54001 until the row is
deleted, as in the source. See `RestoreTest.restoresAnEnlargedRowAndARowThatFailsAView`.
