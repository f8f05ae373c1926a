# RPC between nodes

A statement makes 2 to 4 calls, the goal is over 100,000 statements/s, and a sweep sends megabytes next to them. Raft
uses the same transport, so that one TLS configuration covers everything and no port runs a general deserializer.

## Design

- Five lanes, each with its own connections and event loops. Priorities within one connection were rejected: a frame that
  is already in the socket buffer cannot be overtaken, and its encoding would still occupy the shared thread.
- The fifth lane, for the workers' feed, came later. On the replication lane, the leader encoded six responses to workers
  before it could send the next entry to a follower. Its gain was not measured apart from [the loops](session-threads.md).
- Callers put calls in a queue and wake the event loop once. It encodes all waiting calls into one buffer and flushes
  once, so batches form under load without a timer.
- A call to the local node runs its handler on the calling thread, without encoding.
- The server learns a connection's lane from a plaintext preamble, and only then moves it to that lane's event loop and
  installs TLS. That costs a round trip per connection and avoids one port per lane.

## Figures

`TransportBenchmark`: one connection, one event loop on each side, loopback, three warm rounds on a 32-core machine with a
load average of 4.

| Echo calls | Calls/s |
|---|---|
| 100 bytes, 1 in flight | 4,100 to 5,200 |
| 100 bytes, 256 in flight | 760,000 to 812,000 |
| 1 MiB, 4 in flight | 850 to 970 |

One loop carries twice the calls that the whole cluster needs, so throughput got no further work. A lone call takes
0.2 ms, twice the bare loopback round trip, because it wakes four threads instead of two: the caller's loop, the server's
loop, the caller's loop again and the caller. Writing from the calling thread would save one of them, but Netty confines
a channel to its loop.

## Timeouts

Almost every timeout is cancelled, so they live in a hashed wheel. Its first tick of 5 ms cost 0.04 cores on an idle
three-node cluster, which matters on a 2-core machine, and no caller needs that resolution: failover and hedging have
their own timers. The tick is now 20 ms.

With epoll, a connection whose bytes stay unacknowledged for 4 s is closed. Otherwise, after a partition heals, TCP's
retransmission backoff would keep an old connection silent for about as long again as the partition lasted.
