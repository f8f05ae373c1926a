# What ORMs need from the catalog

## Problem

Of five frameworks, only Spring could read an existing schema. The first errors named `information_schema.sequences` and
`columns.generation_expression`.

## Options

1. Add relations and columns until no query fails. We replayed PostgreSQL's statement log against Tidemark to list all failures at once.
2. Also require each framework's view of a schema to equal its view of the same schema in PostgreSQL.

The first is not enough. With no failing query left, or none to begin with, the comparison found three silent differences:

| Framework | Symptom | Cause |
|---|---|---|
| SQLAlchemy | An identity column was reflected as a plain one, and inserts failed for want of a key | It joins `pg_sequence` through `pg_get_serial_sequence`, which returned NULL |
| Django | Indexes had no columns | `unnest` of several arrays subscripted an `int2vector` from 1 |
| jOOQ | Generated classes had no identity | It detects PostgreSQL 10 by finding `pg_sequence` in `information_schema.columns`, and the catalogs did not list themselves |

We first suspected jOOQ's query of columns, but it returned the same rows on both servers. `FrameworksTest` keeps the comparison.

## Origins of result columns

Mapping the planner's column ids to table columns needs the least code, but `UPDATE t SET a = b RETURNING a, b` has one id for two
columns. The origin therefore travels with the name, in the binder's fields. A prepared statement ignores origins when it checks that
its result is unchanged; otherwise recreating a table would invalidate it.

## Cursors

Django's `iterator()` sends `DECLARE ... WITH HOLD` outside a transaction. Keeping the query open would hold the history and an
admission slot for as long as the client likes, so such a cursor copies its rows to a temporary file at once.
