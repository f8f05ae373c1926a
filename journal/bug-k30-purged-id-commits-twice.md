# A purged id committed a second time

Found by the independent tester who followed up leads, a model. After `tidemark.purge_outcomes`, a committed permanent id read
`not_committed`, and its resubmission wrote again. The manual said so, but the promises make no such exception.

## Cause

A purge advanced a horizon below which workers discard rows, and a permanent id has no time that would tell it from a new one.

## Fix

The purge deletes the rows in ordinary transactions, each of which inserts a marker with 72 bits of each id's hash into the same table
(`OutcomePurge`, `PurgedIds`). An id with a marker reads `unknown` and gets TM003. Backups carry the markers like any fence.

Keeping the horizon and writing hashes beforehand was rejected: workers discard rows even at a timestamp that is being read, so a reader
could miss both, and each purge would have to rewrite all earlier hashes.

Gateways read markers only once a purge has announced them, and the announcement changes the catalog's version so that no gateway can commit
without knowing of it.

A purge now takes a scan and a write for each id, and about 50 bytes of an id stay for good.

## Ids that an earlier release has discarded

Ids that 0.3.0 has purged, or 0.2.0 has expired, left only the horizon behind. In such a cluster a look-up of a permanent id without an outcome still fences it, but
the fence is marked (`Outcome.isUnknown`): the look-up says `unknown`, and a write gets TM003. Earlier fences keep their answer. The cost is that a new permanent id no longer
reads `not_committed` there; a client that knows when it first sent the id can compare that time with `retained_since`.

In release 0.4.0 a resubmission without a look-up still committed again. A history that purged `a` and one that purged `b` leave the same stored data, and each
id is new in the other history. Refusing the purged id therefore means refusing every new permanent id. Release 0.5.0 does that, until an administrator
[declares the old ids dead](bug-k32-ids-after-restore.md#fix).

## Test

`OutcomeRetentionTest`, `EarlierBackupTest` and `OutcomeGapTest`.
