# A look-up disabled a pooled connection

Found by the independent tester of clients, a model. After `tidemark.session_outcomes` of a PgBouncer's server connection, every write of
every client on it failed with 55000.

## Cause

The fenced session stayed open, so the pool kept it.

## Fix

The first commit that meets the fence ends the session with 55000, and the pool reconnects. Continuing under a new session id was rejected,
because a delayed pipeline of the client that was looked up could then commit after the answer.

The look-up still listed the commits of the server connection, which the gateway cannot separate by client. We had concluded that it cannot
recognize a pool either. A comparison of the bytes showed one difference: PgBouncer's startup packet has `database` first and `user` last.
Such a session's id now starts with `pooled-`, for which any gateway answers `unknown` and writes no fence.

The cost is `unknown` for a direct client that sends the same order, which the drivers for Go do at random. Other poolers may not be recognized.

## Test

`TransactionRulesTest.listsOutcomesOfSessionAndFencesIt`.
`PooledRequestIdTest.sessionOutcomesOfAServerConnectionAreUnknown`.
