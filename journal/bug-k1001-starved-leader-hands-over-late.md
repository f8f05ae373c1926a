# K1001: a leader that was starved of CPU time handed over late

**Found by** the developer who ran [the peak day at full size](where-the-time-goes.md), a model.

**Symptom.** The leader lost 2 to 3.8 of its 8 cores to steal for over 13 s before it handed over.

**Cause,** inferred from the rule, since the probes of that run were not recorded. It needed four much slower windows of five, or eight slower ones of ten. Steal comes in bursts, and a leader that is fast in every third second meets neither.

**Fix.** Between separate hosts, five slower windows of eight suffice if one of the last five was much slower. Two pauses affect at most four, and nodes on one host keep the earlier rules.

**Cost.** None was seen in the test's nine simulated hours of equally busy nodes. The rule has not run under real steal.

**Test.** `SlowLeaderDetectorTest.transfersFromAStarvedLeaderWithinTenWindows`. The planted bug is `log-starved-leader-stays`.
