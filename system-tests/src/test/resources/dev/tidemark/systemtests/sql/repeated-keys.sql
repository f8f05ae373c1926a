CREATE TABLE loads (id int PRIMARY KEY, dock int, weight float8, tiles int)
INSERT INTO loads SELECT n, n % 3, n, CASE WHEN n > 3 THEN n % 4 + 2 END FROM generate_series(1, 120) n
SELECT count(*) FROM (SELECT row_number() OVER w AS n, ntile(2) OVER w AS half FROM loads WINDOW w AS (ORDER BY random())) s WHERE (n <= 60) <> (half = 1)
SELECT count(*) FROM (SELECT row_number() OVER w AS n, count(*) OVER (w ROWS UNBOUNDED PRECEDING) AS total FROM loads WINDOW w AS (ORDER BY gen_random_uuid())) s WHERE n <> total
SELECT bool_and(previous <= value) FROM (SELECT value, lag(value) OVER (ORDER BY n) AS previous FROM (SELECT random() AS value, row_number() OVER (ORDER BY random()) AS n FROM loads) s) t
SELECT count(*) FROM (SELECT count(*) OVER w AS total, row_number() OVER (w ORDER BY id) AS n, max(id) OVER w = id AS is_last FROM loads WINDOW w AS (PARTITION BY random() < 0.5)) s WHERE is_last <> (n = total)
SELECT count(DISTINCT a) + count(DISTINCT b), bool_or(a = b) FROM (SELECT random() AS a, random() AS b FROM loads ORDER BY id) s
SELECT p[1] < p[2] AND p[2] < p[3] AND p[3] < p[4] AND p[4] < p[5] AND p[5] < p[6] AND p[6] < p[7] FROM (SELECT percentile_cont(ARRAY[0, 0.1, 0.3, 0.5, 0.7, 0.9, 1]) WITHIN GROUP (ORDER BY weight * random()) AS p FROM loads) s
SELECT a = ARRAY(SELECT unnest(a) ORDER BY 1) FROM (SELECT array_agg(random() ORDER BY random()) AS a FROM loads) s
SELECT array_agg(DISTINCT (SELECT l.dock + 1) ORDER BY (SELECT l.dock + 1) DESC) FROM loads l
SELECT DISTINCT (SELECT max(id) FROM loads m WHERE m.dock = l.dock) FROM loads l ORDER BY (SELECT max(id) FROM loads m WHERE m.dock = l.dock) LIMIT 1
SELECT DISTINCT ON ((SELECT l.dock)) id FROM loads l ORDER BY (SELECT l.dock), id
SELECT (SELECT l.dock), (SELECT l.dock + 1) FROM loads l GROUP BY (SELECT l.dock)
SELECT 'all' AS scope, 'all', dock, count(*) FROM loads GROUP BY ROLLUP (scope, dock) ORDER BY 1, 3
SELECT 1, 1, grouping(1), count(*) FROM loads GROUP BY CUBE (1, 2) ORDER BY 2, 1
SELECT 'x'::text, 'x'::text || 'y', count(*) FROM loads GROUP BY ROLLUP ('x'::text, dock)
SELECT dock IS NULL, dock IS NOT NULL, dock = 1, CASE dock WHEN 1 THEN 5 END FROM loads GROUP BY GROUPING SETS ((dock IS NULL, dock = 1), dock)
SELECT p, q FROM (SELECT dock AS p, dock AS q FROM loads) s GROUP BY ROLLUP (p)
SELECT * FROM (SELECT dock, dock FROM loads) s GROUP BY ROLLUP (1, 2)
SELECT dock, a.dock, b.copy FROM loads a JOIN (SELECT dock, dock AS copy FROM loads WHERE id < 3) b USING (dock) GROUP BY CUBE (dock, copy)
SELECT id, ntile(tiles) OVER (PARTITION BY dock ORDER BY id) FROM loads
SELECT ntile(NULL) OVER () FROM loads WHERE id < 3
CREATE TABLE levels (value float8)
INSERT INTO levels VALUES ('-infinity'), (-1e308), (-1), (0), (1e308), (1.7976931348623157e308), ('infinity'), ('nan'), (NULL)
SELECT value, count(*) OVER (ORDER BY value RANGE BETWEEN 'infinity' PRECEDING AND 'infinity' FOLLOWING), count(*) OVER (ORDER BY value DESC RANGE 'infinity' PRECEDING) FROM levels
SELECT value, count(*) OVER (ORDER BY value RANGE BETWEEN 1e308 PRECEDING AND 1e308 FOLLOWING), count(*) OVER (ORDER BY value DESC RANGE BETWEEN 0 PRECEDING AND 1.5e308 FOLLOWING) FROM levels
SELECT value, count(*) OVER (ORDER BY value RANGE BETWEEN 'infinity' FOLLOWING AND UNBOUNDED FOLLOWING), count(*) OVER (ORDER BY value RANGE BETWEEN UNBOUNDED PRECEDING AND 'infinity' PRECEDING) FROM levels
SELECT count(*) OVER (ORDER BY value RANGE 'nan' PRECEDING) FROM levels
SELECT value, sum(value) OVER (ORDER BY value ROWS CURRENT ROW) FROM levels
SELECT sum(value) OVER (ORDER BY value ROWS 1 PRECEDING) FROM levels
SELECT id, sum(weight) FILTER (WHERE dock > 0) OVER (ORDER BY id ROWS BETWEEN 2 FOLLOWING AND 2 FOLLOWING), avg(weight) OVER (ORDER BY dock GROUPS 1 PRECEDING) FROM loads
CREATE TABLE notes (author text DEFAULT current_user, login text DEFAULT session_user)
SELECT pg_get_expr(adbin, adrelid) FROM pg_attrdef WHERE adrelid = 'notes'::regclass
SELECT 'all'::text AS scope, dock, rank() OVER (ORDER BY 'all'::text), count(*) OVER (PARTITION BY 'all'::text) FROM loads GROUP BY ROLLUP (1, 2) ORDER BY 'all'::text DESC, dock
SELECT DISTINCT ON (current_user::text) current_user::text IS NULL, count(*) FROM loads GROUP BY ROLLUP (current_user::text)
SELECT DISTINCT 7 AS version FROM loads GROUP BY ROLLUP (version) ORDER BY 7::int
SELECT (SELECT max(id) FROM loads), dock, max(id) - (SELECT max(id) FROM loads), grouping((SELECT max(id) FROM loads)) FROM loads GROUP BY ROLLUP (1, 2)
SELECT dock IS NOT NULL, coalesce(dock) FROM loads GROUP BY GROUPING SETS (dock, coalesce(dock))
CREATE TABLE pairs AS SELECT nullif(n % 4, 0) AS a, n % 3 AS b FROM generate_series(1, 9) n
SELECT a, b, a NOT IN (1, 2), count(*) FROM pairs GROUP BY GROUPING SETS ((a IN (1, 2)), (a, b))
SELECT a, b, a IN (1, 2), count(*) FROM pairs GROUP BY GROUPING SETS ((a NOT IN (1, 2)), (a, b))
SELECT a, b, a IN (b, 3), count(*) FROM pairs GROUP BY GROUPING SETS ((a = b), (a, b))
SELECT a, b, a NOT IN (b, 3, 4), count(*) FROM pairs GROUP BY GROUPING SETS ((a <> b), (a, b))
SELECT a, b, a NOT IN (b), count(*) FROM pairs GROUP BY GROUPING SETS ((a = b), (a, b))
SELECT a, b, a <> ALL (ARRAY[1, 2]), count(*) FROM pairs GROUP BY GROUPING SETS ((a = ANY (ARRAY[1, 2])), (a, b))
SELECT a, b, a IS NOT DISTINCT FROM 1, count(*) FROM pairs GROUP BY GROUPING SETS ((a IS DISTINCT FROM 1), (a, b))
SELECT a, b, a IS DISTINCT FROM 1, count(*) FROM pairs GROUP BY GROUPING SETS ((a IS NOT DISTINCT FROM 1), (a, b))
SELECT a, b, (a = 1) IS NOT TRUE, count(*) FROM pairs GROUP BY GROUPING SETS (((a = 1) IS TRUE), (a, b))
SELECT a, b, NOT (a = 1) IS TRUE, count(*) FROM pairs GROUP BY GROUPING SETS (((a = 1) IS TRUE), (a, b))
SELECT a, b, (a = 1) IS TRUE, count(*) FROM pairs GROUP BY GROUPING SETS (((a = 1) IS NOT DISTINCT FROM true), (a, b))
SELECT a, b, a NOT BETWEEN 1 AND 2, count(*) FROM pairs GROUP BY GROUPING SETS ((a BETWEEN 1 AND 2), (a, b))
SELECT a, b, a NOT BETWEEN SYMMETRIC 2 AND 1, count(*) FROM pairs GROUP BY GROUPING SETS ((a < 2), (a, b))
SELECT a, b, (a, b) NOT IN ((1, 1), (3, 2)), count(*) FROM pairs GROUP BY GROUPING SETS (((a, b) IN ((1, 1), (3, 2))), (a, b))
SELECT a, a, count(*) FROM pairs GROUP BY GROUPING SETS ((1), (2))
SELECT a + 1 AS x, a + 1 AS y, a + 1 AS z, grouping(a + 1) FROM pairs GROUP BY CUBE (z, y, x)
SELECT a IN (1), a = 1, count(*) FROM pairs GROUP BY ROLLUP (1, 2)
SELECT a, a, count(*) FROM pairs GROUP BY ROLLUP (2)
SELECT a, a, count(*) FROM pairs GROUP BY GROUPING SETS ((2), (a))
SELECT x FROM (SELECT a AS x, a AS y FROM pairs WHERE a = 3 GROUP BY GROUPING SETS ((1), (2)) ORDER BY 2 LIMIT 1) q
SELECT x FROM (SELECT DISTINCT a AS x, a AS y FROM pairs WHERE a = 3 GROUP BY GROUPING SETS ((2), (1)) ORDER BY y DESC LIMIT 1) q
SELECT a + 1 AS x, a + 1 AS y, (a + 1) * 2, grouping(a + 1), rank() OVER (ORDER BY a + 1) FROM pairs GROUP BY CUBE (y, x)
SELECT a AS x, a AS y, a AS z FROM pairs GROUP BY ROLLUP (z, y) HAVING a IS NOT NULL
SELECT a AS x, a AS y FROM pairs GROUP BY y, ROLLUP (x) HAVING a IS NOT NULL AND count(*) > 1
SELECT (SELECT a + 1) AS x, (SELECT a + 1) AS y, grouping((SELECT a + 1)) FROM pairs GROUP BY y, ROLLUP (x) HAVING (SELECT a + 1) > 0
SELECT (SELECT a + 1) AS x, (SELECT a + 1) AS y, (SELECT a + 1) * 2 FROM pairs GROUP BY CUBE (y, x)
SELECT a, b, a IS DISTINCT FROM NULL, a IS NOT DISTINCT FROM NULL FROM pairs GROUP BY GROUPING SETS ((a IS NOT NULL), (a IS NULL), (a, b))
SELECT a, b, a IS NOT DISTINCT FROM NULL, a IS DISTINCT FROM NULL::int FROM pairs GROUP BY GROUPING SETS ((NULL IS DISTINCT FROM a), (a, b))
SELECT a, b, (a, b) IS DISTINCT FROM (1, 2) FROM pairs GROUP BY GROUPING SETS ((a IS DISTINCT FROM 1), (a, b))
SELECT a, b, a = ALL ('{1,1}'), a IN (1, 2) FROM pairs GROUP BY GROUPING SETS ((a = ALL (ARRAY[1, 1])), (a = ANY (ARRAY[1, 2])), (a, b))
SELECT a, b, a IN (SELECT 1), a <> ALL (SELECT 2) FROM pairs GROUP BY GROUPING SETS ((a IS NULL), (a IN (SELECT 2)), (a, b))
SELECT a, b, (SELECT a = 1), (a, b) < (2, 1) FROM pairs GROUP BY GROUPING SETS ((a = 1), (a < 2), (a, b))
SELECT a, b, NOT a = 1, a + 1.5 FROM pairs GROUP BY GROUPING SETS ((a <> 1), (a::numeric), (a, b))
