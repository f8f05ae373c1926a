# Outcomes that hold after any delay

## The problem

Release 0.2.0 kept every outcome for 600 s, and compared a resubmission only by its number of statements and result types. Independent
checks showed what follows. `DELETE` under the id of an `UPDATE` was acknowledged and deleted nothing. After the retention a committed id
was `not_committed` and ran again. With 2 of 3 nodes down for 615 s, 17 of 39 resubmitted increments applied twice, and a gateway that
was paused past the retention committed 20 of 20 fenced ids. The root is that "no row" meant both "never committed" and "forgotten".

## When an id may be forgotten

| Option | Verdict |
|---|---|
| A longer retention | Moves the fault; a pause has no upper bound |
| Keep every id | Correct, but 60,000 corrections/s add about 5 billion rows a day |
| Per-client sequence numbers with a low-water mark, as Kafka's producers have | Constant space, but it needs a session protocol that no PostgreSQL driver has |
| An id that carries its time, and a horizon in the log | Chosen, with "keep every id" for ids without a time |

The first plan was a prefix and a UUIDv7. Java 25 and Python 3.13 cannot generate one without a library, and milliseconds in
decimal take one expression in any language, so the form is `timed:millis:text`.

A row must outlive its id's time, and a client's clock can be ahead. Workers drop expired rows by commit timestamp, mostly as whole
files, and a per-row expiry would have ended that. Storing such ids as permanent ones would have made every probe read two tables. Instead
workers keep rows 60 s longer, and an id that is further ahead than that is refused.

The existing table became the permanent one, and the new table expires. The other way round, the outcomes of 0.2.0 would have needed a
migration job that races their expiry. This way the old `outcomesSince` means exactly "purged before", in old log entries too.

## The clock of the retention

0.2.0 sampled on each replica's monotonic clock, and its journal claimed that this survives an outage. It did only if every log replica was down: a surviving one
kept counting. Counting on the leader alone would restart the retention at each election, so frequent elections would stop expiry. Now the leader
proposes `servedMillis` once a second while all partitions are served and a gateway is up. Without a majority the proposal does not commit,
and every replica samples against that replicated clock.

A wrong guess: that the log's timestamp is a good sample. After the leader's clock jumps 10 minutes ahead for 3 s, timestamps stay ahead for 20 minutes,
and a horizon taken from them would refuse the new ids of correct clients. The horizon is therefore the minimum of the sampled timestamp, the
sampled wall clock, and the current wall clock minus the retention.

## What a resubmission is compared by

A digest of the plan, or of the decoded parameters, cannot be computed once a column is dropped, because parameter types come from planning.
Storing the types with each outcome would cost log bytes on every write. The digest covers the user, the text, and each parameter as the client
typed it; an untyped one counts as its raw text. A write that no longer plans gets a placeholder plan if its id has committed, and so reaches
the ordinary replay. 64 bits suffice, because only digests under one id are ever compared.

DDL that changes nothing records an outcome too. Otherwise a resubmitted `DROP TABLE IF EXISTS t; CREATE TABLE t ...` would number its transactions
differently the second time, and drop the table.

## Results that are sent before the commit

0.2.0 noticed a resubmitted block only at a key collision, so generated keys escaped it. Now the first write of a block with an id reads the outcome at
the snapshot, which costs one call to a worker. A concurrent submission can still commit first. Comparing all results would need the
outcome to hold those of queries too, so COMMIT instead succeeds only if the client saw nothing but equal row counts. A random number in the outcome
tells the gateway's own unanswered attempt from another submission; without it every failover would have turned such COMMITs into errors.

## Skipping the probe

Every write with an id read its outcome from a worker: one of a point UPDATE's two worker calls. An id that was made a few milliseconds ago can only have
an outcome that is still in the tail, if no commit precedes its id's time. Enforcing that by refusal would fail every client whose clock is slightly ahead,
and enforcing it by waiting would add the skew to their latency. So early commits are allowed, and the log records the highest id time for which
one may exist; ids up to it are probed as before. In the simulation a new timed id now takes no outcome read instead of one. Latency was not measured.

The time is stored as a number in the key, instead of as text in both the key and the row. The outcome of a point UPDATE with a 31-byte timed id went from
115 to 86 bytes, of which 11 are its digest.

## Not built

An id in a comment of the statement would reach drivers that cannot pipeline. But a batch that a driver splits at Sync would then start again at the first id,
and its equal statements would be taken for resubmissions. A local setting fails visibly instead, or is covered by BEGIN.

## Small results of staged transactions

The outcome of a staged commit held only the sequencer's corrections, so a resubmission got TM001 for a one-row SELECT beside a TRUNCATE. A first fix
retained the rows of blind writes, and the next fault check found the same failure for a query. Now every result is retained that fits 256 KiB. No flag
says whether an output is whole: the diffs of a whole result add up to its row count, and those of corrections to omitted rows never do. That also reads
the outcomes of earlier releases correctly.

## Fences after a restore

A restored cluster cannot know the fences that followed its backup, so a permanent id that was fenced later can commit in it. Refusing every unknown
permanent id until an administrator's purge would close that, and would also refuse every new one, on the day when the user least needs it. We kept the
behavior. The look-up was true of the history that the restore discarded, the write that replaced the fenced one is discarded with it, and no request
in flight reaches the new cluster. Timed ids from before the restore are refused.

## Rules and constants at b39bb77a

Consecutive transactions of one request share one row of the outcome table, under the id of the first. With a request id,
a row starts only at `id`, `id/65`, `id/129` and so on, so a look-up reads at most two keys. A transaction that cannot join
such a row, for example after a Flush, has its own.

| Table | Rows | Discarded |
|---|---|---|
| `$expiring_outcomes` | Timed ids, sessions, and the result rows of permanent ids | 60 s behind the horizon, because an id's time may lead its commit by that much |
| `$outcomes` | Permanent ids, without result rows | By a purge, which leaves a hash of each id |

The gateway reads an id's outcome from a worker, and the sequencer checks the tail from that read on. A timed id that is under 200 ms
old needs no read: the tail is checked from 50 ms before the id's time. That is enough unless a client's clock is further ahead, which the sequencer
records in the log; ids are then read for the next 10 s.

The gateway adds a 64-bit digest of each write, which the sequencer copies into the row. The horizon is in the log, and the sequencer
refuses a commit or fence whose timed id is behind it, however long the request was delayed. The leader advances it, and the
history's `since`, in serving time.

### What an id names

| Assigned | Names |
|---|---|
| Inside BEGIN | That block, and the blocks that `AND CHAIN` starts. If the assignment fails, or `ROLLBACK TO SAVEPOINT` undoes it, the block keeps its earlier id; without one, its writes get 25P01 until it is set again or reset. So set it before any savepoint, and with pgJDBC's `autosave` in a call of its own |
| Outside BEGIN | Every write transaction up to the next Sync, an error, or a ROLLBACK before its first commit; and a block that is open at that Sync, unless `COMMIT; BEGIN` has just started it |
| With `SET` or `set_config(..., false)` | The same, but it waits for its first write, so it can be sent alone, as before a COPY. A local id that is sent alone gets 25P01. A block that has assigned the id and then run a query ends it |

- The second and later transactions of a request are `id/2`, `id/3` and so on. They can be looked up, but assigning an id that ends like that gets 22023.
- Between a transaction's first write and its end, setting or resetting the id gets 25001.
- An attempt that failed or rolled back does not use up its id.

### Resubmissions

- Only writes are compared, without their surrounding comments, so the framing into pipelines may differ. A query runs again on the committed state unless its rows were stored,
  so a transaction that computes its parameters from what it reads may get TM002.
- Repeat the writes that the request rolled back too. They return their first row count or error; with RETURNING rows they get TM001, or TM004 in an earlier block.
- The rest of a pipeline runs before TM001 is sent, and an error there replaces it. If the rest needs a response first, it ends with TM004.
- If two submissions of one block overlap, the second COMMIT may get TM001 or 40001. One more resubmission returns the stored results.

### Look-ups of a session

A client that set no id can pass its `tidemark.session_id` to `tidemark.session_outcomes(id)`. That lists the transactions that committed without an id since `retained_since`,
with an increasing `sequence`. The only row says `unknown` if there is none and the session is older, or if the session is PgBouncer's. The list of your own session is final for every write that has
ended with 40003. Asking about another session ends it with 55000 at its next write without an id; after 50,000 later such look-ups, that applies to all sessions that started before it.
