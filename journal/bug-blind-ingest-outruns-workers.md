# Ingest that reads nothing outran all workers

**Found by** the fixer of overload, a model, who checked whether ingest slows down under overload.

**How it showed.** Thirty sessions inserted batches of 4,000 rows into a table with three indexes and no primary key, on three nodes with four cores. After 50 s every worker was 33 s or more behind the log,
no point update had been answered for 20 s, and a query got 57P03. The heaps were not the problem: in a run with primary keys they stayed level, because a worker stops applying at its limit on memtables.

**Cause.** The only back pressure was the read of each key, which waits for a replica. A write with generated keys reads nothing. `BulkRateLimit` needs answered point statements on the same gateway.

**Fix.** `WorkerLagLimit` asks the workers for their frontiers up to four times a second, while large writes arrive. Those wait, with their [permits](large-write-queue.md), once no replica of some partition has caught up for 0.5 s.
It uses the existing probe, so it needs no cluster version. In the same run the fastest worker stayed 0.4 to 1.8 s behind, and the slowest point update took 3.1 s.

**Rejected.** Waiting for a majority would stop ingest whenever one replica is down and another catches up.

**Cost.** The rate of commits fell from about 95,000 to about 50,000 rows/s, which is what the workers applied. Ingest crawls while the only replicas of a partition replay the log.

**Not covered.** One replica can still fall behind the others: 9 s in that run. One streamed COPY and small inserts are not delayed.

**Test.** `WorkerLagLimitTest`, and the planted bug `backlog-ignores-worker-lag`.
