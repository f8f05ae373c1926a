# Advisory locks

**Problem.** Flyway and many job runners exclude each other with advisory locks. Their holder runs many transactions, and acts outside the database, so COMMIT cannot find a lost lock as it does for a row.

| Question | Options | Choice |
|---|---|---|
| Where the holders are | The sequencer's memory, like row locks; or the log | The log. A change of leader would otherwise start a second migration. Row locks are too many for that; these are few and long-lived |
| The request | Acquire and release of one lock; or the whole set, with a number | The whole set. A repeated or delayed request is then harmless, and an acquisition without a response is undone by the next request. It bounds a session to 1,024 locks |
| Revocation | A record of its own; or `SessionFenced` | `SessionFenced`. A commit under a request id names no session, so each commit of a holder also names the request that took its locks |
| Waits | A table of their own; or the `LockTable` | The `LockTable`, in which a transaction's owner names its session. One search then finds a deadlock through both kinds |
| Evaluation | A function like any other; or only in the outermost select list | Only there, once for each row that the client receives. Other expressions run on workers, in the sequencer, and again at COMMIT |

Revocation takes three timeouts of a row lock's lease, because it ends the session. A pause of the leader counts as one, however long it is.

Not built: `pg_locks`, and a queue in which a shared request waits behind an exclusive one.
