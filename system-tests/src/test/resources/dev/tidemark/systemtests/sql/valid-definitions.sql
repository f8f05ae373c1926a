CREATE TABLE zones (id int PRIMARY KEY, parent int, code varchar(5), toll numeric(5, 2), opened timestamp(0), visits int)
INSERT INTO zones VALUES (1, NULL, NULL, NULL, NULL, 1)
CREATE UNIQUE INDEX ON zones (coalesce(parent, -1))
CREATE UNIQUE INDEX ON zones (greatest(parent, 0), nullif(coalesce(parent, 1), 0))
CREATE UNIQUE INDEX ON zones ((ARRAY[parent]))
CREATE UNIQUE INDEX ON zones ((CASE WHEN parent > 0 THEN parent ELSE 0 END))
CREATE UNIQUE INDEX ON zones (coalesce(code, ''))
CREATE UNIQUE INDEX ON zones (lower(coalesce(code, 'x')), least(code, 'z'))
CREATE UNIQUE INDEX ON zones (coalesce(toll, 0))
CREATE UNIQUE INDEX ON zones (coalesce(toll * 2, 0))
CREATE UNIQUE INDEX ON zones (coalesce(opened, '2000-01-01'))
CREATE UNIQUE INDEX ON zones (visits) WHERE coalesce(parent, 0) = 0
ALTER TABLE zones ALTER parent TYPE bigint, ALTER code TYPE text, ALTER toll TYPE numeric, ALTER opened TYPE timestamp
INSERT INTO zones (id) VALUES (2) ON CONFLICT (coalesce(parent, -1)) DO UPDATE SET visits = zones.visits + 1 RETURNING id, visits
INSERT INTO zones (id) VALUES (2) ON CONFLICT (greatest(parent, 0), nullif(coalesce(parent, 1), 0)) DO UPDATE SET visits = zones.visits + 1 RETURNING id, visits
INSERT INTO zones (id) VALUES (2) ON CONFLICT ((ARRAY[parent])) DO UPDATE SET visits = zones.visits + 1 RETURNING id, visits
INSERT INTO zones (id) VALUES (2) ON CONFLICT ((CASE WHEN parent > 0 THEN parent ELSE 0 END)) DO UPDATE SET visits = zones.visits + 1 RETURNING id, visits
INSERT INTO zones (id) VALUES (2) ON CONFLICT (coalesce(code, '')) DO UPDATE SET visits = zones.visits + 1 RETURNING id, visits
INSERT INTO zones (id) VALUES (2) ON CONFLICT (lower(coalesce(code, 'x')), least(code, 'z')) DO UPDATE SET visits = zones.visits + 1 RETURNING id, visits
INSERT INTO zones (id) VALUES (2) ON CONFLICT (coalesce(toll, 0)) DO UPDATE SET visits = zones.visits + 1 RETURNING id, visits
INSERT INTO zones (id) VALUES (2) ON CONFLICT (coalesce(toll * 2, 0)) DO UPDATE SET visits = zones.visits + 1 RETURNING id, visits
INSERT INTO zones (id) VALUES (2) ON CONFLICT (coalesce(opened, '2000-01-01')) DO UPDATE SET visits = zones.visits + 1 RETURNING id, visits
INSERT INTO zones (id, visits) VALUES (2, 10) ON CONFLICT (visits) WHERE coalesce(parent, 0) = 0 DO UPDATE SET visits = 0 RETURNING id, visits
CREATE TABLE lanes (number int, code varchar(2), visits int)
CREATE UNIQUE INDEX ON lanes (coalesce(number, -1), coalesce(code, ''))
ALTER TABLE lanes ALTER number TYPE bigint, ALTER code TYPE text
INSERT INTO lanes VALUES (4294967297, 'north', 1), (1, 'north', 1), (4294967297, 'nor', 1)
INSERT INTO lanes VALUES (4294967297, 'north') ON CONFLICT (coalesce(number, -1), coalesce(code, '')) DO UPDATE SET visits = 2 RETURNING *
SELECT * FROM lanes WHERE coalesce(number, -1) = 4294967297
ALTER TABLE lanes ALTER number TYPE numeric
CREATE TABLE shifts (id int PRIMARY KEY, truck int, started timestamptz, zone text, day date GENERATED ALWAYS AS ((started AT TIME ZONE 'Asia/Tokyo')::date) STORED)
INSERT INTO shifts VALUES (1, 7, '2026-05-01 23:30+00', 'America/Lima'), (2, 7, '2025-12-31 23:30+00', 'CET')
ALTER TABLE shifts ADD local_start timestamp GENERATED ALWAYS AS (started AT TIME ZONE zone) STORED
ALTER TABLE shifts ADD month timestamptz GENERATED ALWAYS AS (date_trunc('month', started, 'UTC')) STORED
ALTER TABLE shifts ADD session_day date GENERATED ALWAYS AS (started::date) STORED
CREATE UNIQUE INDEX ON shifts (truck) WHERE (started AT TIME ZONE 'UTC')::date >= '2026-01-01'
CREATE UNIQUE INDEX ON shifts (truck) WHERE started::date >= '2026-01-01'
SET TimeZone = 'Pacific/Auckland'
INSERT INTO shifts VALUES (3, 7, '2025-12-31 23:45+00', 'UTC')
INSERT INTO shifts VALUES (4, 7, '2026-01-01 00:00+00', 'UTC')
INSERT INTO shifts VALUES (4, 7, '2026-01-01 00:00+00', 'UTC') ON CONFLICT (truck) WHERE (started AT TIME ZONE 'UTC')::date >= '2026-01-01' DO UPDATE SET zone = 'Asia/Dubai'
SELECT id FROM shifts WHERE truck = 7 AND (started AT TIME ZONE 'UTC')::date >= '2026-01-01'
SELECT id FROM shifts WHERE truck = 7 AND (started AT TIME ZONE 'Asia/Tokyo')::date >= '2026-01-01'
SET TimeZone = 'UTC'
SELECT * FROM shifts
CREATE TABLE breaks (truck int, started timestamptz)
CREATE UNIQUE INDEX ON breaks (truck) WHERE date_trunc('year', started, 'Europe/Rome') > '2020-01-01 00:00+00' AND truck > 0
ALTER TABLE breaks ALTER truck TYPE numeric
CREATE DOMAIN weight AS int DEFAULT 5
CREATE TABLE meters (id int, reading text DEFAULT NULL, is_sealed int DEFAULT 0, load weight DEFAULT NULL, tare int DEFAULT NULL)
ALTER TABLE meters ALTER is_sealed SET DEFAULT NULL
SELECT attname, atthasdef FROM pg_attribute WHERE attrelid = 'meters'::regclass AND attnum > 0
ALTER TABLE meters ALTER reading TYPE jsonb USING reading::jsonb, ALTER is_sealed TYPE boolean USING is_sealed <> 0, ALTER tare TYPE weight
INSERT INTO meters (id) VALUES (1) RETURNING *
CREATE DOMAIN quantity AS int NOT NULL
CREATE DOMAIN label AS text CHECK (VALUE IS NOT NULL)
CREATE TABLE stock (id int, amount quantity, name label, load weight)
INSERT INTO stock VALUES (1, 4, 'bolt', 2)
CREATE TABLE joined_stock AS SELECT n, amount, name, load FROM generate_series(1, 2) n LEFT JOIN stock ON id = n
CREATE TABLE ranked_stock AS SELECT amount, rank() OVER (ORDER BY n) FROM stock FULL JOIN generate_series(1, 2) n ON id = n
CREATE TABLE stock_totals AS SELECT amount, count(*) FROM stock GROUP BY ROLLUP (amount)
CREATE TABLE kept_stock AS SELECT amount, n FROM stock LEFT JOIN generate_series(1, 2) n ON id = n
SELECT * FROM joined_stock, ranked_stock, stock_totals
INSERT INTO joined_stock (n, amount, name) VALUES (3, 1, 'nut') RETURNING load
INSERT INTO kept_stock VALUES (NULL, 1)
SELECT percentile_cont('0.5') WITHIN GROUP (ORDER BY n), percentile_disc('0.25') WITHIN GROUP (ORDER BY n) FROM generate_series(1, 9) n
PREPARE median AS SELECT percentile_cont($1) WITHIN GROUP (ORDER BY n) FROM generate_series(1, 9) n
EXECUTE median ('0.5')
CREATE SEQUENCE tickets
CREATE TABLE tags (ticket bigint, n bigint, other bigint)
INSERT INTO tags SELECT nextval('tickets'), n FROM generate_series(1, 3) n ORDER BY 1 RETURNING *
INSERT INTO tags SELECT nextval('tickets') AS ticket, n FROM generate_series(1, 3) n ORDER BY ticket DESC LIMIT 2 RETURNING *
INSERT INTO tags SELECT nextval('tickets') % 2, count(*) FROM generate_series(1, 5) n GROUP BY 1 RETURNING *
INSERT INTO tags SELECT DISTINCT ON (1) nextval('tickets') / 2, n FROM generate_series(1, 4) n ORDER BY 1, n RETURNING *
INSERT INTO tags SELECT DISTINCT nextval('tickets') / 3 FROM generate_series(1, 4) n RETURNING *
INSERT INTO tags SELECT nextval('tickets'), n, (SELECT count(*) FROM stock WHERE id < n) FROM generate_series(1, 3) n ORDER BY 1 RETURNING *
INSERT INTO tags SELECT nextval('tickets'), id, (SELECT count(*) FROM tags WHERE n < id) FROM stock ORDER BY 1 RETURNING *
INSERT INTO tags SELECT nextval('tickets'), count(*) FROM stock GROUP BY id ORDER BY 1 RETURNING *
SELECT currval('tickets')
CREATE TABLE fleets (id int PRIMARY KEY)
CREATE TABLE vans (id int, fleet_id int CONSTRAINT van_fleet REFERENCES fleets INITIALLY DEFERRED)
BEGIN
INSERT INTO vans VALUES (1, 8)
CREATE UNIQUE INDEX ON fleets (id)
INSERT INTO fleets VALUES (8)
COMMIT
BEGIN
INSERT INTO vans VALUES (2, 9)
CREATE UNIQUE INDEX ON fleets (id)
COMMIT
BEGIN
INSERT INTO vans VALUES (3, 9)
ALTER TABLE vans ALTER id TYPE text
ROLLBACK
TABLE vans
CREATE PUBLICATION billing
ALTER PUBLICATION billing OWNER TO CURRENT_USER
ALTER PUBLICATION missing OWNER TO CURRENT_USER
DROP PUBLICATION billing
CREATE UNLOGGED SEQUENCE scratch_numbers
CREATE UNLOGGED TABLE scratch WITH (fillfactor = 70, toast.autovacuum_enabled = false) AS SELECT 1 AS id, 'a' AS name
ALTER TABLE scratch ADD PRIMARY KEY (id) WITH (fillfactor = 80), ADD UNIQUE (name) WITH (fillfactor = 80)
SELECT to_jsonb(s.*), s.* IS NULL, count(s.*) OVER () FROM (SELECT 2 AS s) other LEFT JOIN scratch s ON id < 2
ALTER SCHEMA public OWNER TO CURRENT_USER
CREATE TABLE probes (a int, s text, r int[], d date, c char(2), CHECK (greatest(a, 0) < least(9, r[1])), CHECK (r[a:2] <> '{0}'), CHECK (s NOT LIKE ALL (ARRAY['x%']) OR a = 0))
ALTER TABLE probes ADD CHECK (position('z' IN s) < a), ADD CHECK (extract(year FROM d) > a), ADD CHECK (c <> 'no' OR a = 0), ADD CHECK (a < 1e10 AND a > 0.5::float8)
ALTER TABLE probes ADD CHECK (NOT (d, d + a) OVERLAPS (date '2020-01-01', date '2020-02-01'))
ALTER TABLE probes ALTER a TYPE smallint
INSERT INTO probes VALUES (1, 'a', '{5,6}', '2021-01-01', 'n')
INSERT INTO probes VALUES (5, 'a', '{5,6}', '2021-01-01', 'n')
INSERT INTO probes VALUES (1, 'x', '{5,6}', '2021-01-01', 'n')
INSERT INTO probes VALUES (1, 'az', '{5,6}', '2021-01-01', 'n')
INSERT INTO probes VALUES (1, 'a', '{5,6}', '2021-01-01', 'no')
INSERT INTO probes VALUES (1, 'a', '{5,6}', '2020-01-05', 'n')
