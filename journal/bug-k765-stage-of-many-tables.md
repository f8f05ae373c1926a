# A stage of hundreds of tables could exhaust a worker's heap

**Found by** the independent tester of large statements, a model, by reading. Six runs of that tester on a cluster did not outrun the checkpoints, which free this memory.

**How it showed.** In a replica of a worker with 64 MiB, the chunks of 300 tables stayed on the heap, however large their sum. The commit of 100 tables with 2,000 rows each then put all rows into the memtables.

**Cause.** Two thresholds applied to each table and partition, and not to their sum: chunks were not sorted below 256 KiB, and up to 96 KiB were committed through the memtables.

**Fix.** Once the unsorted chunks of a worker take twice their share, a replica that receives another one sorts all of its own. The commits of one log entry apply at most an eighth of the
limit on memtables, and sort the rest.

**Cost.** Such a stage writes more and smaller runs.

**Test.** `ReplicaMemoryTest`.
