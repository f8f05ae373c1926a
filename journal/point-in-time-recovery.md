# Point-in-time recovery

History lasts 60 s, so a mistaken DELETE was final after a minute, and the loss of a cluster lost everything since its last backup.

## What to archive

| Option | Objection |
|---|---|
| The backup file, plus the log after its timestamp | The first plan, and wrong. A stage that commits after the backup can have chunks before it. A referenced chunk or a range deletion names rows at a timestamp as old as `since`, even if its stage opens after the backup. Every repair needed a second, logical record of those commits, and a wait of up to 31 minutes |
| Row changes read from the workers' history, as SUBSCRIBE does | Independent of the log's format, but a dropped table cannot be read. The last seconds before a DROP, which is the case that matters most, would be missing. It also loads the workers, and expands every sweep |
| One checkpoint of each partition, plus the log | Chosen. It is how a new replica starts, so it already covers stages and history. The replay runs `PartitionReplica`, and looks at only one record, `CatalogChanged` |

Only the last was built. Range deletions were merged while it was being tested, and needed no change in the replay. The costs: a base backup includes indexes and history
(282 MB for 7 million `freight` rows, against 122 MB for a backup file), and the restoring machine needs disk for one copy of the data. Copying files is cheap enough
for a node, so base backups are automatic, and a gap heals without an operator.

## No index, no position in the log, no timelines

A control record for the archived position was considered, and so were timeline ids as in PostgreSQL. The feed does not tell an entry's term, so an archiver cannot name the timeline of what it reads.
Instead, names carry both ends of a segment, and readers walk backward from the newest: an entry has one predecessor even after `force-rejoin`. Overlaps are harmless, so the choice of
the archiver needs no fencing. This assumes, as the workers' rollback does, that entries after an override have later timestamps than the lost ones. If a clock breaks that, a replay can
fail with "no archived entry follows"; it checks every link, so it cannot return a wrong state.

## Holding the log

The first rule kept at least the last 30 s when the disk was short. But JRaft truncates up to the snapshot before the newest, and each snapshot would wait those 30 s, so the log
would have grown for another minute. Now a replica releases the hold entirely, once it has lacked space and the archive has been 15 s behind, both for 15 s.

The test for the gap first failed because the archive caught up although the log had been truncated; probably the replica's entry cache still had the entries. It now restarts the node.

## A timestamp inside an entry

The replicas apply the whole entry and are read at the timestamp. Two things are not versioned that way. DDL at the entry's end could drop a table, so that record is removed.
The transactions of a split pipeline share one outcome row with the last timestamp, so the row is cut to those that the restore includes.

## `INSERT ... SELECT ... AS OF`

A plan node for a subtree at another timestamp would have touched every pass of the planner and the read sets. Instead the query is a separate plan whose rows are the write's
`Input`, as for COPY, but can be opened again. The sequencer has no such input, so an `ON CONFLICT` that needs a fold gets a mismatch and catches up on its gateway.

## Measured

One run on three nodes and four shared cores, with 0.3 cores of steal: `freight` with 7 million rows, at the rates of scale 0.05, and one sweep of 500,000 rows.

| | |
|---|---|
| First base backup | 15 s, with the wait for fresh checkpoints; 4.0 CPU-seconds on the archiver |
| The log of 85 s | 7.7 MB, and 0.5 CPU-seconds on the archiver's thread, of 280 for all nodes |
| `backup export` at the timestamp of a `backup create` under load | 7.7 s; the digests of all tables were equal |

The effect on the p99 of commits and the archive at the peak day's rates were not measured. One thread compresses and uploads each segment in turn, which may limit the latter.

## Rules and constants at b39bb77a

`cluster status` warns and gives the cause. Each log replica keeps the entries that the archive lacks until they take half of the space above its watermark, and for at least 30 s.
If you repair the archive by then, it catches up. Otherwise the log discards them, and the archive gets a **gap**: the times from there to the next base backup, which starts by itself, cannot be restored.
So does an archive that is emptied or replaced; single deleted objects are noticed within an hour. `status` and `backup list` report a gap until it is past the retention. With an archive, every log replica has these metrics:
