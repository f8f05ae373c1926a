# Errors revealed values that their user may not read

**Found by** the independent tester of access control, a model. A role with SELECT on a view only sent `WHERE id = 2 AND phone::int = 0`, and 22P02 quoted the phone of a row outside the view.
A role with only DELETE or UPDATE got stored keys in the detail of 23503 and 23505.

## Views

**Cause.** A view's plan is optimized with its reader, so the reader's condition moved below the join or aggregate that removes the row. Writing the test showed two more forms: plain views, and a
view whose only condition calls a function, because `NULL AND x` evaluates `x`.

**Fix.** `ProtectedViews` puts a barrier above a view if a role may read it but not its tables, and the statement has a condition that can fail. Conditions that cannot fail, and join keys, pass it.

| Option | Why not |
|---|---|
| Remove the value from the message | Whether the statement fails still reveals a bit, and any number of statements can be sent |
| Decide by the user | All users share a plan, and its cache key has only the catalog |
| A barrier above every view | Every function call counts as able to fail, so users who read all tables would lose expression indexes and early filters |
| A mark in the optimizer | A subscription imports its plan and optimizes it again, which loses the mark |
| A new operator | A log leader of 0.5.0 could not run it during an upgrade |

The barrier is therefore a series of one element for each row. Other rewrites of the binder treat such an operator conservatively, so it is added only by a second binding, if the first shows a need.

**Cost.** Such a statement is planned twice, and its fallible conditions run after the view's joins. Other statements keep their plans. A materialized view without such a grant can still fail for a
row that it excludes, as a plain view does in PostgreSQL; every reader of it may read that row.

## Keys

**Cause.** The key is added where the violation is found, on a gateway or in the sequencer, and nothing there knows the user.

**Fix.** `Session.sendError` is the one exit of errors, and removes the detail unless the user may read the table that the key is from: the child for a missing parent, and otherwise the parent.

**Test.** `PrivateValuesTest` sends 16 kinds of statement to 12 views, and violates four constraints with and without the grant. Ten of its 11 cases fail without the fix; the view with LIMIT never leaked.
