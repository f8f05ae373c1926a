CREATE TABLE parcels (id int PRIMARY KEY, hub int, bay int, mass int, token uuid)
CREATE TABLE bays (id int PRIMARY KEY, hub int)
INSERT INTO parcels SELECT n, n % 2, n % 3, 1000 - n * 7 % 50 FROM generate_series(1, 300) n
INSERT INTO bays SELECT n, n % 2 FROM generate_series(1, 8) n
SELECT z.* FROM bays a, LATERAL (SELECT p.*, row_number() OVER (PARTITION BY p.bay ORDER BY p.mass, p.id) AS r FROM parcels p WHERE p.hub = a.hub) z WHERE r = 1
SELECT a.id, z.* FROM bays a LEFT JOIN LATERAL (SELECT p.hub, p.id, count(*) OVER (PARTITION BY p.bay), rank() OVER (ORDER BY p.hub + a.id) FROM parcels p WHERE p.hub = a.hub AND p.id < a.id) z ON true
UPDATE parcels a SET bay = bay WHERE id IN (SELECT id FROM (SELECT p.hub, p.id, rank() OVER (PARTITION BY p.bay ORDER BY p.mass) r FROM parcels p WHERE p.hub = a.hub) q WHERE r = 1)
UPDATE parcels p SET token = (SELECT gen_random_uuid() FROM bays b WHERE b.id = p.hub + 1)
SELECT count(DISTINCT token) FROM parcels
SELECT count(DISTINCT (SELECT gen_random_uuid())), count(DISTINCT (SELECT gen_random_uuid() WHERE hub >= 0)), count(DISTINCT (SELECT uuidv7() WHERE hub >= 0)) FROM parcels
SELECT count(DISTINCT (SELECT (SELECT random()) WHERE hub >= 0)), count(DISTINCT (SELECT (SELECT random() WHERE p.hub >= 0))) FROM parcels p
SELECT count(DISTINCT (SELECT max(random()) FROM bays b WHERE b.hub = p.hub)) FROM parcels p
SELECT max((SELECT count(DISTINCT (SELECT random() WHERE p.hub >= 0)) FROM bays)) FROM parcels p
SELECT count(DISTINCT z.id) FROM parcels p LEFT JOIN LATERAL (SELECT b.id FROM bays b WHERE b.hub = p.hub ORDER BY random() LIMIT 1) z ON true
SELECT count(DISTINCT v) FROM parcels p, LATERAL (VALUES (p.hub + random()), (random())) z(v)
SELECT count(DISTINCT v) FROM parcels p, unnest(ARRAY[p.hub + random()]) v
SELECT count(DISTINCT found) FROM (SELECT EXISTS (SELECT FROM bays b WHERE b.id = p.hub * 0 + 1 AND random() < 0.5) found FROM parcels p) q
SELECT count(DISTINCT (SELECT random() WHERE x > 0)) FROM (SELECT 1 FROM parcels UNION ALL SELECT 1 FROM bays UNION ALL VALUES (1), (1)) q(x)
SELECT count(DISTINCT r) FROM (SELECT (SELECT random() WHERE count(p.id) > 0) r FROM parcels p GROUP BY p.id % 10) q
WITH drawn AS (SELECT random() AS v) SELECT count(DISTINCT (SELECT v FROM drawn WHERE p.hub >= 0)) FROM parcels p
WITH drawn AS (SELECT id, random() AS v FROM parcels) SELECT count(*) FROM drawn a WHERE v = (SELECT b.v FROM drawn b WHERE b.id = a.id)
WITH drawn AS (SELECT id, random() AS v FROM parcels) SELECT count(*) FROM drawn a, LATERAL (SELECT FROM drawn b WHERE b.v = a.v) z
WITH drawn AS (SELECT p.id, random() AS v FROM parcels p JOIN bays b USING (hub)) SELECT count(*) FROM drawn a JOIN drawn b USING (id, v)
WITH drawn AS (SELECT id FROM parcels WHERE random() < 0.5) SELECT count(*) = (SELECT count(*) FROM drawn) FROM parcels p WHERE EXISTS (SELECT FROM drawn d WHERE d.id = p.id)
SELECT bool_and(v < (SELECT min(b.id + v) FROM bays b WHERE b.id > v)) FROM (SELECT random() AS v FROM parcels JOIN bays USING (hub)) q
SELECT count(*) FROM (SELECT id IN (SELECT nullif(p.id, 0) FROM parcels p JOIN bays USING (hub) WHERE random() < 0.2) AS found FROM parcels) q WHERE found IS NULL
SELECT count(DISTINCT n) > 2 FROM (SELECT count(b.id) n FROM parcels p LEFT JOIN bays b ON random() + p.hub * 0 + b.hub * 0 < 0.5 GROUP BY p.id) q
SELECT count(*) FROM (SELECT floor(random() * 3), random() FROM parcels GROUP BY 1) q
SELECT count(DISTINCT v) FROM (SELECT floor(random() * 3) v FROM parcels GROUP BY floor(random() * 3)) q
SELECT array_agg(v) = array_agg(v ORDER BY v) FROM (SELECT random() v FROM parcels ORDER BY random()) q
SELECT count(DISTINCT b.id) FROM (SELECT id FROM parcels LIMIT 7) a FULL JOIN parcels b USING (id)
SELECT count(DISTINCT a.id), count(*) FROM parcels a FULL JOIN (SELECT p.id FROM parcels p JOIN bays ON bays.id = p.hub + 1 OFFSET 100) b USING (id)
SELECT count(DISTINCT b.id) FROM (SELECT p.id FROM parcels p JOIN bays USING (hub) WHERE random() < 0.2) a FULL JOIN parcels b USING (id)
CREATE VIEW draws AS SELECT id, random() AS v FROM parcels
SELECT count(*) FROM draws a JOIN draws b USING (id, v)
CREATE /* Tidemark only */ MATERIALIZED VIEW hubs AS SELECT hub FROM parcels WHERE mass > 0
SELECT count(DISTINCT random()), count(DISTINCT (SELECT random() WHERE hub >= 0)) FROM hubs
SELECT array_agg(id ORDER BY u) = array_agg(id ORDER BY mass, id) FROM (SELECT id, mass, uuidv7() u FROM parcels ORDER BY mass, id) q
SELECT array_agg(n ORDER BY u) FROM (VALUES (1, uuidv7()), (2, uuidv7()), (3, uuidv7()), (4, uuidv7()), (5, uuidv7())) q(n, u)
SELECT count(DISTINCT uuidv7()), bool_and(uuidv7() <> uuidv7()) FROM parcels
WITH c AS (SELECT id, uuidv7() u FROM parcels ORDER BY mass, id) SELECT array_agg(a.id ORDER BY b.u) FROM c a JOIN c b USING (u)
SELECT count(DISTINCT b.id) FROM (SELECT id, uuidv7()::text u FROM parcels ORDER BY mass) a FULL JOIN parcels b ON a.id = b.id AND right(a.u, 1) < '8'
SELECT count(*) FROM (SELECT uuidv7()::text u FROM parcels ORDER BY mass) a WHERE u = (SELECT max(a.u || left(b.id::text, 0)) FROM bays b)
CREATE TABLE terms (id int PRIMARY KEY, span interval, price numeric, ratio float8, body jsonb, prices numeric[])
INSERT INTO terms VALUES (1, '1 mon', 2.0, 0, '[2.0]', '{2.0}'), (2, '30 days', 2.00, '-0', '[2.00]', '{2.00}'), (3, '720 hours', 2, NULL, NULL, NULL)
SELECT id, (SELECT max(concat(span, price, ratio, body, prices, b.id)) FROM bays b) FROM terms
SELECT t.id, z.* FROM terms t, LATERAL (SELECT DISTINCT t.span::text, t.price::text FROM bays UNION ALL SELECT t.ratio::text, t.body::text) z
SELECT id, (SELECT count(*) FROM (SELECT u.price FROM terms u WHERE u.price::text = t.id || '.00' GROUP BY u.price) q) FROM terms t
SELECT id FROM terms t WHERE EXISTS (SELECT FROM bays b WHERE date '2024-01-01' + t.span >= date '2024-01-31' + b.id LIMIT 1)
CREATE /* Tidemark only */ MATERIALIZED VIEW term_ends AS SELECT id, (SELECT max(date '2024-01-01' + span + b.id * interval '1 day') FROM bays b) FROM terms
TABLE term_ends
CREATE TABLE tours (id int PRIMARY KEY, towns text[], legs jsonb)
INSERT INTO tours VALUES (1, '{Molde,Arendal,Tromso,Bodo}', '[{"km": 9}, {"km": 4}]'), (2, '{Vik,Hamar,Vik}', '[3, 1, 2]'), (3, '{}', '[]')
SELECT id, array_agg(town), string_agg(town, '>'), jsonb_agg(town) FROM tours, unnest(towns) town GROUP BY id
SELECT id, array_agg(town) FROM tours LEFT JOIN LATERAL unnest(towns) town ON town <> 'Tromso' GROUP BY id
SELECT id, ARRAY(SELECT unnest(towns) OFFSET 1), ARRAY(SELECT unnest(towns) LIMIT 2), ARRAY(SELECT 'z' UNION ALL SELECT unnest(towns) UNION ALL SELECT 'a') FROM tours
SELECT id, (SELECT v FROM (VALUES (towns[3]), (towns[2]), ('none')) q(v) WHERE v IS NOT NULL LIMIT 1) FROM tours
SELECT id, town, row_number() OVER (PARTITION BY id), lag(town) OVER (PARTITION BY id), array_agg(town) OVER (PARTITION BY id) FROM tours, unnest(towns) town
SELECT id, (SELECT array_agg(t) FROM (SELECT unnest(towns) t ORDER BY 1 DESC) q) FROM tours
SELECT id, array_agg(z.t) FROM tours, LATERAL (SELECT b.id * 3 % 8 t FROM bays b WHERE b.hub <= tours.id ORDER BY 1 DESC) z GROUP BY id
SELECT ARRAY(SELECT z.id FROM tours t, LATERAL (SELECT b.id FROM bays b WHERE b.hub <= t.id ORDER BY 1 DESC) z WHERE t.id = 1 LIMIT 3)
SELECT ARRAY((SELECT id FROM bays ORDER BY id DESC) UNION ALL (SELECT id FROM tours ORDER BY id))
SELECT * FROM ((SELECT 9 FROM tours WHERE id = 2) UNION ALL (SELECT 1 FROM tours WHERE id = 1) LIMIT 1) q
SELECT ARRAY(SELECT DISTINCT ON (hub) hub FROM bays), ARRAY(SELECT row_number() OVER (ORDER BY id DESC) * 10 + id FROM bays)
WITH ranked AS (SELECT id FROM bays ORDER BY id DESC) SELECT ARRAY(SELECT id FROM ranked), ARRAY(SELECT id FROM ranked LIMIT 2)
WITH first AS (SELECT unnest(ARRAY[5, 9, 1]) v LIMIT 2) SELECT ARRAY(SELECT v FROM first), (SELECT sum(v) FROM first)
SELECT array_agg(b.hub) FROM unnest(ARRAY[3, 8, 1, 20, 2]) u LEFT JOIN LATERAL (SELECT hub FROM bays WHERE id = u OFFSET 0) b ON true
SELECT u.* FROM (SELECT array_agg(mass ORDER BY hub) a, array_agg(id ORDER BY hub) b, array_agg(-id) FILTER (WHERE true) c FROM parcels) q, unnest(a, b) u
SELECT * FROM unnest(ARRAY(SELECT mass FROM parcels), ARRAY(SELECT id FROM parcels))
SELECT jsonb_object_agg(k, v) FROM (VALUES ('a', 2), ('b', 5), ('a', 1)) q(k, v)
SELECT * FROM generate_series(1, 3) n, (SELECT generate_series(5, 2000000000) LIMIT 2) q
CREATE VIEW heaviest AS SELECT id FROM parcels ORDER BY mass DESC, id DESC
CREATE VIEW first_two AS SELECT unnest(ARRAY[5, 9, 1]) v LIMIT 2
SELECT ARRAY(SELECT id FROM heaviest LIMIT 9), (SELECT array_agg(id) FROM heaviest WHERE id < 20), ARRAY(TABLE first_two)
CREATE /* Tidemark only */ MATERIALIZED VIEW itineraries AS SELECT id, string_agg(town, '>') AS path, (SELECT t FROM unnest(towns) t OFFSET 1 LIMIT 1) FROM tours, unnest(towns) town GROUP BY id
CREATE /* Tidemark only */ MATERIALIZED VIEW loads_by_hub AS SELECT hub, array_agg(mass) masses, array_agg(id) ids FROM parcels GROUP BY hub
UPDATE tours SET towns = ARRAY(SELECT t FROM unnest(towns) t WHERE t <> 'Arendal') || '{Alta}' RETURNING towns
DELETE FROM parcels WHERE id % 7 = 0
TABLE itineraries
SELECT hub, u.* FROM loads_by_hub, unnest(masses, ids) u
CREATE TABLE queue (position serial PRIMARY KEY, parcel int)
INSERT INTO queue (parcel) SELECT id FROM parcels ORDER BY mass DESC, id
SELECT array_agg(parcel ORDER BY position) FROM queue
CREATE TABLE slots (id int PRIMARY KEY, code int UNIQUE, note text)
INSERT INTO slots SELECT bay, NULL, id FROM parcels ORDER BY mass DESC, id DESC ON CONFLICT (id) DO NOTHING RETURNING *
INSERT INTO slots SELECT 10 + id % 5, id % 4, id FROM parcels ORDER BY mass, id DESC ON CONFLICT DO NOTHING RETURNING *
INSERT INTO slots SELECT 20, NULL, unnest(towns) FROM tours WHERE id = 1 ON CONFLICT DO NOTHING RETURNING *
INSERT INTO slots SELECT 20, NULL, id FROM bays ORDER BY id DESC ON CONFLICT (id) DO UPDATE SET note = excluded.note WHERE excluded.note = '1' RETURNING *
INSERT INTO slots SELECT 20, NULL, id FROM bays ORDER BY id DESC ON CONFLICT (id) DO UPDATE SET note = excluded.note WHERE excluded.note = '8'
INSERT INTO slots VALUES (20, 50, 'a'), (20, 51, 'b') ON CONFLICT (id) DO UPDATE SET id = 21 RETURNING old.*, new.*
INSERT INTO slots VALUES (30, 51, 'a'), (31, 51, 'b'), (32, 51, 'c') ON CONFLICT (code) DO UPDATE SET code = excluded.id
INSERT INTO slots VALUES (30, 51, 'a'), (31, 30, 'b') ON CONFLICT (code) DO UPDATE SET code = excluded.id
INSERT INTO slots VALUES (30, 51, 'a'), (31, 51, 'b'), (32, 51, 'c'), (33, NULL, 'd') ON CONFLICT (code) DO UPDATE SET code = NULL WHERE excluded.note = 'b' RETURNING old.id, new.*
TABLE slots
SELECT to_jsonb(n), to_jsonb(w), n + 1 FROM generate_series(1, 2) n(v), unnest(ARRAY['a']) WITH ORDINALITY w
SELECT leg ->> 'km', jsonb_typeof(leg), (SELECT leg) FROM tours, jsonb_array_elements(legs) leg
SELECT jsonb_agg(e), jsonb_agg(DISTINCT k) FROM jsonb_each('{"a": 1, "b": 2}') e, jsonb_object_keys('{"c": 1}') k(name)
SELECT t.id, to_jsonb(b), b IS NULL, b IS NOT NULL, jsonb_build_object('bay', b) FROM tours t LEFT JOIN bays b ON b.id = t.id - 1
SELECT to_jsonb(a), to_jsonb(b) FROM (SELECT NULL::int v UNION ALL SELECT 1) a FULL JOIN (SELECT NULL::int v UNION ALL SELECT 1) b ON a.v = b.v
SELECT t.id, count(b), jsonb_agg(b ORDER BY b.id) FROM tours t LEFT JOIN bays b ON b.id < t.id GROUP BY t.id
INSERT INTO bays VALUES (8, 5), (9, 5) ON CONFLICT (id) DO UPDATE SET hub = excluded.hub RETURNING to_jsonb(old), to_jsonb(new), old IS NULL
DELETE FROM bays WHERE id = 9 RETURNING to_jsonb(old), to_jsonb(new), to_jsonb(bays)
SELECT (SELECT sum(b.id * (SELECT 2))), (SELECT count(*) FILTER (WHERE EXISTS (SELECT WHERE b.id > 3))) FROM bays b
SELECT hub, (SELECT max((SELECT b.id + t.id FROM tours t WHERE t.id = 1)) + count(*) FROM tours) FROM bays b GROUP BY hub
SELECT id, (SELECT sum((SELECT b.id + t.id)) FROM tours t) FROM bays b
SELECT (SELECT array_agg(b.id ORDER BY (SELECT -b.id))) FROM bays b
SELECT id FROM bays b WHERE (SELECT sum((SELECT b.id))) > 0
SELECT id, (SELECT sum((SELECT b.id))) FROM bays b
SELECT (SELECT count(DISTINCT (SELECT random() + b.id * 0))) FROM bays b
SELECT (SELECT count(DISTINCT (SELECT random() + b.hub * 0))), count(DISTINCT (SELECT random() + b.hub * 0)) FROM bays b
SELECT (SELECT count(DISTINCT (SELECT random()) + b.id * 0)), (SELECT count(DISTINCT (SELECT (SELECT random()) + b.id * 0))) FROM bays b
SELECT hub, (SELECT (SELECT count(DISTINCT (SELECT random() FROM tours t WHERE t.id = 1 AND b.id > 0)))) FROM bays b GROUP BY hub
SELECT (SELECT count(*) FILTER (WHERE 2 > ALL (SELECT random() + b.id * 0 FROM tours))) FROM bays b
CREATE TABLE ratios (id int PRIMARY KEY, ratio int)
INSERT INTO ratios VALUES (1, 1), (2, 1), (3, 1)
INSERT INTO ratios VALUES (1, 0), (1, 5) ON CONFLICT (id) DO UPDATE SET id = 7, ratio = 10 / excluded.ratio
INSERT INTO ratios VALUES (1, 5), (1, 0) ON CONFLICT (id) DO UPDATE SET id = 7, ratio = 10 / excluded.ratio
INSERT INTO ratios VALUES (2, 5), (2, 0) ON CONFLICT (id) DO UPDATE SET id = 8 WHERE 10 / excluded.ratio > 0 RETURNING old.*, new.*
INSERT INTO ratios VALUES (3, 5), (3, 0) ON CONFLICT (id) DO UPDATE SET ratio = 10 / excluded.ratio WHERE ratios.ratio > 0
INSERT INTO ratios VALUES (3, 0), (4, 0) ON CONFLICT (id) DO UPDATE SET ratio = 1 WHERE 10 / excluded.ratio > 0
TABLE ratios
