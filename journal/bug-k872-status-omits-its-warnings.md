# K872: `cluster status` silently omitted all its warnings

**Found by** `PointInTimeRecoveryTest` in a CI run at a load average of 200.

**Symptom.** The command listed a serving leader and nothing else, although the archive had a gap.

**Cause.** It printed no warning without the leader's report. That call had 1 s, which includes loading the report's codecs in a new JVM. That this timeout expired is inferred from the output.

**Fix.** The first call of each endpoint, and not only the first of the process, gets two attempts of 2.5 s. A status without a report says so.

**Cost.** A leader that stops between the two calls delays the command by 5 s instead of 1.

**Tests.** `AdminClientTest.firstQueryOfEachEndpointOutlastsOneTimeout` and `ClusterStatusTest.statusWithoutAReportHasAWarning`.
