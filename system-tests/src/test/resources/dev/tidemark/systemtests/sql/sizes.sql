-- One statement a line. Each must have the same outcome as in PostgreSQL, failures included.
SELECT n, pg_size_pretty(n), pg_size_pretty(-n), pg_size_pretty(n::numeric + 0.5) FROM (SELECT (b << 10 * u) + d AS n FROM (VALUES (1::int8), (10), (10239), (10240)) v (b), generate_series(0, 4) u, unnest(ARRAY[-513, -512, -1, 0, 511, 512]) d) s
SELECT pg_size_pretty(9223372036854775807), pg_size_pretty(1e30), pg_size_pretty(NULL::int8)
CREATE TABLE parcels (id int PRIMARY KEY, code text UNIQUE)
CREATE TABLE notes (id int)
CREATE VIEW codes AS SELECT code FROM parcels
SELECT pg_relation_size('notes'), pg_table_size('public.notes'), pg_indexes_size('notes'::regclass), pg_total_relation_size('codes')
SELECT pg_relation_size(0::oid), pg_total_relation_size(4000000::oid), pg_table_size(NULL)
SELECT pg_relation_size('missing')
SELECT tablename, pg_size_pretty(pg_total_relation_size(schemaname || '.' || tablename)) FROM pg_tables WHERE tablename = 'notes'
SELECT c.relname, pg_total_relation_size(c.oid) = pg_table_size(c.oid) + pg_indexes_size(c.oid) FROM pg_class c WHERE relnamespace = 2200
SELECT relid::regclass::text, schemaname, relname, seq_tup_read, idx_scan, idx_tup_fetch, pg_relation_size(relid) FROM pg_stat_user_tables
SELECT relid::regclass::text, indexrelid::regclass::text, schemaname, relname, indexrelname, idx_scan, idx_tup_read FROM pg_stat_user_indexes
