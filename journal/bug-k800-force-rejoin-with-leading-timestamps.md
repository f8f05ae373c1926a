# K800: force-rejoin reuses lost timestamps while timestamps lead the clock

**Found by** an independent tester, a model. It is open, and no fix has been tried.

**Symptom.** The log nodes' clock jumped an hour ahead and was corrected. A `force-rejoin` followed while timestamps still led the clock. Acknowledged writes were then invisible, discarded ones
reappeared, no partition served later, and the archive kept the lost history.

**Cause.** Workers and the archive recognize a lost timestamp by its lying inside the first entry after the override. That entry ends at the new leader's clock, or just after the surviving log if that is later.

**Options.** No bound on the lost timestamps follows from the surviving log. Either the new leader first learns the last timestamp of every worker and of the archive, or each cursor and segment names the term of its last entry.

**Test.** `KnownOverrideIssuesTest`, which is expected to fail.
