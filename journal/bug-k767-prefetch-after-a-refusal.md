# A pipeline that had filled the memory pool hung for hours

**Found by** the developer of the [accounting of foreign keys](bug-k503-uncounted-foreign-keys.md), a model, with 60,000 INSERTs that each set 30 foreign keys, in pipelines of 1,000 inside BEGIN.

**How it showed.** After 12,000 statements the session gave no answer for over five minutes, and kept the pool full.

**Cause.** A statement that reads no table keeps a refusal of memory as its error. `ReadPrefetcher` went on to the next statement, so each of the pipeline's statements waited for its own refusal.

**Fix.** The prefetch ends at the first statement that fails.

**Cost.** None.

**Test.** `ReadPrefetcherTest`.
