# Disconnects make the memory pool's count negative

**Found by** the independent tester of clients, a model.

**How it showed.** After clients disconnected with large messages in flight, the metric of used bytes stayed negative, so the pool admits that many
bytes beyond its capacity.

**Cause.** A session counts its unsent output with Netty's `bytesBeforeWritable`, which is `Long.MAX_VALUE` for a closed channel. The session's count
overflowed, and the pool released its bytes twice. Each loss had the size of what the session held.

**Fix.** A closed channel has no unsent output. We first suspected the JIT compiler, but the count also went negative without C2.

**Test.** `MemoryBoundsTest.disconnectsLeaveUsedMemoryNonNegative`.
