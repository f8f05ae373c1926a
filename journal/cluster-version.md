# One cluster version

## Problem

Release 0.4.0 had a dozen unrelated version numbers, and none told a node what its peers could read. Four things stood in the way of a rolling upgrade: the preamble demanded
equal versions; a record's primitive components were always written, so an appended one broke every older reader; a message's tag was the hash of its class name; and workers and the
sequencer evaluate expressions, so a fixed function would make replicas of two releases diverge.

Migrations were also spread over the live paths. Each commit asked whether unique keys were verified, each login and planning error scanned the views, and for 60 s after every
start of a gateway each write under a timed id read two outcome tables.

## Where the version is stored

| Option | Result |
|---|---|
| Extend `DataUpgraded`, the existing step counter of the cluster state | The first plan, and no new format. But the binder must know the version to choose a function, cached plans must expire when it rises, and checkpoints and backups need it too. Each would have needed its own copy |
| A process-wide variable that heartbeats set | Not ordered with the log, and unusable in simulations that run many nodes in one process |
| **A component of the catalog** | Chosen. The catalog already reaches every gateway, worker, checkpoint and backup, plans are cached by its version, and the sequencer refuses a commit under any other catalog |

The raise is then an ordinary change of the catalog, which can carry the converted definitions and rows. Its compare-and-set on the catalog's version makes the steps that are not
idempotent run exactly once, although every gateway tries. That is what lets a plain marker fix the [rounded defaults](bug-k55-upgrade-keeps-old-plans.md). `ClusterState` keeps the maximum, so no catalog lowers it.
`DataUpgraded` stays, only as the record that tells workers of 0.3.0 to rebuild.

The controller does not raise the version, because the steps need a planner and a coordinator. It only passes on what heartbeats report. A new cluster takes the same path as an old one, with three small commits.

## Compatibility of nodes

The preamble keeps its 16 bytes. The protocol version became two bytes, the ends of the range, and 0.5.0 has number 5: the 4 of release 0.4.0 reads as the range 0 to 4, so both sides refuse each other with a clear message.
A node's range starts at the cluster's version once a heartbeat has told it that. An older node therefore fails to connect instead of failing to decode. One that was restarted with the older release between the check
and the raise finds the version in its next heartbeat and stops; it must be upgraded again.

A silent node holds the version back, because it may return with either release. That does not apply below a release's lowest version, or an upgrade from 0.4.0 would wait for a dead node.

## Formats

| Option | Result |
|---|---|
| Skip unknown components, as Protobuf does | Needs a length for each component, which changes every stored format. An older node would also drop data silently when it writes the record again |
| Omit every zero | Changes the bytes of existing records. Error rows are stored encoded, and a retraction must repeat them |
| Pass the version to each writer, as Kafka does | A parameter for every codec call, and a component that is dropped silently hides a missing check |
| **`@Since`: omit an appended component while it has its default** | Chosen. The encoder of a record without one is unchanged, since the filter is composed into the method handle only for annotated components |

Tags of messages are explicit, with the values that their names hashed to. `StoredFormatTest` pins messages like stored types.

## Functions and views

Plans name functions by identifier, and 0.4.0 already has two identifiers for `AT TIME ZONE`. A fix therefore adds an identifier that the binder chooses by the catalog's version; nodes that evaluate plans ask nothing.

Planning an old view again took 2,000 lines that guess its former names, time zone and settings from its plan. A view now stores them in `ViewCreation`, and `ViewRebinder` plans it again exactly. The guesses remain for views
of 0.3.0 and earlier. A view of 0.4.0 has no such record, so a future fix of the planner must keep its plan or fall back to them.

## What the move costs

- After 0.3.0 or earlier, clients wait for the scan of tables with unique constraints. Before, only writes of those tables waited, and got 40001 after 100 s.
- Logins are refused with 57P03 during the upgrade, where they used to wait for up to 30 s.
- The outcomes of timed ids of 0.2.0 are copied, not moved. Each replica discards expired rows in its own time, so a deletion could retract a row that is already gone.
- `ManifestUpgrade`, `HistoryCheck` and `UnidentifiedReplicas` stay in `worker`. They act on one node's files when it opens them, like decoders.
- Removing the second read made `SeveralMaximaFoldTest` fail with 521 mismatches. The 60 s had covered every simulation, so their timed ids had never skipped the probe, and a simulated gateway does not poll for early ids.

## Measurements

Three nodes on four cores of a shared machine, one run each, with an index, a unique constraint and a materialized view. The times are those of `cluster start`, most of which is the start of the JVMs.

| Data of 0.4.0 | Restart with 0.4.0 | First start with 0.5.0 |
|---|---|---|
| 1,000 rows | 8.7 s | 10.9 s |
| 2,000,000 rows | 8.1 s | 9.5 s |

Clusters of 0.2.0 and 0.3.0 with 1,000 rows took 12.1 and 11.5 s. In each run exactly one of the three gateways raised the version, and a resubmitted timed id did not commit again.

The recorded files of 0.4.0 predate its last commit, but no product source changed in between. The released build opens them without repairing anything, and restores their backup.

## Rolling upgrades

| When the version rises | Result |
|---|---|
| By itself, after the last node's restart | The first design. It left no time in which the new release runs everywhere and can still be withdrawn |
| The same, with a node setting that holds it | Safe only for an operator who has read about it, and removing the setting needs another rolling restart |
| **On a command** | Chosen. It runs the steps in its own process, like a restore, so no node needs a new call. `cluster status` warns until then |

A node also stores the version in its data directory. Otherwise an earlier release would open its files first, and might take a later format for damage.

`.ci/check-rolling-upgrade` builds a second release from a patch that adds a call, a component of a log record and another result of `md5`. It follows the manual's steps while a session on another
gateway writes, goes back on one node, commits a transaction across the raise, and compares a view over `md5` with its table throughout. The history checker then repeats the upgrade between kills.
With the new component written before the raise, the check fails where a node goes back.

At first it ran beside all other stages of CI. At a load average of 180 on 32 cores the checker then reported two starved sweeps, both joined with a `max()` view, which is the open bug K58.
No limit of the checker was changed. The check now follows that of the archive, so that only one history runs at a time.

## Rules and constants at b39bb77a

An upgrade or a restore from 0.3.0 or earlier builds the storage of all views anew. A view keeps its stored plan, unless it uses a feature
that a later release has fixed, or reads a view whose plan changes. It is then planned again from its text, with the names, the time zone and the settings
that its old plan shows. If that plan leaves them in doubt, reads of the view fail with 0A000 until you create it again. That includes a view of 0.2.0 that
sorts, without LIMIT, by a column that its select list does not name.
