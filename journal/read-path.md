# The CPU time and the wake-ups of a read

## Problem

The event loops use two thirds of a node in the peak mix. [Read timestamps](read-timestamps.md) has the round trips; this is about the rest.

## Profile

One point read cost the nodes 53 µs with 255 sessions, 70 with 33, and, on four nodes at a fixed 6,000 reads/s, 310 µs. So **batching and warm caches matter more than the code**: at that low rate, the kernel took
47%, half of it in `sendto`, which also delivers the packet and wakes its receiver. A read allocated 13 KB, and no site had more than 9% of that.

| Share of the loops in the peak mix at 6,000 corrections/s, nine nodes | % |
|---|---|
| Sending; receiving and polling | 19; 4 |
| Range reads for views and indexes; reads by key | 19; 4 |
| Codecs | 7 |
| Commits | 7 |
| Dataflows and caches of queries | 7 |
| `WorkerCall`; read timestamps | 4; 2 |
| Protocol messages and results | 9 |
| Virtual threads, Netty, and frames that the profiler could not walk | 18 |

Apart from system calls and range reads, no method had more than 3%.

## The floor

On 32 vCPUs PostgreSQL answers 32 sessions in 0.06 ms, which is two socket hops: 513,000 and 524,000 reads/s, and 356,000 and 400,000 with 256 sessions. A strictly serializable read without a lease has four hops, and so at best half that rate with 32 sessions,
if it did no work. A hop to a sleeping vCPU took about 70 µs, and one to a polling loop about half that. The best arm below reached 0.24 of PostgreSQL with 32 sessions, and 0.5 with 256, where the processors are the limit.

## Options

| Option | Result | Kept |
|---|---|---|
| No dataflow for a query by key (`KeyQuery`); no streams in `WorkerCall`; a cheaper wait in `Cancellation` | By the profile, 8% of a point read. The runs before and after had 72,000 and 77,000 to 79,000 reads/s with 32 sessions, and 172,000 to 175,000 and 182,000 to 189,000 with 256, but on different hosts and with other changes | Yes |
| Decoders composed of method handles ([patch](read-path-composed-decoder.patch)) | About 20% faster, of 4% of the loops. Interpreted, it decodes 550 nested records instead of 1,100, so a cold node could fail to read a deep view | No |
| Pausing a loop until 300 or 600 µs after its last poll, for larger batches | Read p99 of 34 and 33 ms against 40 to 72 at 7,000 corrections/s; with three loops 55 and 53 against 56 to 68. Within the noise, because a busy loop already batches. It would slow every closed loop | No |
| Packing sessions onto fewer loops | With 1, 2, 4 and 8 loops per node, 32 sessions read 45,000, 47,000, 61,000 and 79,000/s. The guess that busy loops would beat sleeping ones was wrong | No |
| Polling for 100 µs before each sleep | 127,000 against 77,000 to 79,000 reads/s with 32 sessions, and 6,400 against 3,100 with one. No change with 256. UPDATEs fell from 16,100 to 14,300/s, and `freight` used 2 more cores for nothing | Only under `SpinPolicy` |
| Combining a gateway's reads for one worker into one call | Built later, as [look-ups](look-ups.md). At first not: the transport already writes all waiting calls of a connection at once, and between hosts holds them back to fill a packet. What would remain is a frame and a future per read | No |
| Reads prefer the replica in their zone | It also puts a gateway's reads for a group on one connection. Not measured | Yes |

`SpinPolicy` then polled only on a loop with at most 8 sessions, whose recent waits were short, that was not preempted, and that has not just committed. With three nodes and the client on four shared cores:

| Per second, without; with | 1 session | 6 | 24 |
|---|---|---|---|
| Reads | 3,650, 3,660; 7,820, 5,640 | 13,100, 11,100; 19,400, 24,400 | 23,400, 19,900; 26,900, 25,400 |
| UPDATEs, before the rule for commits | 940, 760; 920, 650 | 2,750, 2,920; 2,270, 3,060 | 5,740, 6,080; 4,720, 5,150 |

A repetition with that rule was useless, because the rates still rose fourfold from the first run to the last. [On 32 cores](look-ups.md#point-reads) it gains 60 to 70% with 32 sessions.

## Long work on the loops

The watchdog needs 2 to 4 ms to notice a long slice, and the session returns to its loop after eight short ones. A session now leaves at once when it receives a page of over 128 KB or a message of over 32 KB.
Point reads beside a repeated sort of 30,000 rows had a p99 of 2.8, 3.8 and 3.8 ms with that, and 5.9, 2.6 and 5.2 without, on a loaded machine. That shows no certain gain. It was not measured in a sweep.
