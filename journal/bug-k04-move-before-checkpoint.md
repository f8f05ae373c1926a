# A crash after a move lost a partition

**Found by** the independent tester of durability, a model. Three workers joined, all nodes were killed as the first partition had
moved, and that partition never served again, with all disks intact.

**Cause.** A new replica that replays the log serves from memory, with only a checkpoint of the first entries for 5 to 15 s.
`Placement` removed the old replicas as soon as the new ones served. Log replicas keep the highest truncation limit that they were
ever given, so their snapshots had passed the rows, and after a restart nothing held them.

**Fix.** A replica counts toward a removal only if its checkpoint reaches the highest truncation limit so far. A new leader does not
know its predecessors' limits, and assumes the last timestamp at its election. A replica writes a checkpoint as soon as it has
caught up, so a move does not wait for the timer.

**Sibling.** A drain removed its voter even if the replacement had died before it voted. A drained voter now stays until three
others are members, and its node reports `draining` until then.

**Cost.** One checkpoint per replica and start. After a change of leader, a move in progress waits up to 15 s.

**Test.** `ReplicaRemovalTest`. At every removal, `SimulatedController` checks that three replicas would survive a restart of all nodes.
