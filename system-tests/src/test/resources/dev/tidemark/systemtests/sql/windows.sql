-- One statement a line. Each must have the same outcome as in PostgreSQL, failures included.
CREATE TABLE stops (id int PRIMARY KEY, truck int, position int, weight numeric, note text)
CREATE INDEX ON stops (truck)
CREATE MATERIALIZED VIEW ranked AS SELECT id, truck, row_number() OVER (PARTITION BY truck ORDER BY position DESC, id) AS number FROM stops
SELECT id, row_number() OVER (), count(*) OVER () FROM stops
INSERT INTO stops SELECT g, nullif(g % 4, 3), nullif(g % 5, 0), round(g % 3, g % 2), 'n' || g FROM generate_series(1, 40) g
SELECT id, row_number() OVER (PARTITION BY truck ORDER BY position, id), rank() OVER (PARTITION BY truck ORDER BY position), dense_rank() OVER (ORDER BY position DESC NULLS LAST) FROM stops
SELECT *, count(*) OVER () FROM stops WHERE truck = 1 ORDER BY id LIMIT 3 OFFSET 2
SELECT id, weight, count(*) OVER (PARTITION BY weight), avg(position) OVER (PARTITION BY weight) FROM stops
SELECT id, lag(note) OVER (ORDER BY id), lead(weight, 2, -1) OVER (PARTITION BY truck ORDER BY id), lag(id, position) OVER (ORDER BY id), lead(id, -1) OVER (ORDER BY id) FROM stops
SELECT id, first_value(note) OVER (PARTITION BY truck ORDER BY id DESC), last_value(position) OVER (ORDER BY position) FROM stops
SELECT id, sum(weight) OVER (ORDER BY id), sum(id::bigint) OVER (ORDER BY position), sum(id::float8) OVER (ORDER BY truck), min(note) OVER (ORDER BY position), count(position) FILTER (WHERE truck = 1) OVER (ORDER BY id) FROM stops
SELECT truck, sum(id), rank() OVER (ORDER BY sum(id) DESC), sum(count(*)) OVER () FROM stops GROUP BY truck HAVING count(*) > 1
SELECT DISTINCT truck, max(position) OVER (PARTITION BY truck) FROM stops ORDER BY max(position) OVER (PARTITION BY truck), truck
SELECT id FROM stops ORDER BY row_number() OVER (ORDER BY id DESC) LIMIT 2
SELECT * FROM (SELECT s.*, row_number() OVER (PARTITION BY truck ORDER BY id DESC) AS number FROM stops s) s WHERE number <= 2 AND truck IN (1, 2) AND id > 35
SELECT id, rank() OVER (ORDER BY (SELECT count(*) FROM stops o WHERE o.position = s.position)), (SELECT max(id) FROM stops o WHERE o.truck = s.truck), row_number() OVER (ORDER BY id) IN (SELECT position FROM stops) FROM stops s
SELECT id, generate_series(1, row_number() OVER (ORDER BY id)) FROM stops WHERE id < 4
UPDATE stops s SET position = r.number FROM (SELECT id, row_number() OVER (PARTITION BY truck ORDER BY id DESC) AS number FROM stops WHERE truck = 2) r WHERE r.id = s.id RETURNING s.id, position
DELETE FROM stops WHERE id IN (SELECT id FROM (SELECT id, row_number() OVER (PARTITION BY truck, position ORDER BY id) AS number FROM stops) s WHERE number > 1)
REFRESH MATERIALIZED VIEW ranked
SELECT * FROM ranked WHERE number < 3
CREATE TABLE numbered (id serial, number bigint)
INSERT INTO numbered (number) SELECT row_number() OVER (ORDER BY g DESC) FROM generate_series(1, 50000) g
SELECT count(DISTINCT number), max(number) FROM numbered
SELECT id FROM stops WHERE row_number() OVER () = 1
SELECT row_number() OVER () FROM stops GROUP BY 1
SELECT rank() OVER (ORDER BY rank() OVER ()) FROM stops
SELECT truck, rank() OVER (ORDER BY position) FROM stops GROUP BY truck
UPDATE stops SET position = row_number() OVER ()
SELECT 1 AS over, 2 partition
SELECT sum(v) OVER (ORDER BY k) FROM (VALUES (1, 1e308::float8), (2, 1e308::float8)) t (k, v)
SELECT k, sum(v) OVER (ORDER BY k) FROM (VALUES (1, 1e308::float8), (2, 'Infinity'::float8)) t (k, v)
