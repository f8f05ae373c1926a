# Failed DDL was listed as committed

Found by the independent testers of transactions and of histories, both models. `tidemark.session_outcomes` listed committed transactions
for a CREATE UNIQUE INDEX that had failed, and for an interrupted CREATE TABLE AS.

## Cause

The steps that prepare or undo such a statement took transaction ids of the client's session.

## Fix

They take ids under another session name, which no look-up of the client's reads.

## Test

`ResubmissionTest.listsOnlyCompletedDefinitionsOfSession`.
