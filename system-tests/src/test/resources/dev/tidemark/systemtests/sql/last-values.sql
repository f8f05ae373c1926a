CREATE SEQUENCE tickets START 10 INCREMENT 5
CREATE TABLE loads (id serial PRIMARY KEY, name text UNIQUE)
CREATE TABLE stops (id bigint GENERATED ALWAYS AS IDENTITY (START 100) PRIMARY KEY, load_id int REFERENCES loads, ticket bigint)
CREATE TABLE notes (load_id bigint DEFAULT lastval())
SELECT lastval()
SELECT currval('tickets')
SELECT currval('missing')
SELECT currval(NULL)
SELECT nextval('tickets'), currval('tickets'), lastval(), nextval('tickets'), currval('public.tickets') FROM generate_series(1, 2)
SELECT currval('tickets'), lastval()
INSERT INTO loads (name) VALUES ('a'), ('b')
SELECT currval('loads_id_seq'), currval(pg_get_serial_sequence('loads', 'id')), lastval(), currval('tickets')
SELECT name FROM loads WHERE id = lastval()
INSERT INTO notes DEFAULT VALUES RETURNING *
INSERT INTO stops (load_id, ticket) VALUES (currval('loads_id_seq'), nextval('tickets')) RETURNING *
SELECT currval('stops_id_seq'), currval('tickets')
BEGIN; INSERT INTO loads (name) VALUES ('c'); INSERT INTO stops (load_id) VALUES (currval('loads_id_seq')); INSERT INTO stops (load_id) VALUES (currval('loads_id_seq')); COMMIT
INSERT INTO loads (name) VALUES ('d'); INSERT INTO notes VALUES (lastval()); SELECT lastval()
SELECT * FROM stops
SELECT * FROM notes
BEGIN; INSERT INTO loads (name) VALUES ('undone'); ROLLBACK
SELECT lastval()
INSERT INTO loads (name) VALUES ('a')
SELECT lastval()
INSERT INTO loads (name) SELECT 'none' WHERE false
UPDATE stops SET ticket = currval('tickets') + lastval() WHERE load_id = 3 RETURNING ticket
SELECT setval('tickets', 500)
SELECT currval('tickets'), lastval()
SELECT setval('tickets', 700, false)
SELECT currval('tickets')
SELECT nextval('tickets')
SELECT setval('tickets', currval('tickets') + 1)
SELECT setval('tickets', 0)
SELECT lastval()
ALTER SEQUENCE tickets RESTART
SELECT currval('tickets')
CREATE VIEW latest AS SELECT lastval()
BEGIN; CREATE TABLE docks (id serial); INSERT INTO docks DEFAULT VALUES; SELECT currval('docks_id_seq'), * FROM latest; ROLLBACK
DISCARD SEQUENCES
SELECT lastval()
SELECT currval('loads_id_seq')
