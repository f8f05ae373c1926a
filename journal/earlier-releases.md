# What releases 0.2.0 to 0.4.0 added, changed and fixed

[The changelog](../CHANGELOG.md) has the steps that users of these releases must take. The `bug-*` entries have the causes.

## 0.4.0

### Fixed

- **Transactions.** A timeout, cancellation or refusal inside a savepoint loses no rows and leaves the transaction and its cursors usable. COMMIT validates results and errors
  that DDL has changed. A READ ONLY block stays so. A failed FETCH skips no rows. ADD COLUMN and dropping an index fail no open read. No false 54000 for large batches inside BEGIN.
  Values keep their column names if DDL commits during a query. A locking clause that covers a whole table detects changed rows. An aggregate does not fail for a row that its transaction has corrected.
  COMMIT validates what a cursor reads after the rollback of a very large write. Blind writes of any size roll back with a failed DDL statement after them. FOR UPDATE survives a change of the log leader.
  No false 40001 for an open savepoint in the pipeline of COMMIT, or for a failed query whose error still holds. A blind INSERT into a table that got its name after the snapshot gets 40001, not 23505.
  A query that is bound but not yet executed, such as a cursor of asyncpg, does not see later writes of its transaction.
  Each statement of a pipeline is planned under its own `statement_timeout`. A large message that waits for memory obeys timeouts and cancel requests. `pg_sleep` also sleeps for recent rows and inside aggregates.
  The rollback of a failed block has no timeout. An Execute or Close that is skipped after an error leaves its portal open.
  After a data error in DDL, before it or in a block, `tidemark.commit_timestamp` is the timestamp at which the error holds.
  A batch inside BEGIN gets 40001, not 42P01, after a concurrent DROP INDEX. The first execution of an undescribed statement gets no 0A000 beside DDL.
- **Progress.** A sweep whose cutoff is a `max()` of its table, or a column of joined rows that others update, commits beside writers. Writes that read a `max()` view keep their throughput with hundreds
  of sessions. Unrelated DDL restarts no other DDL and starves no COMMIT. Thousands of UPDATEs by index in one transaction take linear time. Slow writes that read `ORDER BY ... DESC LIMIT` do not defer all inserts.
  A sweep commits beside writers although other statements follow it in its transaction. A comparison with a scalar subquery spills instead of failing with 53200, and so does the catch-up of a sorted INSERT ... SELECT with an identity column.
  A sweep that stores a joined value commits while others keep updating the joined rows: it leases them, so their writers wait for about one catch-up. The catch-up of an outer join spills the changes of one key.
  ON CONFLICT DO NOTHING with several unique constraints spills. Writes that read several `max()` columns keep committing while others lower the top rows.
  A retry no longer carries the reads of earlier attempts, and a slow statement keeps its turn for a reservation.
  Sessions with large parameters no longer wait for each other's memory: the youngest get 53000 at once.
  Concurrent writes do not make a large batch fail with 54000 or 53200; a catch-up that exceeds a limit gets 40001. A look-up of 30,000 or more keys through an index makes progress.
- **Request ids.** An id names exactly one transaction, also across a driver's silent re-prepare and an upgrade from 0.2.0. No error that means "nothing was written" follows
  a commit. A resubmission runs the rest of its pipeline, and may be pipelined differently. The retry examples treat TM001 as committed.
  A resubmission passes undone writes and rolled-back blocks, and gets TM001 instead of rows under other column names. A skipped statement calls no system function. asyncpg can resubmit after a DROP.
  An undone write replays its own row count, and a request resumes after any undone block. After 40003, a session's look-up of its own outcomes is final.
  An aborted resubmission of a large COPY gets its error.
- **Access.** Parameter types, COPY columns and roles reflect all acknowledged DDL on every gateway. Neither DDL nor a locking read commits after its user's demotion, and a dropped user sees no later catalog. A drained gateway's sessions are listed.
  An initial password that 0.2.0 removed stays invalid, and does not reveal which users exist. libpq logs in with every accepted Unicode password; set an earlier one that it could not use again.
- **Restores.** Backups with many UNIQUE constraints, enlarged rows or duplicate keys restore, also after look-ups on the target. A restore revives no password, raises no role and leaves an administrator.
- **Replicas.** A partition loses a replica only when enough others are current and durable. A replica over 5 s behind reports `catching_up`, and `/health` 503. A drained log
  replica votes until three others do. Nodes refuse the calls and `worker` directories of another log. Damaged run metadata and zeroed segment headers are detected.
  A gateway with a duplicate id accepts no session.
- **Recovery.** After `force-rejoin`, workers discard what the surviving log lacks, and gateways close their sessions. A node with many small tables restarts within Linux's default limits.
  An added role takes effect, and `status` and `drain` work without a leader and with reused addresses. `force-rejoin` also works after partitions moved, and a founder's old disk blocks no election.
  `cluster stop` needs no pid file, and a disk failure at the start exits with 70. A paused or unreachable gateway keeps its snapshots.
  A corrupt log entry that the snapshot covers no longer discards the later entries. Paused gateways notice `force-rejoin`, and it works for replicas that were already catching up.
  It resumes however long the surviving log replica was down or slow, and keeps that log if its replica is paused. A truncated run stops only its partition.
  Another cluster's `worker` directory from an earlier release is refused, or kept unread.
  A race in the ZGC of JDK 25 could make a busy node read, write, sync or close a wrong file descriptor. Nodes now run with `-XX:-UseFastJNIAccessors`, which earlier releases accept in `TIDEMARK_JAVA_OPTIONS`.
- **Stops.** No expression, row or read set stops a worker or the sequencer; a stack overflow in a view fails its reads with 54001. Slow workers, distinct row errors,
  long transactions of queries, small writes beside bulk loads and `session_outcomes` no longer exhaust a heap. Nor do cached plans, sorts of large rows, `array_to_string` and INSERT ... SELECT with an identity column.
  LIKE, regular expressions, substring searches, array and `jsonb` operators and planning obey timeouts. A stack overflow in an expression is error 54001. No waiter for memory is passed without end.
  Array parameters, array casts, idle cursors, concurrent groups, joins and windows of large rows, and the padding of `char(n)` exhaust no heap. A disconnect removes waiting queries.
  ON CONFLICT DO NOTHING with many unique constraints stops no node. Under overload, logins and statements of moderate size pass the large ones.
  A join's look-up with a long IN list has a bounded size, and a costly join condition obeys timeouts.
  No node stops for many COPY statements or distinct queries in one transaction, or for a large ON CONFLICT DO UPDATE that changes its key.
  Failed writes inside savepoints count toward the session's memory, and the parameters of idle transactions no longer starve scans.
- **Views.** Reads with any predicate equal the definition. FILTER guards an aggregate's argument, and views and subscriptions fail when their definitions do.
  A view and its definition choose the same of equal extremes. A subscription without tables lasts until `UP TO`. A large value suspends no result table.
  A read does not wait for maintenance that has passed its timestamp. A read of a deeply nested view over small tables does not take seconds after a write.
- **SQL.** Upserts check only the rows that their source yields, and keep the order of RETURNING. PostgreSQL's results for set-returning functions with DISTINCT ON and GROUP BY,
  joins of constants, USING with different types, IS NULL of records, COLLATE in ORDER BY, `avg(interval)`, `age(timestamp)`, `make_interval`, casts of `char(n)` and
  `set_config`. GROUP BY an added primary key and FOR UPDATE of a materialized view work. CASE guards every correlated subquery. A prepared statement reads its
  `timestamptz` literals in the zone of its preparation.
  Dates after the year 294246 compare with timestamps. A prepared write gets no 42703 for a column that another gateway has just added.
  A float as a JSON key keeps its exponent.
  COPY reads `\N` as NULL if only a backslash follows it at the end of the input.

## 0.3.0

### Added

- In atomic mode, BEGIN ... COMMIT accepts every write, with savepoints, COPY and large statements. Results are sent at once, and COMMIT succeeds if they all
  still hold. pgbench's TPC-B runs.
- Spring, Hibernate, jOOQ, SQLAlchemy and Django work on an existing schema in atomic mode, with the catalogs, result origins and error fields that they need.
- Timed request ids, and local ones that no pool can pass on. An id names DDL or a whole BEGIN ... COMMIT, and backups carry outcomes.
- Named NOT NULL constraints; forward-only cursors; `DROP COLUMN ... CASCADE`; volatile functions in shared `WITH` queries and full joins; more uses of whole-row references.
- The metrics `view_cache_hits_total`, `sequencer_queued_folds_total` and `sequencer_warm_up_samples_total`.
- A node that is cut off from only the log leader keeps committing and reading, through a follower.
- `tidemark workload`: `run dispatch`, `run large`, `compare --parts dispatch,large,tpcb`, `run freight --generators` and `run micro --counter-table`. The history checker sends COPY, TRUNCATE, ALTER TABLE,
  SUBSCRIBE, interactive transactions and reused ids, under overlapping faults and faults that outlast the retentions.

### Changed

- A transaction that writes aborts only if the result of one of its queries has changed, not whenever a row that it read has.
- A node divides its heap among its roles. All work of statements, large computed values included, counts in one pool, in which small statements have their own share. Log apply has its own threads.
- The sequencer folds within a fixed budget of work, queues deferred commits per reservation, and keeps the head of a contended queue for all claims.
- A statement that saturates the sequencer no longer delays unrelated commits: those without a conflict pass, and plans share the time for folds equally.
- The rows that a large DELETE or UPDATE retracts are staged by reference, and bypass the gateway and the log.
- A gateway answers frequent reads of a view by key from groups that it keeps current. All gateways share the maintenance of hidden tables, each on several threads.
- A new view of an aggregate over a left join is stored as groups and an inner join, so writes that read it are folded at any size. A read of
  the whole view is about five times slower; `WITH (result_table)` stores it as before.
- Failover is faster, and a gateway avoids a slow or silent worker until it answers in time.
- `EXPLAIN` prints the physical plan that runs.
- Functions that split a text or a `jsonb` value stream their rows.
- Between hosts, traffic is compressed with zstd, followers feed the workers evenly, and a read takes one round trip less.
- A write or a read of up to 16 groups of an aggregate view over a join costs what changed for those groups, and the sequencer folds such a write.
- `min`, `max` and `ORDER BY ... DESC LIMIT` read one row per partition whatever the ties. A descending `LIMIT` over a table breaks ties by descending primary key.
- Joins on OR and on ranges no longer test every pair of rows. A large join in a write runs on several threads, and the workers compute partial sums below it.
- A large UPDATE or DELETE that overlaps a running one waits for it and then scans. The window and the throttle of staging follow the log's latency.
- A write under a new timed id needs no read of its outcome.
- A plain view's `ORDER BY` orders its readers' rows, and identity values follow the `ORDER BY` of an INSERT.
- A statement that would leave a secure cluster with no administrator who has a password fails with 55000.

### Fixed

- **Request ids.** Another statement or user under a committed id was acknowledged and wrote nothing. An id could pass to a connection's next write. After the retention, which an
  outage consumed, a committed id was reported as `not_committed` and ran again, and a paused gateway committed fenced ids. Resubmitted DDL failed, and a
  resubmission inside BEGIN returned generated values that were never stored.
- **Transactions.** Two could both get one row with `FOR UPDATE` and both commit. In atomic mode, a Flush returned the result of a write that was rolled back. Blind writes and
  the large write after them shared a timestamp. A transaction read a table that had taken over a name after its snapshot.
- **Plans.** After DDL, a statement could read `timestamptz` literals in UTC. `AS OF` applied a later NOT NULL to past rows. Statements that read no table could use an old catalog.
- **Queries.** Correlated subqueries shifted a window's columns, shared volatile values, and confused equal values such as `'1 mon'` and `'30 days'`. A full join lost rows.
  Two aggregates could pair values of different rows. `ARRAY(...)`, aggregates, `LIMIT` and `ON CONFLICT` ignored the order of their input. `ON CONFLICT DO UPDATE` failed on a released key, and on an error in `SET` for a row
  that it inserted. A volatile subquery in an aggregate of an outer query was evaluated once. A subquery's error failed rows that did not read its value, as under `CASE`.
  An INSERT ... SELECT numbered and returned the rows of a catch-up last, whatever its `ORDER BY`.
- **Functions and literals.** jsonb subscripts, `char(n)` padding, `to_char`, `to_date`, zone abbreviations, regular expressions, and the order of `uuidv7()`. Random values now derive
  from a secure seed. PostgreSQL features outside the subset fail with 0A000.
- **DDL.** `DROP INDEX` removed a constraint, a default stayed rounded after its column was widened, equal key constraints of one CREATE TABLE were not merged, an index outlived its `INCLUDE` column, and some valid ALTER TABLE statements were refused.
- **Availability.** A view or index that widened rows could exhaust every worker's heap at each start; such data directories now open. Ordinary load could exhaust a gateway's heap. A lagging
  follower could keep a new leader from committing. A truncation could stop the leader. A costly conflicting statement delayed all commits.
  An insert with an identity value, or a statement that needed a reservation of a whole table, could wait for seconds. Thousands of statements at once kept a gateway from
  reading its sockets until its calls timed out, and sorting a very large computed array stopped the node.
- **Access.** `PASSWORD NULL` restored the initial password. A dropped user's sessions continued, and could gain a new user's role. Data directories were world-readable, decoy SCRAM
  salts differed between gateways, and a backup held dropped columns.

## 0.2.0

### Added

- Window functions with the default frame; a whole row as the argument of `to_jsonb`, `row_to_json` and `json_agg`.
- `DROP COLUMN`, widening a column's type, `START WITH`, `INCREMENT BY` and `RESTART` for identity columns, and `TRUNCATE`
  inside `BEGIN` or with `RESTART IDENTITY`. `pgbench -i` works.
- Indexes serve `IS NULL`, `LIKE` prefixes, row comparisons, and ranges whose bounds come from another table.
- Joins without an index, DISTINCT aggregates and the groups of writes and subscriptions spill to disk instead of failing with 53200.
- `WITH (result_table)` stores the rows of a materialized view in a hidden table.

### Changed

- Sessions run on the event loops of their sockets, and more statements with literals share a cached plan.
- The sequencer copies encoded changes and folds UPDATE and DELETE row by row. The transactions of a pipeline share one outcome row.
- Workers evaluate large row-local writes in parallel and sort their chunks before the commit. Staging slows down while small
  commits are slow, and overlapping large writes take turns.
- A materialized view of a join on primary keys is computed from indexes and never lags. A write or join that reads another
  view of a join starts from its stored rows.
- Aggregates over large joins, `ORDER BY` an expression with `LIMIT`, sorts and large results use several threads.
- Reads that may wait for the disk leave the network threads. Merges are spread over time, and look-ups in data
  larger than memory read single pages.
- Busy connections between machines batch their requests.
- Workers form groups with the same partitions again after nodes join or return.

### Fixed

- A large write that joined the first rows of groups could miss a concurrent change of them.
- After a transaction had deleted more than 500,000 rows, inserting one of their keys again could fail with 23505.
- A pool of send buffers could exhaust a small heap on the log leader.
- Dropping a table or index while its merge was being scheduled could stop a worker.
- A resubmitted request id failed with 23505 inside `BEGIN`, and scanned again outside. It now returns its first outcome.
- `force-rejoin` could not recover a cluster in which every log replica had lost `replica.state`.
