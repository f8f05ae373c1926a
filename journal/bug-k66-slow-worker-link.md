# A worker on a slow link stopped the log replicas

**Found by** the independent tester of durability, a model. After an INSERT of 100 MB, a worker behind 40 Mbit/s never caught up, and the log
replicas ran out of memory.

**Cause.** A cursor polled all replicas after 100 ms without an entry and repeated each poll every 500 ms, although responses of several MiB were
on their way. The duplicates filled the link, and the replicas queued them without a bound.

**Fix.** A cursor has one poll open per replica. It sends a ping on the same connection instead of repeating the poll, and repeats it only if the ping
returns first. After a slow large transfer it hedges later and does not probe. The replica counts unsent responses in a `ResponseBudget` of 64 MiB.

**Cost.** After a slow transfer, a cursor takes twice its duration, at most 10 s, to leave a failed replica.

**Test.** `RemoteCursorTest`. `ResponseBudgetTest` covers the budget, but no test covers its use by the feed.
