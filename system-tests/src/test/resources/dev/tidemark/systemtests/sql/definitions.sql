-- One statement a line. Each must have the same outcome as in PostgreSQL, failures included.
CREATE TABLE t (id int GENERATED ALWAYS AS IDENTITY PRIMARY KEY, name varchar(5) NOT NULL DEFAULT 'x', price numeric(6,2) CHECK (price > 0), code text UNIQUE) WITH (fillfactor = 90)
CREATE TABLE t (a int)
CREATE TABLE IF NOT EXISTS t (a int)
CREATE TABLE bad (a int, a int)
CREATE TABLE bad (a int PRIMARY KEY, b int PRIMARY KEY)
CREATE TABLE bad (a int, PRIMARY KEY (b))
CREATE TABLE bad (a int, UNIQUE (a, a))
CREATE TABLE bad (a nosuchtype)
CREATE TABLE bad (a int DEFAULT 'x')
CREATE TABLE bad (a int DEFAULT true)
CREATE TABLE bad (a int DEFAULT (SELECT 1))
CREATE TABLE bad (a int, b int DEFAULT a)
CREATE TABLE bad (a int CHECK (a))
CREATE TABLE bad (a int CHECK (count(*) > 0))
CREATE TABLE bad (a int CHECK (b > 0))
CREATE TABLE bad (a int NULL NOT NULL)
CREATE TABLE bad (a text GENERATED ALWAYS AS IDENTITY)
CREATE TABLE bad (a int CONSTRAINT c CHECK (a > 0), CONSTRAINT c CHECK (a < 9))
CREATE TABLE nosuchschema.bad (a int)
CREATE TABLE t_pkey (a int)
INSERT INTO t DEFAULT VALUES RETURNING name, price, code, id > 0
INSERT INTO t (name, price, code) VALUES ('abc', 1.005, 'a'), (DEFAULT, NULL, NULL) RETURNING name, price
INSERT INTO t (name) VALUES ('toolong')
INSERT INTO t (name) VALUES ('abc      ') RETURNING name
INSERT INTO t (name) VALUES (NULL)
INSERT INTO t (price) VALUES (0)
INSERT INTO t (price) VALUES (10000)
INSERT INTO t (code) VALUES ('a')
INSERT INTO t (code) VALUES ('b'), ('b')
INSERT INTO t (id) VALUES (1000000)
INSERT INTO t (id, code) OVERRIDING SYSTEM VALUE VALUES (1000000, 'c') RETURNING *
UPDATE t SET id = 5
SELECT count(DISTINCT id) FROM t
ALTER TABLE t ADD COLUMN extra int DEFAULT 7 NOT NULL, ADD note text
ALTER TABLE t ADD COLUMN extra int
ALTER TABLE t ADD COLUMN IF NOT EXISTS extra int
ALTER TABLE t ADD COLUMN required int NOT NULL
ALTER TABLE t ADD COLUMN limited int DEFAULT 5 CHECK (limited < 5)
ALTER TABLE t ADD COLUMN repeated int DEFAULT 5 UNIQUE
ALTER TABLE t ADD COLUMN tag int UNIQUE
ALTER TABLE nosuchtable ADD COLUMN a int
ALTER TABLE IF EXISTS nosuchtable ADD COLUMN a int
SELECT name, extra, note, tag FROM t WHERE extra = 7 AND note IS NULL
UPDATE t SET tag = 1
UPDATE t SET tag = 1, extra = extra + 1 WHERE code = 'a' RETURNING old.extra, new.extra, extra
ALTER TABLE t ALTER extra SET DEFAULT 9
INSERT INTO t (code) VALUES ('d') RETURNING extra, old.extra
SELECT extra, count(*) FROM t GROUP BY 1
CREATE INDEX ON t (extra) WHERE extra > 7
CREATE INDEX t_extra_idx ON t (name)
CREATE INDEX IF NOT EXISTS t_extra_idx ON t (name)
CREATE INDEX CONCURRENTLY ON t USING btree (extra DESC, name) INCLUDE (price)
CREATE INDEX ON t (nosuchcolumn)
CREATE INDEX ON nosuchtable (a)
SELECT name FROM t WHERE extra = 7
CREATE UNIQUE INDEX by_name ON t (name)
DROP INDEX by_name
CREATE UNIQUE INDEX by_name ON t (name, code)
UPDATE t SET name = 'abc', code = 'a' WHERE code = 'd'
DROP INDEX by_name, t_extra_idx
DROP INDEX IF EXISTS by_name
DROP INDEX t_pkey
DROP INDEX t
ALTER TABLE t ADD CONSTRAINT small CHECK (extra < 9)
ALTER TABLE t ADD CONSTRAINT small CHECK (extra < 10)
UPDATE t SET extra = 10
ALTER TABLE t DROP CONSTRAINT small
ALTER TABLE t DROP CONSTRAINT small
ALTER TABLE t DROP CONSTRAINT t_code_key
INSERT INTO t (code, extra) VALUES ('a', 10)
ALTER TABLE t ALTER code SET NOT NULL
ALTER TABLE t ALTER name DROP NOT NULL
ALTER TABLE t ADD PRIMARY KEY (code)
ALTER TABLE t RENAME COLUMN name TO label
ALTER TABLE t RENAME label TO code
ALTER TABLE t RENAME TO items
SELECT label, code FROM public.items
SELECT * FROM t
CREATE TABLE log (at serial, message text)
INSERT INTO log (message) VALUES ('a'), ('a'), ('b')
ALTER TABLE log ADD PRIMARY KEY (message)
DELETE FROM log WHERE at = (SELECT min(at) FROM log) RETURNING message, new.message
ALTER TABLE log ADD PRIMARY KEY (message)
INSERT INTO log (message) VALUES (NULL)
INSERT INTO log (message) VALUES ('b'), ('c') ON CONFLICT ON CONSTRAINT log_pkey DO NOTHING RETURNING message
CREATE VIEW v (m) AS SELECT message, length(message) AS size FROM log
CREATE VIEW bad AS SELECT 1 AS a, 2 AS a
CREATE VIEW bad (a, b) AS SELECT 1
CREATE VIEW everything AS SELECT * FROM log
CREATE OR REPLACE VIEW v (m) AS SELECT upper(message), 1 AS size, 2 AS more FROM log
CREATE OR REPLACE VIEW v AS SELECT 1 AS m
CREATE OR REPLACE VIEW log AS SELECT 1 AS m
CREATE VIEW w AS SELECT m FROM v WHERE m > 'A'
ALTER TABLE log ADD COLUMN level int DEFAULT 2
SELECT * FROM w JOIN v USING (m)
SELECT level FROM everything
SELECT message FROM everything
CREATE INDEX ON v (m)
TRUNCATE v
DROP TABLE v
DROP VIEW log
DROP MATERIALIZED VIEW v
DROP TABLE log
DROP VIEW v
DROP VIEW v, w
CREATE TABLE copied (m) AS SELECT message, level + 1 AS level FROM log
CREATE TABLE copied AS SELECT 1
CREATE TABLE failing AS SELECT 1 / (level - 2) AS a FROM log
CREATE TABLE failing AS SELECT * FROM log WITH NO DATA
TABLE copied
TRUNCATE copied, failing
TABLE copied
DROP TABLE log CASCADE
TABLE everything
DROP TABLE IF EXISTS log, copied
DROP TABLE log
CREATE TABLE "Mixed Case" ("A" int, "select" text, key int, value int, time int, "é" int)
INSERT INTO "Mixed Case" VALUES (1, 'x', 2, 3, 4, 5)
SELECT "A", m.select, KEY, value, time, é FROM "Mixed Case" m
SELECT a FROM "Mixed Case"
SET timezone = 'Asia/Tokyo'
CREATE TABLE zoned (at timestamptz DEFAULT '2027-01-01 09:00' CHECK (at <= '2027-01-01 09:00'))
CREATE VIEW early AS SELECT * FROM zoned WHERE at = '2027-01-01 09:00'
SET timezone = 'UTC'
INSERT INTO zoned VALUES (DEFAULT)
INSERT INTO zoned VALUES ('2027-01-01 01:00')
TABLE early
CREATE TABLE bad (a int GENERATED ALWAYS AS IDENTITY (CACHE 0))
CREATE TABLE cached (id int GENERATED ALWAYS AS IDENTITY (CACHE 20 START WITH 5), amount int)
INSERT INTO cached (amount) VALUES (1), (2) RETURNING id
ALTER TABLE cached ALTER id RESTART WITH 100
SELECT seqcache, seqstart FROM pg_sequence WHERE seqrelid = pg_get_serial_sequence('cached', 'id')::regclass
ALTER TABLE cached ALTER id SET CACHE -1
ALTER TABLE cached ALTER amount SET CACHE 2
ALTER TABLE cached ALTER missing SET CACHE 2
ALTER TABLE cached ALTER COLUMN id SET CACHE 1
SELECT seqcache, seqstart FROM pg_sequence WHERE seqrelid = pg_get_serial_sequence('cached', 'id')::regclass
