# Test of zones, stalls and the stale-commit signal

By an independent tester, a model, on four cores of a machine with a load average of 120 to 300. It found [one bug](bug-status-overstates-zone-failures.md) and no loss.

| Tried | Result |
|---|---|
| Data of 0.4.0 with half of the partitions in one zone; zones of 1, 1 and 4 workers. Under writes, a zone lost its processes and disks as soon as the metric was 1, seven times. The leader was paused during three returns | All of about 25,000 acknowledged rows remained. Reads and writes were verified within 3.7 s, and no worker counted as stalled |
| Simulated returns of a zone, with leader changes, heartbeats up to 3 s late and workers that lag behind the topology; 100 seeds | No violation |
| `--nodes 9 --zones 3 --log-replicas 5`, with one zone down | The log fell from 76 to 13 MiB |
| Draining the last live worker of a zone | It waits, says why, and ends when the other worker returns |
| 54 large and 1,088 small writes, 178 DDL statements and updates of added columns, with 2 s of history, across an added worker, a drain, `force-rejoin` and a restore | No stale commit was reported. Transactions that combine a large write with DDL or TRUNCATE were refused in the default mode, so they are untested |

Not tried on a real cluster: full disks during a zone outage, and stalls during copies or index builds that outlast the stall timeout.

## `starvation` during a `membership` fault

One run of `history --nodes 6 --zones 3 --rate 200 --sessions 12` with five log replicas had reported it. The report did not repeat in the runs below, of 100 s each, but its precondition did:
operations that reach the client's socket timeout of 20 s. Three such attempts in a row are reported.

| Run | Cores received | Threads waiting for a core, mean | Median single write | Timeouts | Statements |
|---|---|---|---|---|---|
| Three zones, `membership` | 3.7 | 61 | 159 ms | 10 | 15,140 |
| One zone, no fault | 2.5 | 47 | 250 ms | 5 | 3,796 |

The columns on cores are from `/proc/PID/task/*/schedstat` over 20 s. So the timeouts need neither zones nor a fault: the cluster lacks processor time for this rate.
They hit sweeps and pipelines, as in [the campaign of 0.4.0](fault-campaign.md#the-campaign). We did not count how often those statements were repeated for conflicts.

A third run without faults ended with one `spurious_error`: a transaction of `INSERT INTO history_audit SELECT ...` and `UPDATE history_docks SET quantity = 498` got 23514 with a timestamp
at which the replay gives no error. The three other runs did not show it.
