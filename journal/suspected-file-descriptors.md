# Suspected misuse of file descriptors

A tester saw a checksum mismatch and "Bad file descriptor" on the temporary files of one node process, and suspected a descriptor that was closed twice.
The cause is in the JVM: [K360](bug-k360-wrong-file-descriptor.md).

## Audit

| Suspect | Result |
|---|---|
| Downcalls | `sched_setattr`, `sched_getscheduler`, `getpriority`, `madvise` and `posix_madvise` take no descriptor |
| Descriptors shared by streams and channels | The product never obtains a `FileDescriptor` |
| A close or an interrupt during a transfer of `SpillFile` | JDK 25's `FileChannelImpl` waits for running transfers, also of virtual threads, and closes once. The caller gets `ClosedChannelException` |
| Netty's epoll transport | The product uses no raw descriptor of it. The reported writes to a closed eventfd (netty/netty#9362) need an event loop that shuts down |
| Child processes | A node starts none |
| JRaft | Its source was not audited, because the cause was found first |
| The tester's harness | It only sends SQL. Its `strace` records of two later processes contain no EBADF |

## Reproduction

All on two cores. The programs without a node have a heap of 64 MiB and threads that allocate continuously.

| Attempt | Result |
|---|---|
| A JNI function sleeps for 200 ms, and then calls `GetIntField` | 0 of 15 wrong, presumably because the next collection repairs the handle |
| The same with 5 ms | 46 of 1,000 wrong, 37 of them 0. With `-XX:-UseFastJNIAccessors`, 0 of 1,000 |
| `FileChannel.read` in 8 threads, without any injected delay | 0 of 18 million wrong |
| The same in 1 and 3 threads with the priority of bulk threads, beside 3 allocating threads | 2 of 7 million returned the end of a file that is not empty |
| A node with `field_read_delay.c`, 13 completed sorts and 1,313 inserts | No I/O error |
| A node with that agent and the tester's spilling joins | "Bad file descriptor" twice and a checksum mismatch once in 10 transactions |

The tester could not repeat the errors on a node without a delay, in 444 transactions. One search of issue trackers found no report of the JVM's bug, and we have not reported it.
