# Bounds of the cluster state

## Problem

Every node applies each log entry, and applies it again after a restart. So an entry that exhausts a heap, or a state from which no sequencer can start, stops the cluster for good
([K500](bug-k500-evicted-fence-stops-cluster.md), [K501](bug-k501-large-catalog-and-retained-definitions.md)).

## Bounds

| Part | Bound | Beyond it |
|---|---|---|
| The catalog | 16 MiB | 54000, from the gateway and again from the sequencer. A catalog that does not grow, a restore and an upgrade pass |
| Retired names | 200,000 | 53000 until the history expires |
| Definitions for slots | 32 MiB | The same entry invalidates the oldest slot. A new leader checks this too |
| A commit's entry | 184 MiB | 54000 |
| Counters of dropped sequences | 4,096, from cluster version 6 on | The oldest are discarded |
| Publications' entries of dropped tables | One change of the catalog | The sequencer omits them |
| Fences | 50,000 ids of 64 characters | As before |

Only the counters change the result of a record. All else consists of refusals and of records that 0.5.0 knows, so it protects a cluster during its upgrade too.

A bound that follows the heap was rejected: the leader does not know the smallest one, and a node with a smaller one can join later. At the limit, with about 700,000 columns, three nodes with heaps of 1 GiB
ran DDL, a node's catch-up and a restart of all. A DDL statement then took 3 to 5 s on four busy cores. One ALTER PUBLICATION of all those tables invalidates even a current slot, because it needs three versions of each.

## Discarded counters

Deleting the counter of a dropped sequence is unsafe. A statement with an older catalog would get the value 1 again, and an open transaction uses counters that no catalog has yet.
A delay would need a clock. So the state keeps the highest discarded id and count, and a counter without an entry below that id continues above that count. The counters of the catalog have entries, so they get no gap.

## Copies

The limit alone did not suffice. A first run at the limit ended after 400 tables of 200 columns, far below it: a transaction kept a decoded catalog for each of its 200 statements, 4 million columns in all.

| Change | Effect |
|---|---|
| Decoding interns the catalog's definitions by a hash of their encoding | One copy in a process. At 12 MB, a node with all roles had 625,000 column objects and 340 MB of live heap |
| The versions of a published table share their columns | A state of 0.5.0 with thousands of versions loads |
| A checkpoint stores only the tables of the catalog | With 60 MB of comments, the manifests of one worker had taken 1.9 GB |
| A worker decodes one large record at a time, and replays large entries in few replicas at a time | Each replica has its own cursor, and so its own copies |

Interning by equality was tried first and is wrong, because equal types and values can print differently.
