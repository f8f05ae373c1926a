# K1012: a write got 53100 while its space was being released

**Found by** CI, as the [one failure of `FullDiskTest`](intermittent-tests-0.5.0.md) with "25 MiB free". The fixer of full disks, a model, found two more causes. The failure itself did not recur in six runs.

**Symptom.** A trace of each heartbeat after the DELETE showed 57 MiB that were neither history, released nor free, on the one traced node in at least three of those runs, for 0.2 s.
If two of three nodes report that at once, growth is refused instead of delayed, until the next limits arrive. By then the nodes can already show the free space.

| Where the bytes were | Now |
|---|---|
| The history had expired, but the merge that drops the deleted rows was queued or running. On a large table that takes minutes | What such a merge will free counts as released from its planning on |
| The runs were deleted, but the checkpoint that is retained for `force-rejoin` still linked them, until a heartbeat showed that the log replicas had reached the next | Those links count as released for 5 s |

Counting the links without a limit was rejected: while a log replica is down they stay, and only a refusal makes a worker give them up.
Making the test wait for the limits was rejected too, because clients would still get the error.

In four more runs, no report of any node had less than 53 MiB in these three categories together; before, it was 25.

**Cost.** While such a merge runs, a write waits up to 10 s before it is refused.

**Test.** `ReleasedSpaceTest`. The planted bugs are `disk-unreported-merge` and `disk-unreported-links`.
