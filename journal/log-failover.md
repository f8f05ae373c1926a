# Failover of the log

## Problem

The write stall after the loss of the leader must be under 1 s at the median and 2 s at worst, yet a busy machine must
not depose a healthy leader. One timeout cannot serve both.

## What JRaft does by itself

These figures follow from its source; we did not run them. A follower checks for an expired timeout T only once per T
plus jitter, so it notices after T to 2T. A leader that cannot receive keeps sending heartbeats until it steps down, and
the followers then wait again: about 3T. T = 300 ms would meet the target, and leaves little slack for a pause.

## Choice

T is 500 ms, and the delays around it are removed.

| Change | Effect |
|---|---|
| Check six times per timeout | Detection at about 1.1 T. |
| Probe a leader after 80 ms of silence; a refused connection shortens the timeout to 80 ms | A killed leader is replaced without waiting for T. A slow one still accepts connections. |
| A leader that loses its quorum tells the followers | Saves the second T when only its inbound link is cut. |
| The first candidacy lasts 200 to 280 ms, and later ones double | A split vote costs less, and slow disks can still finish an election. |
| Heartbeats and votes have their own connection and thread | A backlog of entries causes no election. |
| The term and vote are written in place | No rename, so no file system journal commit in an election. |

The early election still begins with a pre-vote. Sending TimeoutNow to one follower was considered and dropped: it skips
the pre-vote, and wastes a whole timeout if that follower's log is behind.

## Measurements

`LogBenchmark ... failover`: three processes, an entry every 5 ms, the longest silence at a cursor over 11 faults, in ms.
Other jobs shared the 32 cores.

| Version | Load average | Killed | Paused | Stopped in order |
|---|---|---|---|---|
| Candidacy of 500 to 700 ms | 60 to 100 | median 401, worst 974 | 564, 719 | 100, 381 |
| Candidacy of 200 to 280 ms, beside twelve starting JVMs | 90 to 180 | 623, 1,948 | 602, 692 | |
| The same with the pause detector, alone | 70 to 190 | 346, 740 | 555, 897 | 148, 259 |

The first row's three slow kills (729, 916 and 974 ms) look like split votes, which is why the candidacy was shortened.
The second row does not test that change: the machine was so busy that an ordinary commit took 140 ms. In the third,
33 faults caused exactly 33 changes of leader.

## Pauses of the local process

On a machine with a load average of 140 to 300, benchmark clusters changed leaders without any fault; one reached term
10 during its warm-up. When a process does not run for 500 ms, its timers fire before it reads the heartbeats that are
waiting. `PauseDetector` now adds a pause of the local process to both timeouts for the next 250 ms.

| All three replicas stopped for 1 s, 8 times | Elections |
|---|---|
| Without the detector | 8 |
| With it | 0 |

A leader that alone does not run for 500 ms is still replaced, as it must be.

## A stalled disk on the leader

Two followers form a majority without the leader's disk, so a hung `fdatasync` there stalls nothing at first. Unwritten
entries then pile up until JRaft's memory limit refuses every append, with the leader still in office. The leader now
hands over when an entry that it applied is not on its disk 1 s later. With `fdatasync` blocked by a preloaded library,
the transfer began after 1.05 s and took 125 ms. The test is relative, so equally slow disks cause no transfer.

## A slow leader

A leader that was stopped for 300 of every 400 ms never reached the election timeout, and raised the p99 of all commits from 12 to 317 ms.

| Option | Verdict |
|---|---|
| Gaps between heartbeats | They show pauses, but not a slow link, and say nothing about the successor. |
| The leader's commit latency | It rises with load and with the size of entries, on any leader. |
| Round trips between all members | Chosen. It compares the leader with each possible successor under the same load. |

- A probe does not wait for the previous one, and the mean counts. A median misses a process that is stopped for less than half of the time.
- A stopped process sends no probes, so its own measurements look good. Each link takes the worse of its two directions.
- If leading is what makes a node slow, every successor would hand over again. A fixed cool-down would also delay the answer to a second, real fault. So only a successor that has been slow since it took over waits.

## Rules and constants at b39bb77a

| The leader is | Followers start an election |
|---|---|
| stopped in an orderly way | at once; it hands leadership to the most up-to-date follower |
| killed, so that its port refuses connections | after 80 ms of silence |
| paused, or unable to send | after 500 ms of silence |
| unable to receive | 80 ms after it steps down, which it does after 500 ms |
| more than 1 s behind on its own disk | at once; it hands leadership over |
| slow, or behind slow links | after about 6 s; it hands leadership over |

All members measure their round trips to each other. The leader hands over to the follower that would reach a majority soonest, if it needs four times as long and 20 ms
more for several seconds. So nodes that are all busy keep their leader. If the successor is slow from the start, the leader's work is the cause, and it keeps the leadership for 10 minutes.

A node that is cut off from only the leader notices it after 0.4 to 0.6 s. It resolves its calls in flight as after a failover, and sends further ones through a
follower until the leader answers again.

Heartbeats are sent every 50 ms on a connection of their own. Every election begins with a pre-vote, so one follower
cannot depose a leader that the others still hear. If two pre-votes cross, the lower address wins. Time for which a replica's own process did not run is
not counted against its peers. A candidacy times out after 200 to 280 ms, and after twice as long
with each consecutive failure.

A JVM that has never led would spend most of a second loading and interpreting the sequencer. The leader therefore sends the followers a sample of its commit
requests, which they order up to 40 times each and discard: up to 200 per second until each has had 3,000, and then 4.
