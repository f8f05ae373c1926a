# Sessions on the event loops

## Problem

A gateway serves 10,000 sessions whose logic blocks on RPCs. Each runs on a virtual thread. In release 0.1.0 those ran on
the JDK's shared scheduler, and Netty's event loops only moved bytes. That cost two hand-offs per round trip, and virtual
threads are not preempted.

## Where the time went on the shared scheduler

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

## One carrier for a loop and its sessions

Under `freight` the shared scheduler's carriers used 4.4 vCPUs and waited another 4.4 for a processor, more than any other
kind of thread. In a sweep they waited 16. The options were:

- **Sessions as state machines on the loops.** No hand-off, but the transaction machine, the commit loop and the dataflow
  cursors all block, and would have to be rewritten as callbacks. Rejected without being built.
- **Virtual threads that a loop schedules itself.** The code keeps blocking. JDK 25 has no public interface for this, only a
  package-private constructor, so the JVM needs `--add-opens`, and a later JDK may need a change in `VirtualThreads`. Chosen.

The loop is itself a virtual thread in the same run queue as its sessions. It polls, lets every session that became runnable
run, and then flushes all their writes. Each loop has its own connection to each peer, so a call and its response stay on
one thread. The hedging timeout of a read uses the loop's timer instead of waking the JDK's timer thread.

`freight` at scale 1 on an otherwise idle 32-vCPU machine, with and without this one commit, in alternating runs with probes
compiled in:

| Steady state | Shared scheduler | Loops |
|---|---|---|
| Correction p50, ms | 3.4, 3.1, 3.5 | 2.9, 6.3, 3.7 |
| Correction p99, ms | 10.4, 9.2, 15.0 | 9.8, 365, 13.6 |
| Evaluation of a write, p99 in ms | 5.8, 4.9, 7.6 | 3.8, 15, 4.5 |
| Busy vCPUs | 19.4, 18.7, 19.7 | 16.5, 19.0, 17.7 |
| vCPUs that the host withheld | 0.1, 0.0, 0.2 | 0.1, 1.1, 1.0 |

The gain is about 2 vCPUs of 19. We expected a clear gain in latency too, and these runs do not show one: the host withheld
a processor in two of them, and in the second, large merges ran and the log's `fdatasync` had a p99 of 11 ms.

The change exposed an older defect. A receive-buffer allocator that is set as an option reads once per poll, so a pipeline
that exceeded the current buffer reached its session in pieces, and each piece cost a replication round.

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

On a loop, one computation would stall sockets as well, including the worker's reads on the same node. The watchdog now gives
the run queue a new carrier once a slice has used 1 ms of CPU time while others wait. It counts CPU time because, on a
saturated machine, wall time makes every preempted carrier look stuck, and more threads make that worse. A session that
cost its loop the carrier runs its next eight slices in a pool, so a long statement delays the loop once and not once per page.
At first any slice of over 2 ms of wall time had that effect. On an oversubscribed machine, preempted point UPDATEs then moved to
the pool, which took 10% of a node's CPU.

## Rules and constants at b39bb77a

A session is a virtual thread that runs on the event loop of its socket, and each loop has its own connections to the nodes of its host. There, steps 1, 2 and the acknowledgment stay on one thread. Between hosts, the loops share a connection. A statement that computes for more than about 2 ms, or receives a large page or message, continues in a thread pool, and a loop that has waited behind its sessions for 50 ms serves its sockets on another thread. A loop with a few sessions that send only queries, back to back, polls instead of sleeping, and so uses a whole core. One with 100 or more sessions that is busy for half of the time polls once per millisecond, which saves wake-ups and packets.
