CREATE TABLE depots (id int PRIMARY KEY, code varchar(8) UNIQUE, name text, hub_id bigint REFERENCES depots ON DELETE CASCADE ON UPDATE CASCADE)
CREATE TABLE docks (depot_id smallint REFERENCES depots (id) ON DELETE CASCADE ON UPDATE CASCADE, number int, PRIMARY KEY (number, depot_id))
CREATE TABLE shipments (id int PRIMARY KEY, depot_id int, dock int, code text CHECK (code <> 'bad'), CONSTRAINT at_dock FOREIGN KEY (depot_id, dock) REFERENCES docks (depot_id, number) MATCH SIMPLE ON UPDATE CASCADE ON DELETE SET NULL, FOREIGN KEY (code) REFERENCES depots (code) ON UPDATE CASCADE)
CREATE INDEX ON shipments (depot_id, dock)
CREATE TABLE holds (shipment_id int NOT NULL REFERENCES shipments ON DELETE RESTRICT ON UPDATE SET NULL, reason text)
CREATE TABLE wrong (a int REFERENCES missing)
CREATE TABLE wrong (a int REFERENCES depots (missing))
CREATE TABLE wrong (a text REFERENCES depots (name))
CREATE TABLE wrong (a text REFERENCES depots)
CREATE TABLE wrong (a int REFERENCES docks)
CREATE TABLE wrong (a int REFERENCES holds)
CREATE TABLE wrong (a int, FOREIGN KEY (b) REFERENCES depots)
CREATE TABLE wrong (a int REFERENCES depots NOT DEFERRABLE INITIALLY DEFERRED)
INSERT INTO depots VALUES (2, 'b', 'Bonn', 1), (1, 'a', 'Aachen', 1), (3, 'c', 'Celle', 2), (4, NULL, 'Dessau', NULL)
INSERT INTO depots VALUES (5, 'e', 'Emden', 6)
INSERT INTO docks SELECT id, n FROM depots, generate_series(1, 2) n
INSERT INTO docks VALUES (9, 1)
INSERT INTO shipments VALUES (1, 1, 2, 'a'), (2, 3, 1, NULL), (3, NULL, 77, 'c'), (4, 4, 1, NULL)
INSERT INTO shipments VALUES (5, 1, 3, NULL)
INSERT INTO shipments VALUES (5, 1, 1, 'z')
INSERT INTO shipments VALUES (1, 1, 3, NULL)
INSERT INTO shipments VALUES (1, 1, 3, NULL) ON CONFLICT DO NOTHING
INSERT INTO shipments VALUES (1, 1, 1, NULL) ON CONFLICT (id) DO UPDATE SET dock = 3
UPDATE shipments SET dock = 3 WHERE id = 1
UPDATE shipments SET dock = 1 WHERE id = 1 RETURNING *
INSERT INTO holds VALUES (4, 'customs')
DELETE FROM shipments WHERE id = 4
UPDATE shipments SET id = 40 WHERE id = 4
UPDATE shipments SET id = id WHERE id = 4
UPDATE depots SET id = 30 WHERE id = 3 RETURNING *
UPDATE depots SET id = 40000 WHERE id = 30
UPDATE depots SET id = 10 WHERE id = 1
UPDATE depots SET code = 'bad' WHERE id = 10
UPDATE depots SET code = 'aa' WHERE id = 10
INSERT INTO depots VALUES (30, 'x', NULL, NULL) ON CONFLICT (id) DO UPDATE SET code = excluded.code
SELECT * FROM depots
SELECT * FROM docks
SELECT * FROM shipments
DELETE FROM depots WHERE id = 2
UPDATE depots SET code = NULL WHERE id = 30
DELETE FROM depots WHERE id = 2 RETURNING id
SELECT * FROM depots
SELECT * FROM docks
SELECT * FROM shipments
SELECT conname, contype, condeferrable, condeferred, convalidated, conrelid::regclass::text, confrelid::regclass::text, conindid::regclass::text, confupdtype, confdeltype, confmatchtype, conkey, confkey, pg_get_constraintdef(oid) FROM pg_constraint WHERE contype = 'f'
SELECT constraint_name::text, unique_constraint_name::text, match_option::text, update_rule::text, delete_rule::text FROM information_schema.referential_constraints
SELECT constraint_name::text, column_name::text, ordinal_position::int, position_in_unique_constraint::int FROM information_schema.key_column_usage WHERE table_schema = 'public'
SELECT constraint_name::text, table_name::text, column_name::text FROM information_schema.constraint_column_usage WHERE constraint_name IN ('at_dock', 'shipments_code_fkey')
TRUNCATE shipments
DROP TABLE shipments
ALTER TABLE depots DROP COLUMN code
ALTER TABLE depots DROP CONSTRAINT depots_code_key
ALTER TABLE docks ALTER COLUMN depot_id TYPE bigint
UPDATE depots SET id = 40000 WHERE id = 10
ALTER TABLE depots DROP COLUMN code CASCADE
ALTER TABLE shipments DROP COLUMN dock
SELECT conname FROM pg_constraint WHERE contype = 'f'
INSERT INTO shipments VALUES (9, 99, 'free')
ALTER TABLE shipments ADD FOREIGN KEY (depot_id) REFERENCES depots
ALTER TABLE shipments ADD CONSTRAINT at_depot FOREIGN KEY (depot_id) REFERENCES depots DEFERRABLE NOT VALID
SELECT convalidated, pg_get_constraintdef(oid) FROM pg_constraint WHERE conname = 'at_depot'
UPDATE shipments SET code = 'old', depot_id = depot_id WHERE id = 9
INSERT INTO shipments VALUES (10, 99, NULL)
ALTER TABLE shipments VALIDATE CONSTRAINT at_depot
ALTER TABLE shipments VALIDATE CONSTRAINT missing
DELETE FROM shipments WHERE id = 9
ALTER TABLE shipments VALIDATE CONSTRAINT at_depot
SELECT convalidated FROM pg_constraint WHERE conname = 'at_depot'
ALTER TABLE shipments ADD COLUMN origin int DEFAULT 99 REFERENCES depots
ALTER TABLE shipments ADD COLUMN origin int DEFAULT 4 CONSTRAINT from_depot REFERENCES depots DEFERRABLE INITIALLY DEFERRED
INSERT INTO shipments VALUES (11, NULL, NULL, 50)
SET tidemark.pipeline_mode = 'atomic'
BEGIN
INSERT INTO shipments VALUES (11, NULL, NULL, 50)
COMMIT
BEGIN
INSERT INTO shipments VALUES (11, NULL, NULL, 50)
SELECT count(*) FROM shipments
COMMIT
BEGIN
INSERT INTO shipments VALUES (11, NULL, NULL, 50)
INSERT INTO depots VALUES (50)
COMMIT
BEGIN
INSERT INTO shipments VALUES (12, NULL, NULL, 51)
SAVEPOINT before_parent
INSERT INTO depots VALUES (51)
ROLLBACK TO before_parent
COMMIT
BEGIN
SAVEPOINT before_child
INSERT INTO shipments VALUES (12, NULL, NULL, 51)
SET CONSTRAINTS ALL IMMEDIATE
ROLLBACK TO before_child
INSERT INTO shipments VALUES (12, 52, NULL, 4)
ROLLBACK TO before_child
SET CONSTRAINTS at_depot DEFERRED
INSERT INTO shipments VALUES (12, 52, NULL, 52)
INSERT INTO shipments VALUES (13, 53, NULL, 53)
DELETE FROM shipments WHERE id = 13
DELETE FROM depots WHERE id = 50
INSERT INTO depots VALUES (50), (52)
SET CONSTRAINTS from_depot IMMEDIATE
SAVEPOINT immediate
DELETE FROM depots WHERE id = 50
ROLLBACK TO immediate
COMMIT
BEGIN
SET CONSTRAINTS missing DEFERRED
ROLLBACK
BEGIN
SET CONSTRAINTS holds_shipment_id_fkey DEFERRED
ROLLBACK
BEGIN READ ONLY
SET CONSTRAINTS ALL IMMEDIATE
COMMIT
DELETE FROM depots WHERE id = 50; INSERT INTO depots VALUES (50, 'again')
DELETE FROM depots WHERE id = 50; SELECT 1
RESET tidemark.pipeline_mode
BEGIN
INSERT INTO shipments VALUES (14, NULL, NULL, 54)
INSERT INTO depots VALUES (54)
INSERT INTO holds VALUES (14, 'blind')
COMMIT
BEGIN
INSERT INTO shipments VALUES (15, NULL, NULL, 55)
INSERT INTO holds VALUES (15, 'blind')
COMMIT
SELECT * FROM shipments
SELECT * FROM depots
ALTER TABLE shipments DROP CONSTRAINT from_depot
DELETE FROM depots WHERE id = 54
TRUNCATE depots RESTART IDENTITY
TRUNCATE docks, depots CASCADE
SELECT (SELECT count(*) FROM depots), (SELECT count(*) FROM shipments), (SELECT count(*) FROM holds)
DROP TABLE depots CASCADE
SELECT conname FROM pg_constraint WHERE contype = 'f'
DROP TABLE holds, shipments
CREATE TABLE padded (code char(4) PRIMARY KEY, amount numeric UNIQUE)
CREATE TABLE uses_padded (code char(6) REFERENCES padded ON DELETE SET NULL, amount numeric(5, 2) REFERENCES padded (amount) ON DELETE CASCADE, loose bpchar REFERENCES padded ON DELETE CASCADE)
INSERT INTO padded VALUES ('ab', 1.5)
INSERT INTO uses_padded VALUES ('ab ', 1.50, 'ab  ')
UPDATE padded SET amount = 1.500
DELETE FROM padded
SELECT * FROM uses_padded
CREATE TABLE scales (amount numeric PRIMARY KEY, period interval UNIQUE, former numeric REFERENCES scales ON UPDATE CASCADE)
CREATE TABLE cascaded (amount numeric PRIMARY KEY REFERENCES scales ON UPDATE CASCADE, rounded numeric(3, 1) REFERENCES scales ON UPDATE CASCADE, period interval REFERENCES scales (period) ON UPDATE SET NULL, kept numeric REFERENCES scales)
CREATE TABLE nested (amount numeric REFERENCES cascaded ON UPDATE CASCADE)
INSERT INTO scales VALUES (1.0, '1 mon', 1.0), (2.0, '2 mon', 1.00)
INSERT INTO cascaded VALUES (1.0, 1, '1 mon', 1.0), (2.00, 2, '2 mon', 2)
INSERT INTO nested VALUES (1), (2)
UPDATE scales SET amount = amount, period = period
SELECT amount::text, rounded::text, period::text, kept::text FROM cascaded
UPDATE scales SET amount = 1.000, period = '30 days' WHERE amount = 1
SELECT amount::text, former::text FROM scales
SELECT amount::text, rounded::text, period::text, kept::text FROM cascaded
SELECT amount::text FROM nested
CREATE TABLE restricted (amount numeric REFERENCES scales ON UPDATE RESTRICT)
INSERT INTO restricted VALUES (2)
UPDATE scales SET amount = 2.0 WHERE amount = 2
UPDATE scales SET amount = 2.000 WHERE amount = 2
SELECT amount::text FROM scales
