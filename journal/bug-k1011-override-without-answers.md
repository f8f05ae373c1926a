# K1011: AS OF a lost timestamp read other rows

**Found by** the fixer of [K800](bug-k800-force-rejoin-with-leading-timestamps.md), a model, as a remainder. The fixer of the archive, a model, reproduced it.

**Symptom.** Timestamps led the clock by an hour. The only worker and gateway were down during a `force-rejoin`. A sum `AS OF` a discarded commit was 1,000 before, and 0 afterwards instead of an error.

**Cause.** No node reported a lost timestamp, and the clock bounds them only if they do not lead it. So the log used them again.

**Fix,** from cluster version 6. The controller logs the lead in whole seconds (`ClockLeadChanged`). It can only shrink until a clock jumps again, so an override continues after the clock plus the last logged lead.

| Rejected | Why |
|---|---|
| A fixed jump after each override without answers | No constant is a bound, and timestamps would lead a correct clock for twice that long |
| The modification time of the last segment | Restarts and copies change it |
| The highest clock of all nodes | One wrong clock would move all timestamps |

**Cost.** One small record every 2 s while timestamps lead, and none otherwise. After an override they lead as far as they did at the end of the surviving log.

**Remaining.** If a clock jumps after the surviving log ends, or the new leader's is far behind the old one's, and every node and archive that has seen a lost timestamp is silent, that timestamp is used again.

**Tests.** `SequencerServiceTest` and `ClusterControllerTest`. The planted bug is `override-ignores-clock-lead`.
