CREATE TABLE loads (id int PRIMARY KEY, weight text CHECK (weight IS NOT NULL OR id > 2), code varchar(9) UNIQUE, dock int DEFAULT 7 CHECK (dock + 1 > 0), note text DEFAULT 'none')
CREATE INDEX loads_dock ON loads (dock DESC) WHERE dock > 1
INSERT INTO loads VALUES (1, '10.5', '01', 1), (2, '20', '1', 2), (3, NULL, NULL, 3)
ALTER TABLE loads ALTER weight TYPE numeric
ALTER TABLE loads ALTER weight TYPE int USING weight::int
ALTER TABLE loads ALTER weight TYPE numeric(4, 1) USING weight::numeric * dock, ALTER dock TYPE numeric(3, 1) USING dock + 0.25
SELECT * FROM loads
SELECT id FROM loads WHERE dock > 1 ORDER BY dock DESC
INSERT INTO loads (id, weight) VALUES (4, 4.44) RETURNING *
INSERT INTO loads (id, dock) VALUES (5, -1)
INSERT INTO loads (id, code) VALUES (5, '1')
ALTER TABLE loads ALTER code TYPE int USING code::int
ALTER TABLE loads ALTER code TYPE varchar(1)
ALTER TABLE loads ALTER code TYPE varchar(1) USING code::varchar(1)
ALTER TABLE loads ALTER note TYPE int USING 0
ALTER TABLE loads ALTER note DROP DEFAULT, ALTER note TYPE int USING length(loads.note), ALTER note SET DEFAULT 0
ALTER TABLE loads ALTER weight TYPE int USING NULL
ALTER TABLE loads ALTER dock TYPE text
ALTER TABLE loads ALTER id TYPE int USING 1
ALTER TABLE loads ALTER id TYPE int USING NULL
ALTER TABLE loads ALTER id TYPE int USING (SELECT 1)
ALTER TABLE loads ALTER id TYPE int USING count(*)
ALTER TABLE loads ALTER id TYPE smallint USING id + 10
SELECT * FROM loads WHERE id = 12
SELECT column_name, data_type, is_nullable FROM information_schema.columns WHERE table_name = 'loads'
SELECT conname, contype FROM pg_constraint WHERE contype <> 'n' AND conrelid = 'loads'::regclass
CREATE TABLE stops (name text, load smallint REFERENCES loads ON DELETE CASCADE, spare int)
INSERT INTO stops VALUES ('a', 11), ('b', 12), ('b', 13)
CREATE VIEW named AS SELECT * FROM stops WHERE name > 'a'
ALTER TABLE stops RENAME name TO label
CREATE VIEW counted AS SELECT name, count(*), sum(weight) FROM named JOIN loads ON id = load GROUP BY 1
ALTER TABLE stops ADD PRIMARY KEY (label)
ALTER TABLE stops ADD PRIMARY KEY (spare)
ALTER TABLE stops ADD PRIMARY KEY (load, label)
ALTER TABLE stops ADD ordinal serial, ADD token uuid UNIQUE DEFAULT gen_random_uuid(), ADD kind int UNIQUE, ADD fixed int DEFAULT 1, ALTER fixed SET DEFAULT 2
INSERT INTO stops (label, load) VALUES ('c', 14) RETURNING ordinal, fixed
SELECT count(DISTINCT token), count(DISTINCT ordinal), max(ordinal), sum(fixed) FROM stops
ALTER TABLE stops DROP CONSTRAINT stops_pkey
INSERT INTO stops (label, load) VALUES ('c', 14)
ALTER TABLE stops ADD CONSTRAINT by_ordinal PRIMARY KEY (ordinal)
ALTER TABLE loads ALTER note TYPE boolean USING note > 0, ALTER note DROP DEFAULT
ALTER TABLE loads ALTER weight TYPE int
SELECT * FROM named
SELECT * FROM counted
INSERT INTO stops (label, load) VALUES ('d', 1)
DELETE FROM loads WHERE id = 12
SELECT label, load FROM stops
ALTER TABLE stops DROP ordinal
ALTER TABLE loads DROP CONSTRAINT loads_pkey
ALTER TABLE loads DROP CONSTRAINT loads_pkey CASCADE, ADD PRIMARY KEY (dock, id)
INSERT INTO stops (label, load) VALUES ('d', 1)
SELECT * FROM counted
SELECT conname, contype FROM pg_constraint WHERE contype <> 'n' AND conrelid IN ('loads'::regclass, 'stops'::regclass)
DROP TABLE stops
DROP TABLE stops, loads CASCADE
