# OverloadTest at scale 10: a node stopped, logins fail, and few large statements complete

**Found by** a developer, a model, who restored the timeout of the test's writes.

**How it showed.** Node 1 stopped with `OutOfMemoryError` after the idle clients had disconnected, and 4 of 3,000 UPDATEs completed. Four more runs followed,
with 15,000 sessions on a heap of 1 GiB, and three nodes and the clients on four cores:

| Code | Result | UPDATEs |
|---|---|---|
| Before the fixes of K75 and K76 | 5 of 200 logins failed | 9 |
| With them | 1 login got 57P03, and the point writer of node 1 ended with an error that was not recorded | 8 |
| With the attempt below | Passed | 10 |
| With the fix of K132 | Passed | 4 |

**Causes.**

- The `OutOfMemoryError` did not repeat; only the two passing runs reached the disconnects. K76 would explain it, because each such disconnect could
  release its session's memory twice. That is an inference.
- In the first 20 s the heap is full, and allocations stall for 0.7 s. In both failed runs node 1 lost the leadership of the log, and a login waits only 5 s for the leader.
- An UPDATE sets its timeout first, so nearly all queue behind the 10,800 statements of idle clients, which have none. That queue advances by one unread result
  of 30 MB in 3 s. It also stood still for about 10 s at times, the timeout of a waiter with priority. Statements of disconnected clients stay in it.

**Open.** We let small statements pass a waiter that needs the memory of a client that does not read. The queue moved sooner, but subscriptions took
the room, and no more UPDATEs completed to speak of, so the change was dropped.

**Test.** `KnownMemoryIssuesTest.smallQueryDoesNotWaitForEachQueuedClientThatDoesNotRead`, expected to fail. Only `OverloadTest` at scale 10 shows the failed logins.
