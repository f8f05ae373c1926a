SELECT string_to_table('a,b', ',', 'b')
SELECT string_to_array('a,b', ',', 'b')
SELECT string_to_array('a,b', ',', NULL)
SELECT array_position(ARRAY[1,2,1], 1, 2)
SELECT array_agg(ARRAY[1])
SELECT generate_subscripts(ARRAY[1,2], 1, true)
SELECT array_dims(ARRAY[1])
SELECT array_sample(ARRAY[1], 1)
SELECT (ARRAY[1])[1:1][1]
SELECT generate_series(timestamptz '2024-03-09', '2024-03-11', '1 day', 'America/New_York')
SELECT 'a'::char(3) LIKE ANY(ARRAY['a'])
SELECT format('%*s', 3, 'a')
SELECT format('%-*s|', 3, 'a')
SELECT format('%1$*2$s', 'a', -3)
SELECT format('%--3s|', 1)
SELECT casefold('A')
SELECT to_bin(1)
SELECT unistr('a')
SELECT parse_ident('a')
SELECT bit_length('\x00'::bytea)
SELECT position('\x00'::bytea in '\x0100'::bytea)
SELECT reverse('\x0102'::bytea)
SELECT btrim('\x00'::bytea, '\x00')
SELECT set_byte('\x00', 0, 1)
SELECT sha224('')
SELECT 'a' ~<~ 'b'
SELECT string_agg('\x01'::bytea, '')
SELECT 'a' ~ '(?x) a'
SELECT 'a.' ~ '***=a.'
SELECT 'a' ~ '(?#c)a'
SELECT 'é' ~ '\yé'
SELECT 'aé' ~ 'a\y'
SELECT 'a b' ~ '[[:<:]]b'
SELECT 'a' ~ '[[.a.]]'
SELECT 'a' ~ '[[=a=]]'
SELECT regexp_replace('aaa', 'a', 'x', 2)
SELECT regexp_replace('aaa', 'a', 'x', 1, 2)
SELECT regexp_count('aaa', 'a', 2)
SELECT regexp_substr('abc', 'b', 1, 1)
SELECT regexp_split_to_table('aXb', 'x', 'i')
SELECT to_char(timestamp '2024-03-05', 'Dd mM yYYY Yyyy Hh24 Mi')
SELECT to_char(timestamp '2024-03-05', 'mOn MOn DAy dAY Am aM')
SELECT to_char(timestamp '2024-03-05', 'B.C. a.d.')
SELECT to_char(1, 'Fm9')
SELECT '2024-06-01 12:00 CET-1CEST'::timestamptz
SELECT '2024-06-01 12:00 PST DST'::timestamptz
SELECT timestamp '2024-01-01' AT TIME ZONE interval '3 hours'
SELECT time '1:00' AT TIME ZONE 'UTC'
SELECT '1/2/3'::date
SELECT '2024.065'::date
SELECT '2024-065'::date
SELECT 'J2460000'::date
SELECT '2024 Mar 5'::date
SELECT '2024-03-05 10:11.5'::timestamp
SELECT 'Tue Mar 05 10:11:12 2024'::timestamp
SELECT 'Tue Mar 05 10:11:12 UTC 2024'::timestamptz
SELECT '2024 03 05'::date
SELECT '10:11.5'::time
SELECT interval '- 1:00'
SELECT interval '1. day'
SELECT interval 'PT'
SELECT interval 'P0001-02-03T04:05:06'
SELECT date_part('julian', timestamp '2024-01-01')
SELECT isfinite(interval '1 day')
SELECT timeofday() IS NULL
SELECT cot(1)
SELECT sind(30)
SELECT sinh(1)
SELECT gcd(1.5, 0.5)
SELECT lcm(1.5, 2)
SELECT min_scale(1.10)
SELECT random(1.0, 1.0)
SELECT uuid_extract_version(uuidv7())
SELECT uuidv7('1 day') IS NULL
SELECT regr_slope(1, 1)
SELECT max(ROW(1))
SELECT pg_column_size(1) > 0
SELECT * FROM jsonb_to_record('{}') AS r (tags text[])
SELECT pg_input_is_valid('a', 'int')
SELECT 'a' @@ 'a'
SELECT '5'::interval minute
SELECT '5'::interval day
SELECT '1.234'::interval second(1)
SELECT interval '1.26' second(1)
SELECT '5'::interval year x
SELECT 1 left
SELECT 1 desc
SELECT 1 user
SELECT 1 default
SELECT 1 of
SELECT 1 "end", 2 all
SELECT 'a'::national character(2)
SELECT 'a'::nchar(2)
SELECT nchar 'abc'
SELECT '{1}'::int[3][]
SELECT '1'::bit varying(2)
SELECT 1::setof int
SELECT U&"a" FROM t
SELECT OPERATOR(pg_catalog.-) 1
SELECT 1 BETWEEN ASYMMETRIC 0 AND 2
SELECT 1 IN (1) || 'a'
SELECT 1 = ANY(ARRAY[1])::int
SELECT 1 = ANY(ARRAY[1]) || 'x'
SELECT 'a' IS NFC NORMALIZED
SELECT system_user
SELECT collation for ('a')
SELECT upper('é' COLLATE "C")
SELECT lower('É' COLLATE "POSIX")
SELECT 'é' COLLATE "C" ILIKE 'É'
SELECT 'é' COLLATE "C" ~ '\w'
SELECT substring('abc' for 2 from 2)
SELECT substring('abc' similar 'a#"b#"c' escape '#')
SELECT substring('abc' from 'a#"b#"c' for '#')
SELECT substring('abc', 'a#"b#"c', '#')
SELECT substring('abc', '2', '1')
SELECT trim('\x00'::bytea from '\x0001'::bytea)
SELECT treat(1 as int)
SELECT xmlelement(name a)
SELECT xmlconcat('<a/>')
SELECT xmlforest(1 as a)
SELECT xmlexists('a' passing '<a/>')
SELECT json_object('a' value 1)
SELECT json_array(1, 2)
SELECT json_array(SELECT 1)
SELECT json_array(1 null on null)
SELECT json_value('{}', '$' returning int)
SELECT json_query('{}', '$')
SELECT json_exists('{}', '$')
SELECT json('{}')
SELECT json_scalar(1)
SELECT json_serialize('1')
SELECT json_arrayagg(1)
SELECT extract(julian from date '2024-01-01')
SELECT make_interval()
SELECT pg_catalog.numeric(1)
SELECT "varchar"(1)
SELECT name('a')
SELECT oid(1)
SELECT jsonb('1')
SELECT "interval"('1 day')
SELECT "timestamp"(date '2024-01-01')
SELECT ARRAY[ARRAY[1]]::int[]
SELECT ARRAY[ARRAY[1]]::text[]
SELECT xmax FROM t
SELECT t.ctid FROM t
SELECT xmin, cmin, cmax FROM t
SELECT tableoid FROM t
SELECT t.* AS x FROM t
SELECT * FROM t *
SELECT * FROM ONLY (t)
SELECT * FROM t JOIN t u USING (id) AS x
SELECT * FROM current_date
SELECT * FROM current_user
SELECT * FROM CAST(1 AS text)
SELECT * FROM trim('a')
SELECT * FROM substring('abc', 2)
SELECT * FROM xmltable('a' passing '<a/>' columns a int)
SELECT * FROM json_table('[]', '$' columns (a int))
SELECT a FROM t GROUP BY ALL a
SELECT a FROM t GROUP BY DISTINCT a, ()
SELECT a FROM t ORDER BY a USING OPERATOR(pg_catalog.<)
SELECT s FROM t ORDER BY s USING ~<~
SELECT a FROM t FOR READ ONLY
SELECT sum(a) OVER (ORDER BY a ROWS 1 + 1 PRECEDING EXCLUDE TIES) FROM t
SELECT a FROM t AS of
SELECT of.a FROM t of
TABLE ONLY t
TABLE t *
WITH x AS (WITH y AS (SELECT 1) DELETE FROM t WHERE false) SELECT 1
WITH d AS (DELETE FROM t RETURNING a) INSERT INTO t (a) SELECT a FROM d ON CONFLICT DO NOTHING
SELECT rank(1) WITHIN GROUP (ORDER BY a) FROM t
UPDATE t SET (a, r[1]) = (1, 2)
UPDATE t SET a = 2, r[1] = 1
UPDATE t * SET a = 2
UPDATE ONLY (t) SET a = 2
UPDATE t SET a = 2 RETURNING ctid
DELETE FROM t * WHERE false
INSERT INTO t (id, r[1]) VALUES (7, 1)
INSERT INTO t (id) VALUES (1) ON CONFLICT (id int4_ops) DO NOTHING
INSERT INTO t (id) VALUES (1) ON CONFLICT (id) DO UPDATE SET a = 2 RETURNING xmax = 0
EXPLAIN REFRESH MATERIALIZED VIEW x
CREATE TEMPORARY SEQUENCE us
CREATE TEXT SEARCH CONFIGURATION c (COPY = english)
CREATE ACCESS METHOD m TYPE TABLE HANDLER heap_tableam_handler
ALTER USER CURRENT_USER RESET ALL
ALTER ROLE ALL RESET work_mem
SELECT 'today 10:00'::timestamp = current_date + time '10:00'
SELECT 'allballs'::time
SELECT jsonb_agg(r) FROM t
SELECT jsonb_strip_nulls('[null,{"a":null}]', true)
SELECT '{}'::jsonb @? '$'
SELECT '{}'::jsonb @@ '$'
SELECT jsonb_object('{a,1}')
SELECT json_object('a': 1)
SELECT json_strip_nulls('{}')
SELECT width_bucket(1, ARRAY[1])
SELECT jsonb_set_lax('{}', '{a}', NULL)
CREATE VIEW relation_names AS SELECT oid::regclass::text FROM pg_class
CREATE VIEW existing_name AS SELECT to_regclass('t')
CREATE VIEW key_name AS SELECT 't_pkey'::regclass
CREATE TABLE names (name regclass)
CREATE TABLE names (name text DEFAULT 't'::regclass::text)
ALTER TABLE t ADD CHECK (s <> 't'::regclass::text)
ALTER TABLE read_whole ADD COLUMN b int
ALTER TABLE read_whole DROP COLUMN a CASCADE
ALTER TABLE read_whole RENAME a TO b
ALTER TABLE read_whole RENAME TO renamed
CREATE VIEW locking AS SELECT * FROM t FOR UPDATE
SELECT set_config('app.dock', '1', true), (SELECT max(s) || current_setting('app.dock', true) FROM t)
SELECT id FROM t WHERE a = nextval('ts')
SELECT (SELECT nextval('ts'))
UPDATE t SET a = 1 WHERE a = nextval('ts')
INSERT INTO t (id) SELECT n FROM (SELECT nextval('ts') n) s
INSERT INTO t (id) SELECT nextval(s) FROM t
CREATE VIEW numbered AS SELECT nextval('ts')
ALTER SEQUENCE ts INCREMENT BY 2
WITH w AS (DELETE FROM t RETURNING id) SELECT nextval('ts') FROM w
GRANT SELECT (a) ON t TO PUBLIC
GRANT REFERENCES ON t TO PUBLIC
GRANT SELECT ON t TO pg_monitor WITH GRANT OPTION
REVOKE USAGE ON SCHEMA public FROM PUBLIC
CREATE TABLE derived (a int REFERENCES t ON DELETE SET NULL, b int GENERATED ALWAYS AS (a) STORED)
CREATE TYPE pair AS (a int, b int)
CREATE TYPE mood AS ENUM ('sad'); ALTER TYPE mood RENAME VALUE 'sad' TO 'blue'
CREATE DOMAIN small AS int; ALTER DOMAIN small SET NOT NULL
CREATE DOMAIN listed AS int; SELECT '{1}'::listed[]
CREATE DOMAIN numbered AS int DEFAULT nextval('ts')
CREATE DOMAIN declared AS int; PREPARE by_domain (declared) AS SELECT $1
COMMENT ON SCHEMA public IS 'all'
