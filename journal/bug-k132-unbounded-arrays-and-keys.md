# Decoded arrays, prepared plans and the keys of contended rows were not bounded by their size

**Found by** a review of the code, by a model.

**How it showed.** A top-N query of 240 arrays of 100,000 letters stopped a node with `OutOfMemoryError`. The other two were not seen to stop one.

**Cause.** A `Row` kept its decoded values, which for short texts take 16 times their encoding, while its holders count two to four times. A prepared
statement counted its text, as in K69. `ContentionTracker` kept 4,096 keys of any length.

**Fix.** A row of many small values refers to them weakly, and decodes them again after a collection; every `Row` object has one more field. The first
named statement of a large plan counts its expanded size. That count ends with this statement even if others share the plan, and does not follow a
new plan after DDL. The tracker halves its counts while its keys exceed 8 MiB.

**Tests.** `MemoryBoundsTest.retainedRowsDoNotKeepTheirDecodedArrays` and `preparedStatementsCountTheirExpandedPlans`; `ContentionTrackerTest`.
