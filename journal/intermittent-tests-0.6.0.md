# Intermittent test failures before release 0.6.0

A commit that had passed `.ci/run` on one machine failed two of its three stages on another.

## `FeedConsistencyTest`: an error without an SQLSTATE, again

[The earlier fix](intermittent-tests-0.5.0.md) covered the consumer's `close`, but not its constructor. If the gateway is killed while a stream starts, the constructor closes the connection,
and pgJDBC's failure to send Terminate replaced the 08006 of the start. It is now a suppressed exception of that error. The test's assertions and the product are unchanged.

## The stage whose output was lost

Only the end of the output was kept, and it belonged to the system tests. `.ci/run` now ends with the failures of every stage, and its scripts name the line that failed.

That stage was probably the archive's, since no other test was named. **Its failure was not reproduced.** On the same commit, at load averages of 60 to 225, these all passed: four runs of `check-archive`, six of `check-rolling-upgrade`,
four more of its scripted part, eight of the fault run, and three of the ahead-of-time cache with six of the demo. [K872](bug-k872-status-omits-its-warnings.md) can fail the rolling upgrade's check of `cluster status`, and is the only candidate that was found.

## Failures from changes that were tested apart

A catch-up's new listener did not forward a method that the feed had just added (K933), and a block with undone writes lost its commit timestamp ([K581](bug-k536-jobs-run-twice.md)). Only the full run showed either in the project's own tests.
