CREATE TABLE hubs (id int PRIMARY KEY, code text CONSTRAINT hubs_code UNIQUE, serial_number serial, remark text)
CREATE UNIQUE INDEX hubs_id_copy ON hubs (id)
CREATE UNIQUE INDEX hubs_code_copy ON hubs (code)
CREATE TABLE by_id (hub int REFERENCES hubs ON DELETE CASCADE, ticket int DEFAULT nextval('hubs_serial_number_seq'))
CREATE TABLE by_code (code text REFERENCES hubs (code) ON DELETE CASCADE)
INSERT INTO hubs (id, code) VALUES (1, 'a'), (2, 'b'), (3, 'c')
INSERT INTO by_id (hub) VALUES (1), (2), (3)
INSERT INTO by_code VALUES ('a'), ('b'), ('c')
ALTER TABLE hubs DROP CONSTRAINT hubs_pkey
ALTER TABLE hubs DROP CONSTRAINT hubs_code
ALTER TABLE hubs DROP CONSTRAINT hubs_code, ADD CONSTRAINT hubs_code UNIQUE (code)
ALTER TABLE hubs DROP COLUMN remark CASCADE, DROP CONSTRAINT hubs_code
ALTER TABLE hubs DROP CONSTRAINT hubs_code RESTRICT, DROP COLUMN remark CASCADE
ALTER TABLE hubs DROP COLUMN remark CASCADE, DROP COLUMN serial_number
DROP INDEX hubs_code_copy
ALTER TABLE hubs RENAME CONSTRAINT hubs_code TO hubs_code_key
DELETE FROM hubs WHERE id = 1
SELECT (SELECT count(*) FROM by_id), (SELECT count(*) FROM by_code)
ALTER TABLE hubs DROP CONSTRAINT hubs_pkey CASCADE
DELETE FROM hubs WHERE id = 2
SELECT (SELECT count(*) FROM by_id), (SELECT count(*) FROM by_code)
ALTER TABLE hubs DROP CONSTRAINT hubs_code_key CASCADE, ADD CONSTRAINT hubs_code_key UNIQUE (code), DROP COLUMN serial_number CASCADE
DELETE FROM hubs
INSERT INTO by_id (hub) VALUES (9)
SELECT hub, ticket FROM by_id
SELECT code FROM by_code
CREATE TABLE lanes (id int NOT NULL, next_id int)
CREATE UNIQUE INDEX lanes_first ON lanes (id)
CREATE UNIQUE INDEX lanes_second ON lanes (id)
CREATE TABLE older (lane int REFERENCES lanes (id) ON DELETE CASCADE)
ALTER TABLE lanes ADD PRIMARY KEY (id)
CREATE TABLE newer (lane int REFERENCES lanes ON DELETE CASCADE)
INSERT INTO lanes VALUES (1), (2)
INSERT INTO older VALUES (1), (2)
INSERT INTO newer VALUES (1), (2)
DROP INDEX lanes_first
DROP INDEX lanes_second
DROP INDEX lanes_first CASCADE
DELETE FROM lanes WHERE id = 1
SELECT (SELECT count(*) FROM older), (SELECT count(*) FROM newer)
ALTER TABLE lanes ADD CONSTRAINT lanes_next FOREIGN KEY (next_id) REFERENCES lanes
ALTER TABLE lanes DROP CONSTRAINT lanes_pkey CASCADE, ADD PRIMARY KEY (id), ADD COLUMN remark text
INSERT INTO lanes VALUES (3, 99, 'no parent')
SELECT conname FROM pg_constraint WHERE contype = 'f'
