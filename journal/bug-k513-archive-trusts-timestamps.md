# A clock jump deleted the archive's history, and restores omitted commits

**Found by** the independent testers of backups and of suspected bugs, both models.

## The retention

A leader whose date was 30 days ahead for 3 s deleted all but the newest base backup, because the retention was measured in timestamps. It must now also have passed in serving time.
Every base backup, including those of 0.5.0, already holds a sample of both. A cluster that is often down keeps more.

## A time of day

After a jump forward was corrected, timestamps led the clock, and `--until` took a time for a timestamp. An export had 0 of 20 earlier rows.

The controller now sends its clock to the archivers, from cluster version 6 on. A sample is stored only if the previous one does not predict it, so a jump costs one or two objects and a correct clock none.
`ClockSamples` finds the timestamps at which the clock passed the time, ignores one that a jump only skipped, and refuses if two remain.

| Option | Why not |
|---|---|
| The archiver's own clock | If that one is wrong, a restore that was right would include the mistake |
| The clock in each segment | A search would read the archive, and the format would change |
| Refusing every time while timestamps lead | After a jump of 30 days, that lasts 60 |

Nothing tells for how long a clock was ahead before it was corrected, so an earlier time gets a warning. Archives of 0.5.0 have no samples.

## force-rejoin

A chain omits the entries that an override has lost, and the first later entry spans their timestamps. So the same export had 150 rows before the override and 100 after it.
A segment that ends inside an entry of the chain can only be a lost one, so such a timestamp is now restored from the chain that ends with that segment, with a warning. This needs no new object.
`ForceRejoinTest` asserted the old result. It now asserts the lost state there, and the old result at the timestamp that the warning names.

**Tests.** `ArchiveSimulationTest`, `ClockSamplesTest` and `ForceRejoinTest`. The planted bugs are `archive-retention-follows-clock` and `archive-hidden-lost-commits`.
