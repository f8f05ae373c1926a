-- 0.2.0-definitions.tar.gz is the data directory of release 0.2.0 after psql ran this file.
-- Without a NOT NULL constraint, only the outcome of this session shows which release created the table.
CREATE TABLE rates (
    id int,
    price numeric(5, 2) DEFAULT 1.234,
    fee numeric(5, 2) DEFAULT 1.234,
    cutoff timestamp(0) DEFAULT timestamp '2027-01-01 00:00:00.25' + (now() - now()));
ALTER TABLE rates ALTER price TYPE numeric, ALTER cutoff TYPE timestamp;
CREATE TABLE payments (amount int);
SET tidemark.request_id = 'timed:1700000000000:past';
INSERT INTO payments VALUES (1);
SET tidemark.request_id = 'timed:4100000000000:future';
INSERT INTO payments VALUES (2);
RESET tidemark.request_id;
-- The upgrade tries every time zone for each of these views, which takes seconds in all.
SELECT 'CREATE VIEW deadline_' || n || ' AS SELECT timestamptz ''2027-01-01''' FROM generate_series(1, 50) AS n \gexec
