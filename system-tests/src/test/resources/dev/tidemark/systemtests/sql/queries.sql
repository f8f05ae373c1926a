-- One statement a line. Each must have the same outcome as in PostgreSQL, failures included.
CREATE TABLE a (id int PRIMARY KEY, x int, s text, doc jsonb, at timestamptz)
CREATE TABLE b (id bigint PRIMARY KEY, x smallint, n numeric, tags text[])
INSERT INTO a VALUES (1, 0, 'one', '10', '2027-01-01 10:00+00'), (2, 2, 'two', '9', '2027-01-02 10:00+00'), (3, NULL, NULL, '"s"', NULL), (4, 2, 'four', NULL, NULL)
INSERT INTO b VALUES (1, 2, 1.0, '{p,q}'), (2, 2, 1.00, '{}'), (5, NULL, 2.5, NULL)
SELECT
SELECT FROM a
SELECT *
SELECT 1, 'a', NULL, true, 1.5, 3000000000, -2147483648, 1e3, .5, 1 + 1 two, 2 AS "Select", 3 AS from
SELECT 1::text, 'a'::varchar(3), CAST(x AS bigint), date '2027-01-01', interval '2' day, CASE WHEN true THEN 1 END, CASE WHEN true THEN 1 ELSE x END, (SELECT 1 AS one), EXISTS (SELECT), ARRAY[1], coalesce(x, 1) FROM a
SELECT 2 + 3 * 4 ^ 2, -2 ^ 2, 7 % 4 - 1, 'a' || 1 + 2, NOT 1 = 2 AND true, 1 < 2 IS TRUE, 1 = 1 IS NULL, 1+-1, 5*-1, 1 != 2, 2 OPERATOR(pg_catalog.+) 2
SELECT 1 < 2 < 3
SELECT 1a
SELECT 'a' 'b'
SELECT 'a
SELECT ""
SELECT E'a\tb\\', $$it's$$, $q$ $$ $q$, 'back\'
SELECT substring('hello' FROM 2 FOR 3), substring('hello' FOR 2), substring('hello', 2), position('l' IN 'hello'), trim(BOTH 'x' FROM 'xax'), trim(LEADING FROM ' a '), trim(' a '), trim('xa', 'x'), left('abc', 1)
SELECT extract(year FROM at), at AT TIME ZONE 'UTC', extract('day' FROM at AT TIME ZONE 'Asia/Tokyo') FROM a
SELECT s LIKE 't%', s NOT ILIKE 'T%', s LIKE 'o!n%' ESCAPE '!', s SIMILAR TO '(one|two)', s LIKE ANY (ARRAY['f%', 't%']), s COLLATE "C" < 'p' FROM a
SELECT x BETWEEN SYMMETRIC 3 AND 1, x ISNULL, x NOTNULL, x IS DISTINCT FROM 2, (x, s) IS NULL, (x, s) IS NOT NULL, (x, id) IS DISTINCT FROM (2, 2), ROW(x, id) IN ((2, 2), (0, 9)) FROM a
SELECT (1, 2) = (1, 2, 3)
SELECT 1 FROM a WHERE x
SELECT 1 FROM a WHERE 'true' AND NULL
SELECT 1 FROM a WHERE s = 1
SELECT 1 FROM a WHERE x = 'one'
SELECT 1 FROM a WHERE count(*) > 0
SELECT 1 FROM a WHERE generate_series(1, 2) > 0
SELECT id FROM a WHERE id = 1.0 OR id = 2.5 OR id = 3000000000
SELECT id FROM a WHERE id < 3000000000 AND id > NULL
SELECT id FROM a WHERE id = ANY ('{1,3,NULL}') AND id <> ALL (ARRAY[3])
SELECT id, 10 / x FROM a WHERE x <> 0
SELECT * FROM (SELECT 10 / x AS r FROM a WHERE x <> 0) t WHERE r > 0
SELECT CASE WHEN x = 0 THEN 0 ELSE 10 / x END FROM a
SELECT 10 / x FROM a
SELECT CASE x WHEN 0 THEN 'zero' WHEN 2 THEN 'two' END, CASE WHEN x > 0 THEN 1 ELSE 2.5 END FROM a
SELECT CASE WHEN true THEN 1 ELSE s END FROM a
SELECT nosuch FROM a
SELECT a.nosuch FROM a
SELECT c.id FROM a
SELECT a.id FROM a t
SELECT public.a.id, a.* FROM public.a
SELECT id FROM a, b
SELECT 1 FROM a, a
SELECT nosuchfunction(1)
SELECT abs(DISTINCT 1)
SELECT * FROM a JOIN b USING (id)
SELECT * FROM a FULL JOIN b USING (id, x)
SELECT id, a.id, b.id FROM a RIGHT JOIN b USING (id)
SELECT * FROM a NATURAL LEFT JOIN b
SELECT * FROM a JOIN b USING (s)
SELECT * FROM (a JOIN b USING (id)) j (k) WHERE j.k = 1
SELECT a.id, b.id, c.id FROM a JOIN b JOIN a c ON c.id = b.id ON a.x = b.x
SELECT a.id, b.id FROM a CROSS JOIN b WHERE a.id = b.n
SELECT * FROM a t (p, q) WHERE p = 1
SELECT * FROM a t (c1, c2, c3, c4, c5, c6)
SELECT * FROM a, (SELECT a.id) t
SELECT * FROM a RIGHT JOIN LATERAL (SELECT a.id) t ON true
SELECT id, tag FROM b, unnest(tags) tag
SELECT id, t.* FROM b LEFT JOIN unnest(tags) WITH ORDINALITY t (tag, number) ON true
SELECT * FROM unnest(ARRAY[1, 2, 3], ARRAY['a', 'b']) WITH ORDINALITY
SELECT * FROM generate_series(1, 3)
SELECT g, g.g FROM generate_series(1, (SELECT max(id) FROM a)) g
SELECT * FROM upper('a') u, jsonb_each('{"k": 1}')
SELECT id, generate_series(1, x) FROM a ORDER BY 1, 2 LIMIT 3
SELECT count(*), generate_series(1, 2) FROM a
SELECT * FROM (VALUES (1, 'a'), (2.5, NULL)) v
VALUES (1), (1, 2)
VALUES (1), (true)
VALUES (3), (1), (2) ORDER BY 1 DESC LIMIT 2
VALUES ((SELECT max(id) FROM a)), (1)
SELECT x, count(*), count(s), sum(id), avg(id), min(s), bool_and(id > 2), count(*) FILTER (WHERE id > 2) FROM a GROUP BY x
SELECT string_agg(s, ',' ORDER BY id DESC), array_agg(DISTINCT x ORDER BY x), count(DISTINCT (x, s)) FROM a
SELECT array_agg(id) FROM (SELECT id FROM a ORDER BY id DESC) t
SELECT count(*), sum(x), max(s) FROM a WHERE false
SELECT 1 FROM a HAVING count(*) > 9
SELECT x + 1 AS y, (x + 1) * 2 FROM a GROUP BY y
SELECT x + 1 FROM a GROUP BY x + 1 HAVING x + 1 IN (SELECT id FROM b)
SELECT id, s, count(*) FROM a GROUP BY id
SELECT x, (SELECT count(*) FROM b WHERE b.x = a.x), max(id) IN (SELECT id FROM b) FROM a GROUP BY x
SELECT sum((SELECT count(*) FROM b WHERE b.id = a.id)) FROM a
SELECT (SELECT max(id) FROM b WHERE b.x = a.x) AS m, count(*) FROM a GROUP BY 1
SELECT s FROM a GROUP BY x
SELECT x FROM a GROUP BY 2
SELECT count(*) FROM a GROUP BY 1
SELECT x FROM a GROUP BY 'x'
SELECT sum(count(*)) FROM a
SELECT sum(s) FROM a
SELECT (SELECT max(a.id)) FROM a
SELECT x, (SELECT count(*) + max(a.id) FROM b WHERE b.id <= min(a.id)) FROM a GROUP BY x HAVING EXISTS (SELECT FROM b WHERE b.id >= count(a.s))
SELECT id FROM a WHERE (SELECT max(a.id)) > 0
SELECT sum((SELECT max(a.id))) FROM a
SELECT (SELECT max(a.id)) FROM a GROUP BY 1
SELECT count(*) FROM b GROUP BY n
SELECT x FROM a GROUP BY x ORDER BY count(*) DESC, x
SELECT id AS x FROM a ORDER BY x DESC
SELECT id FROM a ORDER BY x NULLS FIRST, -id
SELECT id FROM a ORDER BY doc, id
SELECT id FROM a ORDER BY 2
SELECT id AS k, x AS k FROM a ORDER BY k
SELECT DISTINCT x FROM a ORDER BY id
SELECT DISTINCT x + 1 FROM a ORDER BY x + 1
SELECT DISTINCT ON (x) x, id FROM a ORDER BY x, id DESC
SELECT DISTINCT ON (x) x, id FROM a ORDER BY id
SELECT id FROM a ORDER BY id OFFSET 1 ROW FETCH FIRST ROW ONLY
SELECT id FROM a ORDER BY id LIMIT ALL OFFSET 3
SELECT id FROM a ORDER BY id LIMIT NULL OFFSET NULL
SELECT id FROM a ORDER BY id LIMIT 1.6
SELECT id FROM a LIMIT -1
SELECT id FROM a OFFSET -1
SELECT id FROM a LIMIT true
SELECT id FROM a ORDER BY id LIMIT 1 FOR UPDATE OF a SKIP LOCKED
SELECT 1 UNION SELECT 2.5 UNION ALL SELECT '3' INTERSECT SELECT 3 ORDER BY 1
SELECT x FROM a EXCEPT ALL SELECT x FROM b WHERE id = 1 ORDER BY x
(SELECT id FROM a ORDER BY id DESC LIMIT 1) UNION (SELECT id FROM b) ORDER BY id
SELECT 1 UNION SELECT 1, 2
SELECT 1 UNION SELECT s FROM a
SELECT (SELECT id FROM a)
SELECT (SELECT id, x FROM a)
SELECT CASE WHEN id = 1 THEN (SELECT b.id FROM b WHERE b.x = a.x) END FROM a
SELECT id FROM a WHERE (id, x) = (SELECT id, x FROM b WHERE id = 2)
SELECT id FROM a WHERE id IN (SELECT id, x FROM b)
SELECT id FROM a WHERE id IN ((SELECT id FROM b)) AND EXISTS ((SELECT 1))
SELECT id FROM a WHERE id IN ((SELECT 1) UNION (SELECT 2))
SELECT ARRAY(SELECT id FROM b WHERE b.x = a.x ORDER BY id DESC) FROM a
SELECT tags[1], ARRAY[]::int[] FROM b
SELECT ARRAY[]
WITH a AS (SELECT id + 1 AS id FROM a), c (k) AS (TABLE a) SELECT * FROM a JOIN c ON id = k
WITH c AS (SELECT 1), c AS (SELECT 2) SELECT 1
WITH unused AS (SELECT nosuch) SELECT 1
WITH r AS (SELECT g, random() AS v FROM generate_series(1, 5) g) SELECT count(*), count(DISTINCT r.v) FROM r JOIN r o ON o.v = r.v
WITH some_rows AS (SELECT id, s FROM a LIMIT 2) SELECT count(*) FROM some_rows p JOIN some_rows q USING (id)
SELECT count(DISTINCT u) FROM (SELECT gen_random_uuid() AS u FROM a, b) t
SELECT count(*) FROM (SELECT id FROM a ORDER BY random() LIMIT 2) t
INSERT INTO a (id, nosuch) VALUES (1, 1)
INSERT INTO a (id, id) VALUES (1, 1)
INSERT INTO a (id) VALUES (1, 1)
INSERT INTO a (id, x) VALUES (1)
INSERT INTO a (id, x) VALUES (9, 'a'::text)
INSERT INTO a (id, x) VALUES (9, 3000000000)
INSERT INTO a (id, x, s) VALUES (9, 2.5, 7) RETURNING x, s
INSERT INTO a (id, at) SELECT 10, '2027-03-01' RETURNING at
INSERT INTO a (SELECT id + 20 FROM b) RETURNING id, (SELECT count(*) FROM a)
INSERT INTO a (id) VALUES (30) RETURNING count(*)
INSERT INTO a (id) VALUES (1) ON CONFLICT (x) DO NOTHING
INSERT INTO a (id) VALUES (1) ON CONFLICT DO UPDATE SET x = 1
INSERT INTO a (id) VALUES (1) ON CONFLICT (id) DO UPDATE SET x = x + 1
INSERT INTO a (id) VALUES (1), (1) ON CONFLICT (id) DO UPDATE SET x = 1
INSERT INTO a (id) VALUES (1), (1) ON CONFLICT (id) DO UPDATE SET x = 1 WHERE a.x = 5
INSERT INTO a (id, x) VALUES (1, 5), (31, 6) ON CONFLICT (id) DO UPDATE SET (x, s) = (excluded.x + a.x, DEFAULT) RETURNING id, x, s, old.s
INSERT INTO a (id) VALUES (1) ON CONFLICT (id) DO UPDATE SET id = 2
INSERT INTO a (id, x) VALUES (40, 1), (40, 2) ON CONFLICT DO NOTHING RETURNING x
UPDATE a SET x = 1, x = 2
UPDATE a SET nosuch = 1
UPDATE a SET x = max(x)
UPDATE a SET (x, s) = (1, 'a', 2)
UPDATE a SET (x, s) = (SELECT x, n FROM b WHERE b.id = a.id) WHERE id < 4 RETURNING id, x, s
UPDATE a SET x = (SELECT x FROM b)
UPDATE a SET x = id, id = x + 100 WHERE id = 1 RETURNING id, x
UPDATE a t SET x = b.x FROM b WHERE b.id = t.id RETURNING *
UPDATE a SET x = 1 FROM a
WITH next AS (SELECT id FROM a WHERE x IS NULL ORDER BY id LIMIT 2 FOR UPDATE SKIP LOCKED) UPDATE a SET x = -1 FROM next WHERE a.id = next.id RETURNING a.id
DELETE FROM a USING b WHERE a.x = b.x RETURNING a.id
UPDATE b SET n = random() WHERE random() < 2
SELECT count(DISTINCT n) FROM b
UPDATE b SET n = NULL WHERE x / 0 = NULL
DELETE FROM nosuchtable
TABLE a
SET timezone = 'America/New_York'
CREATE TABLE visits (at timestamp PRIMARY KEY, day date)
CREATE INDEX ON visits (day)
INSERT INTO visits SELECT t, t FROM unnest(ARRAY['2027-03-13'::timestamp, '2027-11-06']) d, generate_series(d, d + interval '2 days', interval '30 minutes') t
SELECT count(*) FROM visits WHERE at >= '2027-03-14 07:00+00'::timestamptz
SELECT count(*) FROM visits WHERE at <= '2027-03-14 07:00+00'::timestamptz
SELECT count(*) FROM visits WHERE at = '2027-03-14 07:30+00'::timestamptz
SELECT count(*) FROM visits WHERE '2027-11-07 05:30+00'::timestamptz < at
SELECT count(*) FROM visits WHERE '2027-11-07 06:00+00'::timestamptz >= at
SELECT count(*) FROM visits WHERE day >= '2027-03-14 05:00+00'::timestamptz AND day < '2027-11-07 00:01'::timestamp
SELECT count(*) FROM visits WHERE at < 'infinity'::timestamptz AND at > '-infinity'::timestamptz
SELECT count(*) FROM a WHERE 1 = 2 OR id = 4
SELECT count(*) FROM a WHERE id = 4 OR 1 = 1
CREATE TABLE documents (id int, doc jsonb)
INSERT INTO documents VALUES (1, '1.0'), (2, '1'), (3, '{"a": [2.50]}'), (4, '{"a": [2.5]}'), (5, '"1"'), (6, '10'), (7, '9'), (8, '[]'), (9, 'null')
SELECT min(id), count(*) FROM documents GROUP BY doc
SELECT count(DISTINCT doc), count(DISTINCT ARRAY[doc]) FROM documents
SELECT count(*) FROM (SELECT doc FROM documents WHERE id % 2 = 0 INTERSECT SELECT doc FROM documents WHERE id % 2 = 1) s
SELECT l.id, r.id FROM documents l FULL JOIN documents r USING (doc)
SELECT array_agg(id ORDER BY ARRAY[doc], id), jsonb_agg(doc ORDER BY doc, id) FROM documents
SELECT id, nullif(doc, '1'), greatest(doc, '9.5') FROM documents
CREATE UNIQUE INDEX ON documents (doc)
CREATE TABLE labels (doc jsonb PRIMARY KEY)
INSERT INTO labels VALUES ('{"a": 1.0}'), ('10'), ('9')
INSERT INTO labels VALUES ('{"a": 1}')
SELECT * FROM labels WHERE doc = '{"a": 1.00}' OR doc < '9.5'
CREATE TABLE empty_rows (x int)
CREATE MATERIALIZED VIEW constant_keys AS SELECT one, x, count(*) FROM (SELECT 1 AS one, x FROM empty_rows) s GROUP BY one, x
SELECT * FROM constant_keys WHERE one IS NULL
