# Sessions on virtual threads

## Problem

A gateway serves 10,000 sessions whose logic blocks on RPCs. Each runs on a virtual thread, and Netty's event loops only
move bytes. That costs two hand-offs per round trip, and virtual threads are not preempted.

## Where the time goes

pgbench against one gateway of three nodes on a 32-core machine, 500,000 rows, one 3 s run each. CPU time is that of the whole
node, which is also a worker and a log replica.

| Statement | Clients | Per second | CPU µs each |
|---|---|---|---|
| `SELECT 1`, which the gateway answers alone | 64 | 266,000 | 46 |
| Point read, prepared | 64 | 46,400 | 144 |
| Point read with literals | 64 | 47,700 | 143 |
| Point UPDATE, prepared | 256 | 39,100 | 199 |
| Point UPDATE with literals | 256 | 33,300 | 252 |

One client sees 0.2 ms for `SELECT 1`, 0.8 ms for a read and 2.3 ms for an UPDATE.

In a profile of `SELECT 1`, the session's own code is 15%. The `send` system call is 25%, and waking, parking and scanning by
the scheduler's carriers about 35%. In a read or an UPDATE with literals, normalizing them is 3%. So we did not tune the session code
further. Writing to the socket from the session's thread would save one hand-off, but Netty can close the descriptor at any
time, and a reused descriptor would send one client's rows to another. We did not build it.

## Starvation

With two carriers, three CPU-bound queries delayed a login by about 5 s, until they timed out. Cancel requests need a carrier too.

| Option | Login, a read and an UPDATE |
|---|---|
| Nothing | 7.3 s |
| `Thread.yield()` at every 16th cancellation check | 4.6 to 6.3 s |
| A watchdog that raises the scheduler's parallelism while a probe thread cannot run | 0.2 to 0.4 s |

The machine was heavily loaded in all three. We expected yielding to work. On JDK 25 a yielding thread goes to a submission queue, and
a carrier keeps draining the queue that it last took from, so the computations only take turns with each other. The watchdog
also covers code that never checks for cancellation, such as a sort.
