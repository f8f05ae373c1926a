# Admission control

## Problem

Under overload a gateway must delay or refuse, and keep its goodput. The first design had one limit of 1,024 running
statements and a budget for the bytes of client input. Three experiments, on nodes with a 1.9 GB heap, broke it.

| Experiment | Before | Cause | Change | After |
|---|---|---|---|---|
| 30 concurrent INSERTs of 1.6 MB | Out of memory | Parsing peaks at about 350 bytes per token; the plan keeps about 60 | Texts above 8 KiB are lexed first and wait for a planning budget | 2 commit and 28 get 53000, on a loaded machine |
| 600 clients that read no rows of a full scan | Heap full, logins refused | An open scan holds a page per partition | Separate pools for scans and for open large results; small results are read completely | 59 stay open, 457 MB live, point reads work |
| 5,000 clients of point UPDATEs | 4,500 to 5,500/s, against 16,000/s with 1,000 clients | A convoy on the pool's monitor: each virtual thread had to be rescheduled before the next could pass | One thread grants for all callers, without a lock | See below |

A wrong guess: we sized the scan pools for 3 MB per scan, from the 256 KiB page limit. A heap histogram showed 17 MB, because a page of
tiny rows held 11,000 of them at about 125 bytes of objects each. A page now counts at least 64 bytes per row.

We replaced a fair `Semaphore` by our own queue of waiters, because `statement_timeout` and cancel requests must end the wait.
The convoy came with that change.

## Goodput

Closed-loop pgbench point UPDATEs through one gateway of three nodes, on an otherwise quiet 32-core machine:

| Clients | Per second | Mean latency | Errors |
|---|---|---|---|
| 1,000 (two runs) | 36,200 and 39,700 | 25 to 28 ms | 0 |
| 10,000 (one run) | 43,400 | 225 ms | 0 |

While other work kept the load average at 55 to 85, three alternating rounds gave 12,400 to 35,000/s with 1,000 clients, 11,800 to 28,000/s with
5,000, and 6,300 to 14,100/s with 10,000. We have not separated the gateway's share of that drop from pgbench's.

## Rules and constants at b39bb77a

A gateway delays work that it has no capacity for, in arrival order. Each kind of work has its own limit. Statements by primary key and
queries without tables get the retryable error 53000 after 5 s. Other work waits for as long as its queue or that for memory advances, or until its
`statement_timeout`. It gets 53000 once both have stood still for 30 s, or for 5 s if it needs a stream or a large result. Sizes
relative to the heap are those of a node with all roles.

| Limit | Value | Error |
|---|---|---|
| Sessions per gateway | 20,000 (`max-sessions`) | 53300 |
| Writes and queries by primary key, and INSERT ... VALUES, running per gateway; a pipeline's round counts once | 1,024 | 53000 |
| Other writes, and queries by equality on other columns | 1,024 more | 53000 |
| Other queries of tables, until their first rows | 32 per GiB of heap | 53000 |
| Open results of more than 2,048 rows, or of several batches above 2 MiB | 32 per GiB of heap | 53000 |
| Queries without tables, such as those of system views | 256 more | 53000 |
| Streaming COPY (above 4 MiB) and SUBSCRIBE per gateway | 256 more | 53000 |
| Messages, uncommitted statements and prepared statements of one session, which bound a transaction | An eighth of the heap | 54000 |
| Parsing and planning texts above 8 KiB, at about 350 bytes per token | A quarter of the heap for one statement | 54000 |
| Portals, cursors, savepoints and assigned settings per session | 1,000; 100; 10,000; 128 | 54000 |

**Bulk writes yield to point statements.** A write or pipeline with 8 KiB of text, parameters or COPY data is bulk. While over a tenth of a gateway's statements by primary key
take more than 15 ms and 2.5 times as long as an idle commit, it delays the start of bulk writes, down to 512 KiB/s per processor or ten writes per second.
A transaction that has already read or written is not delayed.
