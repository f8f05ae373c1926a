# A reservation with thousands of reads stalled or stopped the sequencer

**Found by** the independent tester of commits and a reviewer of the code, both models.

**How it showed.** An UPDATE that copies the latest event of each of 12,000 trucks stopped two leaders in a row. With 4,000 trucks it
delayed unrelated commits by seconds. A filter that threw for another session's row stopped the leader too.

**Cause.** A reservation chained one `Predicate.or` per read, and tested every row of every commit against the chain, outside any
budget or handler.

**Fix.** `ReservedReads` keeps at most 32 reads per table: it merges those by equality into sets of keys, and otherwise covers the table. The
filters of one row share a budget, and any failure defers the row. The other steps that only read a request (its queue head, the check by
hashes, the followers' samples) contain their failures too, and a `ColumnIndex` that fails halfway is emptied. There is no handler around the
whole sequencer, which would continue with a half-written entry.

**Cost.** Such a reservation defers more commits than match its reads, within the 5% limit of wide reservations if it covers a range or the table.

**Test.** `ReservedReadsTest`.
