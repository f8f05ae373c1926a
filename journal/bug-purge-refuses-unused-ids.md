# A purge made unused ids unusable

Found by the independent tester of the fixes to transactions, a model. After `shipment/8833` was purged, the unused ids `shipment/8834` to
`shipment/8896` got TM003 and read `unknown`, for good. No release had this bug.

## Cause

An outcome row can hold up to 64 consecutively numbered transactions. The purge wrote one marker for the row, so the reader took it for all 64.

## Fix

The purge writes a marker for each outcome in the row, and the reader checks only the id's own marker. Each transaction of a purged pipeline
now keeps about 50 bytes, and a write reads one marker instead of up to two.

## Test

`OutcomeRetentionTest`.
