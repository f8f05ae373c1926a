# Disconnects make the memory pool's count negative

**Found by** the independent tester of clients, a model.

**How it showed.** After clients disconnected with large messages in flight, the metric of used bytes stayed negative, so the pool admits that many
bytes beyond its capacity.

**Cause.** Not traced. The counter is `MemoryPool.usedBytes`.

**Open.** No fix was attempted.

**Test.** `KnownMemoryIssuesTest.disconnectsLeaveUsedMemoryNonNegative`, expected to fail.
