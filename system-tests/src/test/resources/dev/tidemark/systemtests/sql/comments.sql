CREATE TYPE stage AS ENUM ('loaded')
CREATE DOMAIN weight AS int CONSTRAINT positive CHECK (VALUE > 0)
CREATE TABLE loads (id serial PRIMARY KEY, spare int, code text UNIQUE, tare int CONSTRAINT light CHECK (tare < 9), parent int REFERENCES loads)
CREATE INDEX by_tare ON loads (tare)
CREATE VIEW codes AS SELECT code FROM loads
CREATE MATERIALIZED VIEW totals AS SELECT code, count(*) FROM loads GROUP BY code
CREATE INDEX by_code ON totals (code)
COMMENT ON TABLE loads IS 'first'
COMMENT ON TABLE public.loads IS 'What a truck''s trailer holds'
COMMENT ON COLUMN loads.spare IS 'unused'
COMMENT ON COLUMN public.loads.code IS E'two\nlines'
COMMENT ON COLUMN loads.tare IS $$kg$$
COMMENT ON VIEW codes IS 'view'
COMMENT ON COLUMN codes.code IS 'view column'
COMMENT ON MATERIALIZED VIEW totals IS 'materialized'
COMMENT ON INDEX by_tare IS 'index'
COMMENT ON INDEX by_code IS 'index of a view'
COMMENT ON INDEX loads_pkey IS 'key index'
COMMENT ON SEQUENCE loads_id_seq IS 'sequence'
COMMENT ON CONSTRAINT loads_pkey ON loads IS 'key'
COMMENT ON CONSTRAINT loads_code_key ON loads IS 'unique'
COMMENT ON CONSTRAINT light ON loads IS 'check'
COMMENT ON CONSTRAINT loads_parent_fkey ON loads IS 'reference'
COMMENT ON CONSTRAINT positive ON DOMAIN weight IS 'domain check'
COMMENT ON TYPE stage IS 'enum'
COMMENT ON DOMAIN weight IS 'domain'
COMMENT ON TABLE missing IS 'wrong'
COMMENT ON TABLE codes IS 'wrong'
COMMENT ON VIEW totals IS 'wrong'
COMMENT ON COLUMN loads.missing IS 'wrong'
COMMENT ON COLUMN by_tare.tare IS 'wrong'
COMMENT ON COLUMN loads IS 'wrong'
COMMENT ON CONSTRAINT missing ON loads IS 'wrong'
COMMENT ON CONSTRAINT missing ON DOMAIN weight IS 'wrong'
COMMENT ON TYPE missing IS 'wrong'
COMMENT ON DOMAIN stage IS 'wrong'
SELECT c.relname, a.attname, d.description FROM pg_description d JOIN pg_class c ON c.oid = d.objoid AND d.classoid = 'pg_class'::regclass LEFT JOIN pg_attribute a ON a.attrelid = c.oid AND a.attnum = d.objsubid WHERE c.relnamespace = 2200
SELECT conname, obj_description(oid, 'pg_constraint') FROM pg_constraint WHERE connamespace = 2200 AND contype <> 'n'
SELECT obj_description('loads'::regclass), obj_description('loads'::regclass, 'pg_class'), obj_description('loads'::regclass, 'pg_type'), col_description('loads'::regclass, 3), col_description('loads'::regclass, 1), obj_description('stage'::regtype, 'pg_type'), obj_description('weight'::regtype)
ALTER TABLE loads DROP COLUMN spare
ALTER TABLE loads RENAME tare TO empty_weight
ALTER TABLE loads RENAME CONSTRAINT light TO not_heavy
ALTER TABLE loads RENAME CONSTRAINT loads_pkey TO load_key
ALTER INDEX loads_code_key RENAME TO load_code
ALTER INDEX by_tare RENAME TO by_weight
ALTER INDEX by_code RENAME TO totals_code
ALTER TABLE loads ALTER empty_weight TYPE numeric
SELECT c.relname, a.attname, d.description FROM pg_description d JOIN pg_class c ON c.oid = d.objoid AND d.classoid = 'pg_class'::regclass LEFT JOIN pg_attribute a ON a.attrelid = c.oid AND a.attnum = d.objsubid WHERE c.relnamespace = 2200
SELECT conname, obj_description(oid, 'pg_constraint') FROM pg_constraint WHERE connamespace = 2200 AND contype <> 'n'
SELECT attname, col_description(attrelid, attnum) FROM pg_attribute WHERE attrelid = 'loads'::regclass AND attnum > 0 AND NOT attisdropped
BEGIN; COMMENT ON TABLE loads IS 'undone'; SELECT obj_description('loads'::regclass); ROLLBACK
COMMENT ON VIEW codes IS NULL
COMMENT ON COLUMN loads.code IS ''
ALTER TABLE loads DROP CONSTRAINT not_heavy, ADD CONSTRAINT not_heavy CHECK (empty_weight < 8)
DROP INDEX by_weight
CREATE INDEX by_weight ON loads (empty_weight)
CREATE OR REPLACE VIEW codes AS SELECT code, 1 AS one FROM loads
SELECT c.relname, a.attname, d.description FROM pg_description d JOIN pg_class c ON c.oid = d.objoid AND d.classoid = 'pg_class'::regclass LEFT JOIN pg_attribute a ON a.attrelid = c.oid AND a.attnum = d.objsubid WHERE c.relnamespace = 2200
SELECT conname, obj_description(oid, 'pg_constraint') FROM pg_constraint WHERE connamespace = 2200 AND contype <> 'n'
DROP TABLE loads CASCADE
CREATE TABLE loads (id int)
SELECT c.relname, a.attname, d.description FROM pg_description d JOIN pg_class c ON c.oid = d.objoid AND d.classoid = 'pg_class'::regclass LEFT JOIN pg_attribute a ON a.attrelid = c.oid AND a.attnum = d.objsubid WHERE c.relnamespace = 2200
