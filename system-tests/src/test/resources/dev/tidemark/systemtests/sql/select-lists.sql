CREATE TABLE loads (id int PRIMARY KEY, dock int, tags text[], sizes int[], x int, y int, name text)
INSERT INTO loads VALUES (1, 1, '{p}', '{9}', 1, 1, 'adam'), (2, 1, '{a,b,c}', '{1,2}', 1, NULL, 'Zoe'), (3, 2, '{p}', '{9}', NULL, NULL, 'Bea'), (4, 2, '{}', '{}', 2, 2, NULL)
SELECT * FROM (SELECT DISTINCT ON (dock) dock, unnest(tags) FROM loads ORDER BY dock, id DESC) q
SELECT * FROM (SELECT DISTINCT ON (dock) dock, upper(unnest(tags)), unnest(sizes) FROM loads ORDER BY dock, id DESC) q
SELECT count(*) FROM (SELECT DISTINCT ON (dock) dock, generate_series(1, id) FROM loads ORDER BY dock, id DESC LIMIT 3) q
SELECT count(*) FROM (SELECT DISTINCT ON (dock) dock, generate_series(1, 3) FROM loads) q
SELECT * FROM (SELECT DISTINCT ON (dock) dock, unnest(tags) AS tag FROM loads ORDER BY dock, tag DESC) q
SELECT * FROM (SELECT DISTINCT ON (tag) unnest(tags) AS tag, unnest(sizes), id FROM loads ORDER BY tag, id) q
SELECT * FROM (SELECT DISTINCT ON (unnest(tags)) unnest(tags), id FROM loads ORDER BY unnest(tags), id) q
SELECT * FROM (SELECT DISTINCT ON (dock) dock, generate_series(1, (SELECT count(*) FROM loads l WHERE l.id <= loads.id)) FROM loads ORDER BY dock, id DESC) q
SELECT * FROM (SELECT DISTINCT ON (dock % 1) unnest(array_agg(id)) FROM loads GROUP BY dock ORDER BY dock % 1, dock DESC) q
SELECT unnest(tags), unnest(sizes), count(*) FROM loads GROUP BY 1, 2
SELECT upper(unnest(tags)) AS tag, unnest(sizes) + 1 AS size, sum(id) FROM loads GROUP BY tag, size
SELECT unnest(tags), unnest(sizes), generate_series(1, count(*)) FROM loads GROUP BY 1, 2
SELECT generate_series(1, 2), generate_series(1, 2) + 1, count(*) FROM loads GROUP BY 1
SELECT unnest(sizes) % 2, array_agg(id ORDER BY id) FROM loads GROUP BY 1
SELECT count(DISTINCT a), count(*) FILTER (WHERE a = b) FROM (SELECT unnest(ARRAY[random()]) a, unnest(ARRAY[random()]) b FROM loads) q
SELECT id, point IS NULL, point IS NOT NULL, ROW(point) IS NULL, point IS DISTINCT FROM NULL FROM (SELECT id, (x, y) AS point FROM loads) q
SELECT l.id, point IS NULL, point IS NOT NULL FROM loads l LEFT JOIN (SELECT id, (x, y) AS point FROM loads) q ON q.id = l.id + 1
SELECT id, (SELECT ROW(x, y)) IS NULL, CASE WHEN id > 1 THEN (x, y) END IS NOT NULL, coalesce((x, y), (1, 1)) IS NULL FROM loads
SELECT id, nested IS NULL, nested IS NOT NULL FROM (SELECT id, ROW(ROW(x, y)) AS nested FROM loads) q
SELECT lower(name) AS name FROM loads ORDER BY name COLLATE "C"
SELECT lower(name) AS name FROM loads ORDER BY name
SELECT name COLLATE "C", 'a' COLLATE "C", id::text COLLATE "C", tags COLLATE "C" FROM loads ORDER BY name COLLATE "C" DESC
SELECT * FROM (SELECT DISTINCT ON (name COLLATE "C") left(name, 0) AS name FROM loads) q
SELECT name AS label FROM loads ORDER BY label COLLATE "C"
SELECT name FROM loads ORDER BY 1 COLLATE "C"
CREATE INDEX ON loads (name COLLATE "C")
SELECT avg(x) FROM unnest('{1 mon,-1 day}'::interval[]) x
SELECT avg(x), avg(DISTINCT x) FROM unnest('{1 mon 6 days,0,0,0,0,0,0}'::interval[]) x
SELECT avg(x) FROM unnest('{1.000001 s,1 s}'::interval[]) x
SELECT make_interval(hours => -1, secs => 1e300)
SELECT make_interval(hours => -1, secs => 'infinity')
SELECT make_interval(hours => 1, secs => '-infinity')
SELECT make_interval(mins => -1, secs => 'nan')
SELECT name::char(5)::bytea, (name::char(5) || ' ')::bpchar::bytea, ARRAY[name::char(5)]::bytea[], ARRAY[name]::char(5)[]::bytea[], id::char(3)::json::text, id::char(3)::int FROM loads
CREATE TABLE carriers (id int, name text)
ALTER TABLE carriers ADD PRIMARY KEY (id)
INSERT INTO carriers VALUES (1, 'a'), (2, 'a')
SELECT c.id, c.name, count(*) FROM carriers c JOIN loads ON dock = c.id GROUP BY c.id
SELECT id, name FROM carriers GROUP BY name
CREATE VIEW carrier_names AS SELECT id, name FROM carriers GROUP BY id
CREATE VIEW carrier_counts AS SELECT id, count(name) FROM carriers GROUP BY id
ALTER TABLE carriers DROP CONSTRAINT carriers_pkey
ALTER TABLE carriers DROP CONSTRAINT carriers_pkey CASCADE
SELECT * FROM carrier_names
SELECT * FROM carrier_counts
ALTER TABLE carriers ADD PRIMARY KEY (id)
CREATE /* Tidemark only */ MATERIALIZED VIEW dock_totals AS SELECT dock, sum(coalesce(y, (SELECT c.id + 10 / c.id FROM carriers c WHERE c.id = dock))), count(CASE WHEN x > 1 THEN (SELECT 10 / l.x FROM loads l WHERE l.id = loads.dock) END) FROM loads GROUP BY dock
SELECT * FROM dock_totals
CREATE /* Tidemark only */ MATERIALIZED VIEW dock_sums AS SELECT dock, sum(coalesce(y, (SELECT l.x + l.id FROM loads l WHERE l.id = loads.dock))) FROM loads GROUP BY dock
SELECT * FROM dock_sums
SELECT set_config('app.dock', '1', false), current_setting('app.dock'), set_config('app.dock', current_setting('app.dock') || '2', false), current_setting('app.dock')
SELECT (SELECT count(*) || current_setting('app.dock') FROM loads), set_config('app.dock', '4', false)
SELECT set_config('app.dock', '5', false), (SELECT count(*) FROM loads)
SELECT set_config('app.gate', 'a', true), current_setting('app.gate')
SELECT current_setting('app.gate'), current_setting('app.gate', true), current_setting('app.unknown', true)
RESET app.dock
SELECT current_setting('app.dock')
SET TIME ZONE 'Europe/Berlin'
SELECT age(at) = age(current_date::timestamp, at), age(at::date) = age(current_date, at::date) FROM (VALUES (timestamp '2023-03-26 02:15')) v (at)
SELECT unnest(sizes) + 1, unnest(sizes), count(*) FROM loads GROUP BY 1, sizes
SELECT unnest(sizes) + 1, unnest(sizes), count(*) FROM loads GROUP BY 1
SELECT set_config('TimeZone', 'Asia/Tokyo', false), (SELECT max(timestamptz '2025-01-01 00:00+00') FROM loads)
