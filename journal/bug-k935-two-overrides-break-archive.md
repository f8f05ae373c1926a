# K935: after two overrides, the archive silently stops being restorable

**Found by** the independent tester of the fix of K800, a model. It is a remainder of that bug.

**Symptom.** Timestamps led the clock, and `force-rejoin` ran twice while the archive was unreachable and the only worker was paused. Afterwards `status` and `backup list` showed no failure or gap,
but `backup export --until latest` failed with "no archived entry follows timestamp". Queries were right.

**Cause,** from the code and the names of the segments. The first override reuses archived timestamps. The second continues beyond the archive's end, so `LogSegments.admitOverride` accepts it.
The archiver opens its cursor with the newest term, so `OverrideHistory.findRefusal` gives it the second divergence. The entries between the two are never archived, and `SegmentChain` links the new segment into the middle of a lost one.

**Fix.** The cluster's state lists the last 32 overrides instead of one merged range. The archiver finds the first one for which the store has no marker, and compares the archive's end with that one.
An override that was itself lost can share its term with a later one, so a marker's name also has the first new timestamp.

| Rejected | Why |
|---|---|
| Refusing whenever an earlier override has no marker | Two overrides with a correct clock would need a new location |
| Checking that the archive resumes at the end of an entry | Two histories can have an entry end at the same timestamp, and a truncated log says nothing |

**A sibling.** A store that was emptied after any override got a segment but no marker. That segment then passed for a lost one, and the archive refused for good. The markers are now checked before each segment.

**Cost.** After an override, one more request for each segment, and up to 30 bytes for each override in the leader's responses.

**Tests.** `ArchiveSimulationTest` runs random sequences of overrides, and empties a store after one. Its `ModelLog` had known each lost entry's ancestor, which hid the bug; it now answers as the real log does.
The planted bugs are `override-hides-earlier-override` and `override-emptied-archive`. On real nodes the archive is restorable after the tester's faults, and asks for a new location if the clock jumps within the lost entries.
