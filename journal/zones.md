# Placement over zones

**Problem.** Release 0.4.0 knew no failure domains. After an outage of three of nine workers, the other six formed two groups and the three
that returned formed the third, so a third of the partitions had all replicas on machines that had just failed together. The log was then truncated
below those three checkpoints. Losing the three disks lost acknowledged rows, although two of three log replicas survived.

## One rule for sets of hosts

`ZoneSpread` fills the zones level by level until it has as many slots as replicas. That gives each zone a minimum and a maximum: 0 to 1
with three or more zones, 1 to 2 with two, 2 to 3 with one. A set of hosts is permitted if it meets all bounds. Such sets are the bases of a matroid, so
"take candidates in order of preference, and skip those that do not fit" always completes one. Initial placement, repair, balancing and the
formation of groups all use that one operation. For groups the bounds are narrowed, so that the remaining workers can still form groups.

## A plan instead of step rules

| Option | Result |
|---|---|
| Add a zone condition to each of the four step rules: add, remove, balance, group | Not built. They converged only because no step changed the derived groups. A repair that must restore a zone can change them, and each pair of rules would need its own argument against oscillation |
| Copy only into the failed zone, unless an operator allows more | Not built. With five log replicas truncation needs three checkpoints, so the log would grow for the whole outage |
| Hash partitions to workers, by zone | Not built. It needs no state, but has no groups, and its loads are uneven with two partitions per worker |
| Compute a whole placement when the set of eligible workers changes, and step toward it | Chosen. Convergence needs no argument, and there is one rule for removal |

The plan lives only in the leader's memory. A new leader plans again, and the planner returns a placement that already meets a plan, which
`PlacementPlanTest` checks on 2,000 random inputs. A silent worker that hosts nothing is not planned for. Otherwise a leader that is elected during an outage would
start moves toward the dead zone for `worker-down-seconds`.

**Costs.** When three of nine workers are down, the other six form two groups, so some partitions copy two replicas instead of one. That keeps
an index look-up at one request per group. A copy whose planned host is silent waits until that host is back or down. Workers that cannot form groups are balanced by single
moves, which make the loads in a zone equal, but may miss a chain of moves between zones.

## Truncation

The checkpoints must span one more zone than the log can lose. Three details came from working through outages:

- With five log replicas in five zones and workers in three, that is three zones, and one outage would stop truncation. A zone whose
  workers are all down therefore counts as one of the failures. It never lowers the requirement below two zones, because a returning zone completes the log's
  majority long before its workers have copied anything.
- The removal rule, as first designed, compared only hosts that were not down. With two of three worker zones down it would have removed the very checkpoints
  that truncation was waiting for. A host now stays while its zone is needed, unless it is down and drained.
- A replica that was copying held the log from timestamp 0, so nothing was truncated during a whole repair. It now holds the log from the checkpoint that it copies.

Five log replicas need three checkpoints, so three workers must remain in an outage. `cluster start --nodes 9 --log-replicas 5` had only three in all.

| Option | Result |
|---|---|
| Truncate below two checkpoints while a zone is down | Rejected. The third worker's checkpoint is then behind the log. Two lost disks would lose rows, also after the zone has returned and until it has copied, although five log replicas promise to survive two |
| Give such a cluster six workers by default, and warn about other layouts before an outage | Chosen. Some log replicas then share their node with a worker |

A placement of 0.4.0 with a partition in one zone blocks truncation until that partition has a copy elsewhere. Those repairs run in parallel.

## Judging a worker by progress

A worker whose `fsync` hung kept sending heartbeats, and the log reached 231 MiB in 104 s for a table of 0.5 MiB.

| Option | Result |
|---|---|
| A checkpoint that has not advanced for `worker-down-seconds` | Not built. Checkpoints are up to 15 s apart, a long copy has none, and a stalled log or shared storage would make every worker count as down |
| The worker times its own `fsync` calls | Not built. It misses a deadlock, a full disk and a replica that cannot reach the log |
| Compare each replica with the other replicas of its partition | Chosen |

`StallDetector` needs a peer to complete three checkpoints over the timeout. With one, replicas that all take longer than the timeout for a checkpoint count as stalled
in turn; `planted-bugs/stall-of-slow-workers.patch` shows that. Received bytes count as progress, and a checkpoint that is ever further behind the peers does not.

Taking the partitions away removes the evidence, so the worker would get them back, and block truncation again. It therefore stays stalled until it has stored
the topology without them and deleted them, which needs a working disk. A new leader forgets this, and spends one move and one timeout on learning it again.

## Results

On four shared cores of a busy machine, so the times say little.

| Run | Result |
|---|---|
| `ZoneSimulationTest`, 300 seeds | No violation. Ignoring zones fails 240 seeds, a lost last copy of a zone 3, and truncation in one zone during an outage 5. Scenario tests cover the last two |
| Nine workers: an outage, the return, and then the loss of that zone's disks | 0 of 9 partitions in one zone; all rows readable |
| A worker's `fsync` hangs, with `worker-down-seconds` 5 | The log is back at 42 MiB after 55 s |
| `freight` at scale 0.01 on nine nodes; the leader's zone is down for 55 s, with `worker-down-seconds` 20 | Verified; longest correction of the steady phase 512 ms |

## Rules and constants at b39bb77a

The log is truncated only below checkpoints that survive as many failures as the log does. It grows, and `status` warns, while a partition has fewer:

| Log replicas | Checkpoints | In how many zones |
|---|---|---|
| 3, in three zones | 2 | 2 |
| 5, in three or four zones | 3 | 2 |
| 5, in five zones | 3 | 3, or 2 while only two zones have working workers |
| 3 or 5, and one zone has a majority | 2 or 3 | 1 |

No more zones are required than have workers. So with five log replicas, three workers must remain when a zone fails, and `status` warns if they would not.
