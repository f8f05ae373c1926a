# A write ran without its id after an assignment that the gateway did not recognize

An assignment of the request id that fails or is skipped outside a block must open a request, because a client that does not wait for each
response (node-postgres without `await`, libpq's pipeline mode) has already sent the writes. An independent tester, a model, sent 14 such
pipelines to a real cluster, each followed by a Sync and an INSERT. The INSERT committed without an id after 12:

| Assignment | Cause | Now |
|---|---|---|
| `set_config($1, $2, true)` that is skipped, or fails at Parse or Bind (4 pipelines) | Only a portal's parameters were examined | The parameters of each failed or skipped Bind are |
| `SET /* comment */ LOCAL ...`, `set_config(E'...')` | The pattern demanded adjacent words | Comments are removed, and the name may be anywhere in the statement |
| `EXECUTE` of a prepared assignment, skipped or with a failing argument (2) | Only the text of EXECUTE was examined | The prepared text is too |
| After a skipped `BEGIN; COMMIT` | The first skipped BEGIN ended the examination | The block's end is tracked |
| A simple Query among skipped messages | It was ignored | It is examined |
| Between a skipped BEGIN and the Sync | The assignment was meant for a block | Unchanged, see below |
| In a text that is not valid UTF-8 | The message cannot be decoded | Unchanged: no driver encodes a string that way |

The reverse happened too: a comment before a skipped BEGIN opened a request, which ends the session behind PgBouncer.

**Rejected: opening a request for an assignment in a skipped block.** pgJDBC and psycopg send BEGIN with the first statement, so one cancelled BEGIN would
make a pooled connection refuse all writes without ids from then on, in a program that follows the manual. The client that continues has ignored an error
and a status of "idle", and its block is not atomic on PostgreSQL either.

**Rejected: the SQL lexer.** It fails on the unterminated strings that cause some of these errors, and its memory must be admitted, which an error path cannot wait for.

`RequestIdScopeTest` has each form.
