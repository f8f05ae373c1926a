# A timed id committed again after an upgrade

Found by the independent tester of operations, a model. An id with the prefix `timed:` committed on 0.2.0, and again when it was resubmitted
after the upgrade.

## Cause

Release 0.2.0 stored every id under its whole text in what is now the table of permanent outcomes. Later releases look for a timed id in
another table.

## Fix

Nothing in the log marks the upgrade, but it restarts every node. A gateway that starts in a cluster with any DDL therefore also reads the
old key for ids whose time is less than 60 s after its start, and does not skip their probe. That costs such writes up to two reads from
workers.

A timed id from before the point up to which an earlier release has discarded outcomes now counts as too old.

Since 0.5.0 the upgrade copies those rows to the other table once, in the commit that raises the [cluster version](cluster-version.md), and gateways read one key.

## Test

`ReleaseCompatibilityTest.admitsClientsOnlyAfterConvertingTheDefinitionsAndOutcomesOfRelease2`.
