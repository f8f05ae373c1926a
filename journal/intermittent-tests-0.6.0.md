# Intermittent test failures before release 0.6.0

A commit that had passed `.ci/run` on one machine failed two of its three stages on another.

## `FeedConsistencyTest`: an error without an SQLSTATE, again

[The earlier fix](intermittent-tests-0.5.0.md) covered the consumer's `close`, but not its constructor. If the gateway is killed while a stream starts, the constructor closes the connection,
and pgJDBC's failure to send Terminate replaced the 08006 of the start. It is now a suppressed exception of that error. The test's assertions and the product are unchanged.

## The stage whose output was lost

Only the end of the output was kept, and it belonged to the system tests. `.ci/run` now ends with the failures of every stage, and its scripts name the line that failed.
