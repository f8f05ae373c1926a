-- One statement a line. Each must have the same outcome as in PostgreSQL, failures included.
CREATE TABLE parcels (id int PRIMARY KEY, depot int, dock smallint, code varchar(12), padded char(4), at timestamptz)
CREATE INDEX ON parcels (depot, dock)
CREATE INDEX ON parcels (depot, code)
CREATE INDEX ON parcels (code)
CREATE INDEX ON parcels (padded)
CREATE INDEX ON parcels (at)
CREATE MATERIALIZED VIEW loads AS SELECT depot, code, count(*) AS size FROM parcels GROUP BY depot, code
CREATE INDEX ON loads (code)
INSERT INTO parcels SELECT g, nullif(g % 5, 4), nullif(g % 7, 6), (ARRAY['a', 'ab', 'abc', 'a%', 'a_c', 'a\', 'b', '', 'é', 'éa', chr(1114111), chr(1114111) || 'z', 'a' || chr(1), NULL])[g % 14 + 1], (ARRAY['a', 'a b', 'ab', NULL])[g % 4 + 1], timestamptz '2027-01-01 00:00+00' + nullif(g % 90, 0) * interval '1 hour' FROM generate_series(1, 900) g
REFRESH MATERIALIZED VIEW loads
SELECT id FROM parcels WHERE depot IS NULL
SELECT id FROM parcels WHERE depot IS NULL AND dock IS NULL
SELECT id FROM parcels WHERE depot = 1 AND dock IS NULL
SELECT id FROM parcels WHERE depot IS NULL AND dock > 3
SELECT id FROM parcels WHERE depot IS NULL AND dock IN (1, 2)
SELECT id FROM parcels WHERE depot IS NULL OR depot = 2
SELECT id FROM parcels WHERE depot IS NOT DISTINCT FROM NULL AND dock IS NOT DISTINCT FROM 2
SELECT code FROM parcels WHERE id IS NOT DISTINCT FROM 1 AND dock = 2
SELECT code FROM parcels WHERE id IS NOT DISTINCT FROM 2 AND dock = 2
SELECT id FROM parcels WHERE depot = NULLIF(1, 1) AND dock > 3
SELECT id FROM parcels WHERE code IS NULL ORDER BY id DESC LIMIT 3
SELECT id FROM parcels WHERE code IS NULL ORDER BY at, id LIMIT 3
SELECT min(at), max(id) FROM parcels WHERE code IS NULL
SELECT p.id, o.id FROM parcels p JOIN parcels o ON o.depot IS NULL AND o.dock = p.dock WHERE p.id IN (1, 6)
SELECT id FROM parcels WHERE code LIKE 'a%'
SELECT id FROM parcels WHERE code LIKE 'ab'
SELECT id FROM parcels WHERE code LIKE 'a_c'
SELECT id FROM parcels WHERE code LIKE 'a\_c%'
SELECT id FROM parcels WHERE code LIKE 'a\\%'
SELECT id FROM parcels WHERE code LIKE 'a!%%' ESCAPE '!'
SELECT id FROM parcels WHERE code LIKE 'a\'
SELECT id FROM parcels WHERE code LIKE '%c'
SELECT id FROM parcels WHERE code LIKE ''
SELECT id FROM parcels WHERE code LIKE NULLIF('a', 'a')
SELECT id FROM parcels WHERE code LIKE 'é%'
SELECT id FROM parcels WHERE code LIKE chr(1114111) || '%'
SELECT id FROM parcels WHERE code LIKE 'a' || chr(1) || '%'
SELECT id FROM parcels WHERE code NOT LIKE 'a%'
SELECT id FROM parcels WHERE code LIKE 'ab%' OR code LIKE '%c'
SELECT id FROM parcels WHERE depot = 1 AND code LIKE 'a%'
SELECT id FROM parcels WHERE depot = 1 AND code LIKE '%b%'
SELECT id FROM parcels WHERE padded LIKE 'a %'
SELECT id FROM parcels WHERE starts_with(code, 'a%') OR code ^@ 'b'
SELECT code, id FROM parcels WHERE code LIKE 'a%' AND code > 'a_c' ORDER BY code, id LIMIT 70
SELECT * FROM loads WHERE code LIKE 'a%'
SELECT * FROM loads WHERE code LIKE '%b'
SELECT * FROM loads WHERE code IS NULL
SELECT * FROM loads WHERE (depot, code) > (2, 'ab')
SELECT id FROM parcels WHERE (depot, dock) > (2, 3)
SELECT id FROM parcels WHERE (depot, dock) <= (1, 3)
SELECT id FROM parcels WHERE (depot, dock) > (2, NULL)
SELECT id FROM parcels WHERE (depot, dock) <= (2, NULL)
SELECT id FROM parcels WHERE (depot, dock) >= (1, 5) AND (depot, dock) < (2, 1)
SELECT id FROM parcels WHERE (depot, dock, id) > (2, 3, 500) ORDER BY depot, dock, id LIMIT 20
SELECT id FROM parcels WHERE (depot, dock, id) < (2, 0, 500) ORDER BY depot DESC, dock DESC, id DESC LIMIT 40
SELECT id FROM parcels WHERE depot > 2 OR depot = 2 AND dock > 4 ORDER BY depot, dock, id LIMIT 40
SELECT id FROM parcels WHERE (at, id) < (timestamptz '2027-01-02 00:00+00', 400) ORDER BY at DESC, id DESC LIMIT 12 OFFSET 2
SELECT p.id, o.code FROM parcels p JOIN parcels o ON o.id = p.dock WHERE (p.depot, p.dock) > (1, 4) ORDER BY p.depot, p.dock, p.id LIMIT 30
SELECT id FROM parcels WHERE at > (SELECT at FROM parcels WHERE id = 88)
SELECT p.id, o.id FROM parcels p LEFT JOIN parcels o ON o.at BETWEEN p.at AND p.at + interval '1 hour' WHERE p.id IN (3, 4, 50, 90)
SELECT p.id, o.id FROM parcels p JOIN parcels o ON o.depot = p.depot AND o.dock > p.dock WHERE p.id IN (3, 4, 5, 6)
SELECT p.id, o.id FROM parcels p JOIN parcels o ON o.id = p.depot OR o.id = p.dock WHERE p.id < 20
SELECT p.id, o.id FROM parcels p JOIN parcels o ON o.id = ANY (ARRAY[p.depot, p.dock]) WHERE p.id < 20
SELECT count(*) FROM parcels p JOIN parcels o ON o.id > p.id * 2 AND o.id < p.id * 2 + 2
SELECT count(*) FROM parcels p JOIN parcels o ON o.id < 5 / p.depot WHERE p.id = 5
SELECT id, (SELECT count(*) FROM parcels o WHERE o.at > p.at) FROM parcels p WHERE depot = 1 AND dock = 1
SELECT id, (SELECT o.id FROM parcels o WHERE (o.at, o.id) > (p.at, p.id) ORDER BY o.at, o.id LIMIT 1) FROM parcels p WHERE id > 880
DELETE FROM parcels p WHERE id < 100 AND NOT EXISTS (SELECT FROM parcels o WHERE o.at > p.at + interval '80 hours') RETURNING id
-- Literals in the positions that the plan cache turns into parameters.
SELECT 'abcdef'::varchar(3), CAST('abcdef' AS char(2)), CAST(1.256 AS numeric(4, 2)), (ARRAY[4, 5])[2], timestamp '2027-01-01 10:00', interval '90 min', numeric '1.50', bpchar 'ab'
SELECT concat('a', 1, 2.50), coalesce(NULL, '7', 8), greatest('2', 1.5), nullif('a', 'b'), jsonb_build_object('k', 'v', 'n', 1), round(2.345, 2), 7 / 2 * 1.0, CASE WHEN 1 = 1 THEN 'x' ELSE 'y' END
SELECT id / 300, date_trunc('day', at AT TIME ZONE 'UTC'), count(*) FROM parcels WHERE id > 300 GROUP BY id / 300, date_trunc('day', at AT TIME ZONE 'UTC') HAVING count(*) > 2
SELECT 1 UNION SELECT '2'
SELECT ARRAY['a0eebc99-9c0b-4ef8-bb6d-6bb9bd380a11']::uuid[], ARRAY[1, 2.5], pg_typeof(3000000000)::text, substring('abcdef' FROM 2), substring('abcdef' FROM 'c.')
INSERT INTO parcels (id, depot, at) SELECT 1000, '3', '2027-02-01 00:00+00' RETURNING *
