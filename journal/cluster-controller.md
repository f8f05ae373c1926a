# The cluster controller

Something has to place partitions, change the Raft membership, advance `since`, truncate the log and clean up after dead
gateways, without becoming a second thing that can fail.

## No state of its own

The controller runs on the log leader and is a function of the replicated topology and the latest heartbeats. Every
100 ms it computes one step toward the desired state. A move has no record: a partition with four replicas *is* a move in
progress, and a node with no roles *is* a drain in progress. A new leader continues either after one round of heartbeats.

The alternative was a workflow record per operation (copying, catching up, removing). It was not built: it needs a
recovery rule for each pair of phase and failure, such as the target dying or the source returning, while the stateless
form needs one rule, "remove a replica only while the replication factor is met by others that serve". A seeded
simulation of failures, joins and drains checks that rule at each change, and convergence afterwards.

At first the cost was that a rebalancing forgot the initial groups of three workers with the same partitions, so after an
`add-node` a read of all partitions could need more calls than the minimum. `WorkerGroups` now derives the groups from the
placement: the most frequent disjoint sets of hosts, and then the remaining workers by id. A move adds a whole group before
it removes anything, and partitions outside any group move first, so no step changes the groups. Grouping by id alone would
be as stable, but replacing one worker would shift every later group. The simulation asserts that 3k workers end with k
distinct sets of hosts; latency was not measured. Other worker counts are still balanced by load alone. [Zones](zones.md) later
replaced these step rules with a plan.

## Retention on the monotonic clock

The first plan was `since = last timestamp - 60 s`, and the same for outcomes. Timestamps follow the wall clock, so a
forward jump would expire every outcome at once. So would an outage longer than the retention, at the moment when
clients come back to ask what became of their last writes. Instead each log replica samples (monotonic time, last
timestamp) once a second and looks up the timestamp that was current 60 s ago. Followers sample too, so a failover does
not pause expiry; a restart of all replicas pauses it for one retention period, which errs on the safe side.

## Truncation

Waiting for all replicas lets one dead worker fill the log's disk. Waiting for any one checkpoint makes a single disk the
only copy of acknowledged data. The rule is between them: per partition, as many checkpoints as the log tolerates
failures plus one, and also every replica that has not been silent for `worker-down-seconds`.

## Wrong guess: the founding addresses are enough

Nodes were given only the founding log replicas, and learned later ones from the topology. After all three founders had
been replaced, a replica with an emptied disk waited forever for nodes that no longer existed. `seeds` now gives it other
addresses to ask, separately from the founding membership, which must stay equal on all nodes so that two groups can
never found the same cluster. `MembershipTest` has the sequence.

## Scale

51 nodes (48 workers with gateways, 96 partitions) on one busy 32-core machine served after 21 s. When idle, the leader
used 0.41 cores, of which the controller took 0.03; a log follower used 0.14 and a worker 0.12. The leader's cost grows
linearly with the nodes, from their heartbeats and catalog polls, and no other node's cost depends on the node count.

## Rules and constants at b39bb77a

Whenever the number of workers is a multiple of `replication-factor` and the zones allow it, partitions move until the workers form groups that
host the same ones, so that a look-up by index needs one request per group.

A partition loses a replica only when `replication-factor` others serve and have a checkpoint that the log continues. After a
change of leader that can take 15 s. `drain` works on a node that is down, and is refused if it
would leave no gateway, fewer than 3 log replicas or fewer workers than `replication-factor`. So to replace a node, add
the new one first; a drained log replica keeps voting until three others do. If the other workers of its zone are down, a live worker keeps the zone's last copies until they return or are drained; `drain` prints what it waits for. The log leader does the work, and continues if you interrupt the command.
