# A rejoin gate ignored a leaving candidate, and a commit between two reports

An independent tester, a model, found both by trying to refute the argument for "all members answer" in [the manual](../docs/log.md#safety-arguments). The rule dates from before 0.5.0, but the removal
of silent members makes the first reachable without an operator. Both were reproduced in `LogSimulationTest`, with the real gate. Neither was reproduced on JRaft: each needs a message that is delayed for as long as a restart takes.

## The leaving candidate

The argument said that a removed replica lacks the log to be elected. That holds only once the entry after the joint one is committed.

1. The leader A removes X from {A, B, R, X}. All have the joint entry, and only A has the entry {A, B, R}.
2. X campaigns under the joint entry. R votes for it, and the request to B is delayed.
3. R restarts with an empty disk. The newest report is A's, so the gate does not wait for X, and no report shows X's term.
4. A commits with R. B then votes for X, which leads without those commits.

That is one bad disk during a drain. When five members become four, it takes two empty disks, which five replicas must tolerate. Three that become two are safe, because X needs both votes.

| Option | Verdict |
|---|---|
| Wait for every replica that any report names | An old disk names replicas that are gone for good. A follower that lags behind both X's addition and its removal does not name X. |
| Compare the reported memberships | A membership can recur within one term, after an addition and a removal. |
| Always fence | Safe, but one hung disk would block every restart of another replica. |
| Fence unless a quorum has the membership's entry, in the highest reported term | Chosen. Reports now name that entry. An ordinary restart needs no fence; one that follows a failed election or a majority of lagging disks does, without a delay. |

## The commit between two reports

The reports are no snapshot. C reports without an entry and then acknowledges it. The leader commits it with R's forgotten acknowledgment before its own `fsync`, crashes or steps down, and reports without it.
R then counted as caught up while only C had the entry, so that one more bad disk could lose it. The gate now collects the reports twice and uses the stricter result. A leader either reports the entry
the first time, or has stopped leading before the second begins.

## Why random faults missed them

The first needs a fault between two membership entries, a forgotten vote and a held request at once. The second needs a leader whose `fsync` outlasts a restart, and the model's took at most 400 ms.

## The cost

A fence needs the disk of every one of three members. The first version therefore stopped the log when one follower's `fsync` hung and the leader was restarted in an orderly way: only the successor had an entry of the new term.
A stopping leader now waits up to 1 s for that entry. On the real cluster, commits then resumed 4 to 5 s after each of three such restarts. No project test covers that wait, because it would depend on speed.

While one of three disks hangs, a replica that restarts with an empty disk, or that crashed during an election, may still wait until that disk recovers. Version 0.4.0 did not wait.

| Option | Verdict |
|---|---|
| Skip the fence if a snapshot has the same membership | Unsafe on paper for a joining candidate whose addition is on no reporter's disk any more. |
| A fence in memory only, which refuses earlier candidacies | Suffices against candidates, but a hung vote holds its lock, and an unreported leader needs the stored term. Not built. |
