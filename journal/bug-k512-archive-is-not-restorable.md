# The status called an archive restorable that was not

**Found by** the independent testers of backups and of suspected bugs, both models, in four forms.

| Symptom | Cause | Fix |
|---|---|---|
| One inverted bit on one of three workers made every export fail | Runs were copied unchecked, and always from the same replica | Each checkpoint is read back from the store with the restore's own code. After damage the next replica is used, and then the first is asked to verify its run |
| A node with an empty mount point archived to its own disk | Any directory counted as progress | A node whose store lacks the last reported segment writes nothing until each other replica has had its turn. Standbys report if they cannot see the segments |
| A deleted segment went unnoticed for an hour | The only listing was hourly | The objects that the present needs are listed every 20 s, and a bounded number of all objects is read again |
| An emptied archive had no gap | A gap was only what lay between two listed ranges | A range that starts later than before is a gap too. Log replicas save the status, so this holds across a restart |

Base backups of 0.5.0 have no marker in `verified/`, so they are read before they count, and one with a damaged run gets a marker in `damaged/`. Release 0.5.0 ignores both directories.
A replacement is verified again just before the retention deletes its predecessor. A denied deletion no longer prevents a new base backup.

| Option | Why not |
|---|---|
| Verify a run while it streams | Its block index is at the end, and that would not cover the store |
| Ask the worker to verify a damaged run at once | It discards its replica, which may be the only one |
| A marker object that must exist before any write | An archive that was really emptied would need an operator |
| List the whole archive every minute | About 260 requests each time, for seven days of 300 GB |

**Wrong guess.** The first fix compared only the chains' starts. The simulation found that a damaged newest segment left the status at an end that the listing no longer had.

**Cost.** Each segment is downloaded once, each base backup twice, and the checks read up to 64 objects and about 16 MiB every 20 s. They also list the names since the newest base backup, which is about 30 requests for 300 GB. None of that was timed. Verification needs temporary space for one run.
An emptied archive of three log replicas resumes at least 44 s later than before.

**Remaining.** Damage at rest in a large archive can take days to find. If the store is empty on every node and no replica has a saved status, no gap is known.

**Tests.** `ArchiveSimulationTest`, `ArchivePresenceTest`, `ArchiverElectionTest` and `ArchiveFaultTest`. The planted bugs are `archive-unread-segment`, `archive-unverified-base`,
`archive-unverified-replacement`, `archive-unreported-loss` and `archive-emptied-unnoticed`.
