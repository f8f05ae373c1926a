CREATE DOMAIN weight AS numeric(6, 1) CHECK (VALUE > 0) CONSTRAINT legal CHECK (value <= 40000)
CREATE DOMAIN weight int
CREATE DOMAIN plate varchar(8) NOT NULL DEFAULT 'NONE' CHECK (VALUE ~ '^[A-Z0-9]+$')
CREATE DOMAIN public.parcel_weight AS weight DEFAULT 1 CONSTRAINT present NOT NULL CHECK (VALUE < 30)
CREATE DOMAIN token AS uuid DEFAULT gen_random_uuid()
CREATE DOMAIN lanes AS int[] CHECK (cardinality(VALUE) <= 2)
CREATE TYPE stage AS ENUM ('tendered', 'loaded', 'delivered')
CREATE DOMAIN open_stage AS stage DEFAULT 'tendered' CHECK (VALUE < 'delivered')
CREATE DOMAIN wrong AS missing
CREATE DOMAIN wrong AS int PRIMARY KEY
CREATE DOMAIN wrong AS int CHECK (other > 0)
CREATE DOMAIN wrong AS int CHECK (VALUE)
CREATE DOMAIN wrong AS int DEFAULT 'x'
CREATE DOMAIN wrong AS int NULL NOT NULL
CREATE DOMAIN wrong AS int CONSTRAINT a CHECK (true) CONSTRAINT a CHECK (true)
CREATE TABLE wrong (a weight(3))
SELECT 12.34::weight, NULL::weight, 'AB1'::plate, weight '5', CAST(2 AS parcel_weight) + 1, '{1}'::lanes, 'loaded'::open_stage
SELECT 0.01::weight
SELECT 50000::weight
SELECT NULL::plate
SELECT 'ab'::plate
SELECT 'ABCDEFGHIJ'::plate
SELECT 0::parcel_weight
SELECT 31::parcel_weight
SELECT 'delivered'::open_stage
SELECT n::weight FROM generate_series(1, 3) n
SELECT n::weight FROM generate_series(0, 3) n
CREATE TABLE trucks (plate plate PRIMARY KEY, load weight, parcel parcel_weight DEFAULT 2, stage open_stage, lanes lanes)
INSERT INTO trucks DEFAULT VALUES RETURNING *
INSERT INTO trucks VALUES ('A1', 10.26, 3, 'loaded', '{1,2}'), ('A2', NULL, DEFAULT, NULL, NULL) RETURNING *
INSERT INTO trucks (plate) VALUES ('a')
INSERT INTO trucks (plate) VALUES ('ABCDEFGHIJ')
INSERT INTO trucks (plate, load) VALUES ('A3', -1)
INSERT INTO trucks (plate, parcel) VALUES ('A3', NULL)
INSERT INTO trucks (plate, parcel) SELECT 'A3', 0
INSERT INTO trucks (plate, lanes) VALUES ('A3', '{1,2,3}')
INSERT INTO trucks (plate) VALUES ('A1') ON CONFLICT (plate) DO UPDATE SET load = -1
UPDATE trucks SET load = load - 20
UPDATE trucks SET stage = 'delivered' WHERE plate = 'A1'
UPDATE trucks SET stage = DEFAULT, load = load * 2 RETURNING *
MERGE INTO trucks USING (VALUES ('A1')) v (p) ON plate = p WHEN MATCHED THEN UPDATE SET parcel = 99
MERGE INTO trucks USING (VALUES ('a9')) v (p) ON plate = p WHEN NOT MATCHED THEN INSERT (plate) VALUES (p)
SELECT lower(plate), load - 100, max(parcel) OVER () FROM trucks WHERE plate LIKE 'A%' ORDER BY plate
CREATE TABLE spares AS SELECT load, load + 1 AS more FROM trucks
INSERT INTO spares VALUES (1, 0)
INSERT INTO spares VALUES (0, 1)
CREATE TABLE trips (id int PRIMARY KEY, plate plate REFERENCES trucks ON DELETE SET NULL, net weight GENERATED ALWAYS AS (id - 1) STORED)
INSERT INTO trips VALUES (1, 'A1')
INSERT INTO trips VALUES (2, 'A1') RETURNING *
DELETE FROM trucks WHERE plate = 'A1'
UPDATE trips SET id = 0
ALTER TABLE trips ADD COLUMN trailer plate
ALTER TABLE trips ADD COLUMN wrong plate DEFAULT NULL
ALTER TABLE trips ADD COLUMN wrong weight DEFAULT 0
ALTER TABLE trips ADD COLUMN token token
ALTER TABLE trips ADD COLUMN tare int DEFAULT 0
SELECT id, trailer, token IS NULL FROM trips
INSERT INTO trips (id, plate, trailer) VALUES (3, 'A1', 'a')
ALTER TABLE trips ALTER tare TYPE weight
UPDATE trips SET tare = 5
ALTER TABLE trips ALTER tare TYPE weight
UPDATE trips SET tare = 0
ALTER TABLE trips ALTER tare TYPE numeric
UPDATE trips SET tare = 0 RETURNING tare
SELECT attname, format_type(atttypid, atttypmod), attnotnull, atthasdef FROM pg_attribute WHERE attrelid = 'trucks'::regclass AND attnum > 0
SELECT typname, typcategory, typnotnull, format_type(typbasetype, typtypmod), typdefault IS NULL FROM pg_type WHERE typtype = 'd' AND typnamespace = 2200
SELECT conname, contypid::regtype::text, conrelid FROM pg_constraint WHERE contypid <> 0 AND contype = 'c' AND connamespace = 2200
SELECT column_name::text, data_type::text, domain_name::text, udt_name::text, is_nullable::text, character_maximum_length::int, numeric_precision::int FROM information_schema.columns WHERE table_name = 'trucks'
SELECT domain_name::text, data_type::text, udt_name::text, numeric_scale::int FROM information_schema.domains WHERE domain_schema = 'public'
CREATE VIEW weights AS SELECT id::weight AS id FROM trips
SELECT * FROM weights
DROP DOMAIN weight
DROP DOMAIN weight CASCADE
SELECT * FROM weights
SELECT 1::parcel_weight
SELECT * FROM trucks
DROP TYPE stage
DROP TYPE stage CASCADE
SELECT * FROM trucks
DROP DOMAIN IF EXISTS weight
DROP TABLE trips
DROP TYPE token
