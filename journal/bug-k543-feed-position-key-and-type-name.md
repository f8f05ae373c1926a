# K543: a repeated transaction, a missing old key and a former type name

Found by the independent testers of the change feed and of public test suites, both models.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| A stream from `pg_current_wal_lsn()` of a snapshot repeated its last large transaction | That transaction's positions exceed those of its timestamp | `SnapshotPositions` counts the last 50 ms of each slot's feed | `StrictConsumerTest.positionOfASnapshot...` |
| An update of a key from 1.5 to 1.50 had no old key | Both have one stored key | The encoder compares keys whose equal values can differ | `StatementChangesTest.sendsEachWrite...` |
| A renamed enum kept its name | The equality of types ignores names, so no version was recorded | `PublishedColumn.typeName` | `StrictConsumerTest.renamedTypeHasItsNewName` |

**Rejected for the position.** Skipping timestamps in the sequencer does not help a snapshot at the large transaction's own timestamp. Reading such a position as a timestamp
would lose changes for a client that adds 1 to a message's position. The greatest end of all slots is wrong if another commit lies within those positions, so that case gets 40001.

**Cost.** In a transaction with a snapshot, the function reads 50 ms of each distinct feed, and counts a large transaction in them. `pg_current_xact_id()` does not.
