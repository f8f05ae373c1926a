# Stalls after a failure

The check before release 0.3.0 had 226 operations at the client's socket timeout of 20 s, write stalls of 19.5 s, and statements of 11 and 13 s around a cut link.
Killing the leader cost 1.1 s, against a goal of 0.5 s. The first guess was one cause: some call between nodes waits out its timeout. It was wrong. There were five.

The runs below had 3 log replicas, 6 gateways and workers and one generator, each on a machine of 8 cores, with TLS.

## The socket timeouts were the client's

In the old logs the timeouts come in groups, exactly 20 s after a gateway lost power. One cluster lost power at 13:32:55 and had a leader again at 13:33:07.5, but all
sessions stayed blocked until 13:33:15. A machine that loses power sends no reset, and a client that waits for a response sends nothing that could provoke one. No server can fix that.

The workloads now use TCP keepalive, which the manual already asked of clients; their timeouts and checks are unchanged. A history run of 272,646 statements then went through
four partitions, a pause, and the power loss of one gateway and of all nodes, and no operation reached the timeout. The longest write stall was 11 s: the time from the power loss of all nodes until they served again.

## The statements of 11 and 13 s did not need the fault

That run still had three statements of 12 s, two of them just after a link was healed. A build that logged each slow commit round showed such rounds before any fault:

- Most slept for a reservation on a whole table. Those may take 5% of a table's time, so one that lasts 500 ms, as during a fault, empties the bucket for 10 s. The sequencer told waiters to
  sleep for all of that, although an attempt without a reservation often succeeds. They now try every 100 ms.
- The others were large statements in the first 40 s after the start, which caught up 3 to 33 times on cold JVMs. They still take up to 12 s.

| Two clusters on the same machines, 100 s, each log replica cut off from the gateways in turn | Sleep until the refill | Retry every 100 ms |
|---|---|---|
| Longest single sleep | 5.0 s | 0.1 s |
| Atomic pipelines, p99; p99.9 | 1.2; 7.9 s | 0.4; 2.4 s |
| Split pipelines, p99; p99.9 | 0.5; 3.1 s | 0.5; 1.5 s |
| Single writes, longest | 3.6 s | 2.6 s |
| Sweeps, longest | 12.0 s | 11.7 s |

Bounding the bucket's debt instead was rejected, because slow holders could then defer small commits for a third of the time.

## A silent worker was tried again every 250 ms

A gateway avoided a slow worker for 250 ms, but waits 400 ms before it hedges a page of a scan. So a scan paid 400 ms again and again, and a staged commit also waited 1 s for that worker to sort.
A suspected worker now gets only a copy of one request every 250 ms, for which nothing waits, until it answers in time. This was found by reading, and not timed by itself.

## A cold leader

| `freight` at 6,000 corrections/s, one fault each | Until the new leader led | Longest correction |
|---|---|---|
| Before: killed; the new leader had never led | 266 ms | 1,245 ms |
| Before: killed; a split vote, and a leader that had led | 462 ms | 643 ms |
| Before: paused; the new leader had never led | 694 ms | 1,409 ms |
| After: killed; the new leader had never led | 195 ms | 375 ms |
| After: killed; it had led | 120 ms | 418 ms |
| After: paused; it had never led | 655 ms | 885 ms |

The time after the election was 0.7 to 1.0 s on a JVM that had never led, and 0.2 s on one that had: it loaded and interpreted the sequencer, the planner's decoder and the evaluator under a backlog.
Followers now order a sample of the leader's requests. Each sample gets a new sequencer, because the rows of a sparse sample contradict each other, and is ordered twice, so that it is also folded. Synthetic requests
were rejected, since they would not load the code of the users' plans.

## The election

Followers checked their timeout every 83 to 116 ms, and now every 31 to 44 ms. That makes crossing pre-votes more likely, and a split vote costs 200 ms, so the follower with the lower address briefly refuses an equal pre-vote.
A timeout that adapts to the leader's jitter was considered and not built: the goal for a pause is met with 500 ms, and these machines do stall for 200 ms.

After an election every cursor used to avoid its follower for 3 s, because the new leader delivers first. It now returns if the follower delivers within 50 ms.

## At a higher load

| 24 workers, 30,000 corrections/s, 400,000 events/s | Until the new leader led | Longest correction | The median is back after |
|---|---|---|---|
| Killed; the new leader had only ordered samples | 442 ms | 2.3 s | 8 s |
| Paused; the new leader had restarted 30 s before | 509 ms | 1.6 s | 5 s |
| Cut off; the new leader had led | 680 ms | 1.4 s | 2 s |
| Killed; the new leader had led (another run, 6 million shipments) | 66 ms | 0.7 s | 1 s |

So the goals are missed at this load. Samples load the code, but 3,000 probably do not reach the optimizing compiler, and this load takes 55% of a warm sequencer thread, so a backlog drains slowly. A build with 25,000 samples was run, but a replica that
had already led won its election, so the gain is unknown. It kept a follower's thread 13 to 41% busy for two minutes, and was not adopted.

Killing a gateway costs its sessions 0.8 to 1.8 s, with and without these changes. All of them reconnect at once, with TLS and SCRAM, and look up their outcomes. That was not profiled.
