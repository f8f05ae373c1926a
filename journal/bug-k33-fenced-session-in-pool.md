# A look-up disabled a pooled connection

Found by the independent tester of clients, a model. After `tidemark.session_outcomes` of a PgBouncer's server connection, every write of
every client on it failed with 55000.

## Cause

The fenced session stayed open, so the pool kept it.

## Fix

The first commit that meets the fence ends the session with 55000, and the pool reconnects. Continuing under a new session id was rejected,
because a delayed pipeline of the client that was looked up could then commit after the answer.

The look-up still describes the server connection and not one client of the pool. PgBouncer answers a client's start-up from its cache and
forwards only its statements, so the gateway receives the same bytes from one client as from many, and can neither separate their commits
nor know that it should say `unknown`. Request ids do work there.

## Test

`TransactionRulesTest.listsOutcomesOfSessionAndFencesIt`.
`KnownTransactionIssuesTest.sessionOutcomesOmitTheCommitsOfAnotherClientOfThePool` is expected to fail.
