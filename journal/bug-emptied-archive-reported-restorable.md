# An emptied archive was reported as restorable

**Found** by a tester model that read the archiver, before any release had it. After the archive's directory was emptied, as when its volume is replaced or unmounted,
`cluster status` showed a restorable archive with a lag of 3 s and no warning. `backup restore --until latest` then refused, for lack of a base backup.

**Cause.** Writes to the empty directory succeeded. The archiver listed the archive only after a start, a gap or an hour, so the loss of the cluster within that hour lost everything.

**Fix.** After each segment, the archiver asks whether the previous one still exists, and otherwise lists the archive, which starts a base backup.
That is one `stat` or HEAD request per segment. A listing instead would read up to 120,000 names of a directory every 5 s.
`ArchiveSimulationTest.segmentAfterAnEmptiedStoreMayStartAChain` covers it. Single deleted objects are still found only by the hourly listing.
