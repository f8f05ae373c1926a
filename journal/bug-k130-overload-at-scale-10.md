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

**First attempt.** We let small statements pass a waiter that needs the memory of a client that does not read. The queue moved sooner, but subscriptions took
the room, and no more UPDATEs completed to speak of, so the change was dropped.

**Fixes,** by the fixer of memory, a model.

| Cause | Change |
|---|---|
| Every statement waited behind each large one | Four statements of up to a 32nd of the pool pass at a time, in the share of small work. Scans and streams do not, which the first attempt lacked |
| The waiter with priority needed the input of sessions behind it | K232 |
| A session that waits for a permit takes about 14 KiB, and counted 8 | It counts 14 |
| With up to four processors ZGC has one thread for each generation, also while all allocations stall | Such a node allows one for each processor |
| A login waited for every runnable session, and its 5 s included the gateway's own stalls | Its first slices pass a congested run queue, and its timeout counts ticks of its own scheduler |

One run each, on five cores of a shared machine:

| Code | Result | Longest allocation stall | Queue for permits | UPDATEs |
|---|---|---|---|---|
| Before | Passed; node 1 lost the leadership | 1.9 s | 10,000 still waited after 5 minutes | 19 |
| With the first two changes | Stopped by hand | 2.2 s | Empty after about 3 minutes | |
| With all, beside builds on the same cores | Passed | 1.1 s | Empty within 3 minutes | 67 |

No login failed in the completed runs, so they do not show that the last change is needed, and they are too few for a rate of failures.

**Open.** Most UPDATEs still reach their timeout of 120 s, behind 10,000 earlier INSERTs that these cores run at about 80 a second. Scans and statements of more
than a 32nd of the pool still wait 3 s for each queued client that does not read. The heap is still nearly full for 20 s.

One later run, on three cores of a shared machine, passed in 10 minutes: all 200 logins and 20 UPDATEs completed, and the slowest point write took 8.7 s.

The wait behind clients that do not read follows from two rules: large work runs in arrival order, and such a client keeps its memory for 3 s. Whether a queued client will read is
unknown until its result exists. Removing the wait means dropping a rule or spilling unsent results to disk.

**Second attempt.** With a timeout of 0.1 s instead of 3 s, a query of 10 MB behind 40 such clients took 2.9 s instead of 24 s. It was not kept: the wait still grows with their number, and any client that pauses for 0.1 s could lose its session,
although one that paused for 1 s survived that run. Spilling was not built, because the results of this test's clients would take 300 GB.

**Tests.** `MemoryBoundsTest.smallQueryDoesNotWaitForEachQueuedClientThatDoesNotRead`; `MemoryPoolTest.moderateWorkPassesALargeWaiterWithoutDelayingIt`;
`CarrierLoopTest`; `CapacityPoolTest.waiterCountsInTheMemoryPool`; `NodeResourcesTest`; `LoginTimeoutTest`. The last five were seen to fail without their changes.
`KnownMemoryIssuesTest.largeQueryDoesNotWaitForEachQueuedClientThatDoesNotRead` is expected to fail.
