CREATE TYPE stage AS ENUM ('tendered', 'loaded', 'in transit', 'delivered')
CREATE TYPE stage AS ENUM ('a')
CREATE TYPE public."Urgency" AS ENUM ('low', 'high', '', 'a,"b" é')
CREATE TYPE vacant AS ENUM ()
CREATE TYPE wrong AS ENUM ('a', 'a')
CREATE TYPE wrong AS ENUM ('0123456789012345678901234567890123456789012345678901234567890123')
CREATE TYPE elsewhere.wrong AS ENUM ('a')
CREATE TABLE stage (a int)
CREATE TABLE wrong (a missing)
CREATE TABLE wrong (a stage(3))
CREATE TABLE wrong (a stage DEFAULT 'lost')
CREATE TABLE loads (id int PRIMARY KEY, stage stage NOT NULL DEFAULT 'tendered', urgency "Urgency" DEFAULT 'low'::public."Urgency", history stage[], note text, CHECK (stage <> 'delivered' OR note IS NOT NULL))
CREATE TYPE loads AS ENUM ('a')
CREATE INDEX ON loads (stage)
CREATE INDEX loads_open ON loads (id) WHERE stage < 'delivered'
CREATE UNIQUE INDEX loads_noted ON loads (note, (stage > 'loaded')) WHERE stage <> 'tendered'
INSERT INTO loads VALUES (1, 'delivered', 'high', '{tendered,"in transit"}', 'loaded'), (2, 'loaded', NULL, ARRAY['loaded']::stage[], 'x'), (3, 'in transit', '', NULL, 'delivered') RETURNING *
INSERT INTO loads (id) VALUES (4) RETURNING *
INSERT INTO loads (id, urgency) SELECT 5, 'a,"b" é' RETURNING urgency, ARRAY[urgency], to_jsonb(loads)
INSERT INTO loads (id, stage) VALUES (6, 'lost')
INSERT INTO loads (id, stage) VALUES (6, 'delivered')
INSERT INTO loads (id, stage) VALUES (6, 'loaded'::text)
INSERT INTO loads (id, stage) VALUES (6, 'low'::"Urgency")
INSERT INTO loads (id, note) VALUES (6, 'loaded'::stage) RETURNING note
SELECT id, stage FROM loads ORDER BY stage DESC, id
SELECT id, stage FROM loads ORDER BY stage, id LIMIT 4
SELECT id FROM loads WHERE stage > 'loaded'
SELECT id FROM loads WHERE stage < 'delivered' AND id > 2
SELECT id FROM loads WHERE stage BETWEEN 'loaded' AND 'in transit'
SELECT id FROM loads WHERE stage IN ('loaded', 'delivered') OR 'in transit' = ANY (history)
SELECT id FROM loads WHERE stage = ANY ('{loaded,tendered}') AND history @> '{loaded}'
SELECT id FROM loads WHERE stage = 'lost' AND false
SELECT id FROM loads WHERE stage = note
SELECT id FROM loads WHERE stage = urgency
SELECT id FROM loads WHERE stage LIKE 'l%'
SELECT id FROM loads WHERE stage::text LIKE 'l%' OR stage::varchar(2) = 'de'
SELECT id FROM loads WHERE note <> 'x' AND CASE WHEN note <> 'x' THEN note::stage < stage END
SELECT note::stage FROM loads
SELECT stage::"Urgency" FROM loads
SELECT stage::int FROM loads
SELECT lower(stage) FROM loads
SELECT min(stage), max(stage), max(urgency), min(history), count(DISTINCT stage), array_agg(stage ORDER BY stage), mode() WITHIN GROUP (ORDER BY stage), percentile_disc(0.9) WITHIN GROUP (ORDER BY stage) FROM loads
SELECT stage, count(*), rank() OVER (ORDER BY stage), lag(stage, 1, 'delivered') OVER (ORDER BY stage), max(stage) OVER () FROM loads GROUP BY stage ORDER BY stage
SELECT greatest(stage, 'loaded'), least(stage, 'loaded'), nullif(stage, 'loaded'), coalesce(urgency, 'high'), CASE stage WHEN 'loaded' THEN stage ELSE 'tendered' END FROM loads
SELECT stage || '!', concat(stage, urgency), format('%s %L', stage, stage), quote_literal(stage), array_to_string(history, '/'), history::text, history::text[], history || stage, array_position(history, 'loaded') FROM loads
SELECT json_build_object(stage, history), jsonb_agg(urgency), to_json(stage) FROM loads GROUP BY id
SELECT stage FROM loads UNION SELECT 'loaded' ORDER BY 1
SELECT stage FROM loads UNION SELECT urgency FROM loads
SELECT unnest(history) FROM loads
SELECT stage 'loaded', 'loaded'::stage, CAST(NULL AS stage), '{loaded}'::text[]::stage[], ('lo' || 'aded')::stage, 'loaded'::char(9)::stage
SELECT enum_range(NULL::stage), enum_first(NULL::stage), enum_last('loaded'::stage), enum_range('loaded'::stage, NULL), enum_range(NULL, 'loaded'::stage), enum_range(NULL::vacant)
SELECT enum_range(stage, 'in transit') FROM loads
SELECT enum_range(1)
SELECT pg_typeof(stage)::text, pg_typeof(urgency)::text, pg_typeof(history)::text, 'public."Urgency"'::regtype::text, 'stage[]'::regtype::text, to_regtype('missing') IS NULL FROM loads WHERE id = 1
CREATE VIEW open_loads AS SELECT id, stage FROM loads WHERE stage < 'delivered'
CREATE VIEW stages AS SELECT unnest(enum_range(NULL::stage)) AS stage
CREATE VIEW noted AS SELECT id, CASE WHEN note <> 'x' THEN note::stage END AS stage FROM loads
CREATE /* Tidemark only */ MATERIALIZED VIEW by_stage AS SELECT stage, count(*), max(urgency) FROM loads GROUP BY stage
CREATE VIEW load_columns AS SELECT attname, format_type(atttypid, atttypmod), atttypid::regtype::text FROM pg_attribute WHERE attrelid = 'loads'::regclass AND attnum > 0 AND NOT attisdropped
ALTER TYPE stage ADD VALUE 'invoiced'
ALTER TYPE stage ADD VALUE 'invoiced'
ALTER TYPE stage ADD VALUE IF NOT EXISTS 'invoiced' BEFORE 'loaded'
ALTER TYPE stage ADD VALUE 'quoted' BEFORE 'tendered'
ALTER TYPE stage ADD VALUE 'weighed' AFTER 'loaded'
ALTER TYPE stage ADD VALUE 'sealed' AFTER 'weighed'
ALTER TYPE stage ADD VALUE 'counted' BEFORE 'weighed'
ALTER TYPE stage ADD VALUE 'wrong' AFTER 'missing'
ALTER TYPE missing ADD VALUE 'wrong'
ALTER TYPE vacant ADD VALUE 'first'
INSERT INTO loads (id, stage, note) VALUES (7, 'invoiced', 'sealed'), (8, 'quoted', NULL), (9, 'sealed', NULL), (10, 'counted', NULL), (11, 'weighed', NULL)
UPDATE loads SET stage = 'weighed' WHERE stage = 'loaded' RETURNING old.stage, new.stage
SELECT * FROM open_loads ORDER BY stage, id
SELECT * FROM stages ORDER BY stage
SELECT * FROM noted
SELECT * FROM by_stage ORDER BY stage
SELECT id FROM loads WHERE stage > 'counted' AND stage <= 'in transit'
SELECT typname, typtype, typcategory, typlen, enumlabel FROM pg_type t JOIN pg_enum e ON e.enumtypid = t.oid ORDER BY typname, enumsortorder
SELECT e.typname, a.typname, a.typcategory, a.typnamespace FROM pg_type e JOIN pg_type a ON a.oid = e.typarray AND a.typelem = e.oid WHERE e.typtype = 'e'
SELECT column_name::text, data_type::text, udt_schema::text, udt_name::text, column_default::text FROM information_schema.columns WHERE table_name IN ('loads', 'open_loads')
CREATE TYPE axle AS ENUM ('single', 'double')
ALTER TABLE loads ADD COLUMN axle axle NOT NULL DEFAULT 'double'
SELECT * FROM load_columns
SELECT id FROM loads WHERE axle > 'single'
CREATE TABLE fees (stage stage PRIMARY KEY, urgency "Urgency" UNIQUE, amount int)
INSERT INTO fees SELECT s, NULL, 1 FROM unnest(enum_range(NULL::stage)) s
INSERT INTO fees VALUES ('sealed', 'low', 2) ON CONFLICT (stage) DO UPDATE SET urgency = excluded.urgency RETURNING *
INSERT INTO fees VALUES ('sealed', NULL, 3)
UPDATE fees SET urgency = 'low' WHERE stage = 'quoted'
ALTER TABLE loads ADD FOREIGN KEY (stage) REFERENCES fees
ALTER TABLE loads ADD FOREIGN KEY (urgency) REFERENCES fees
DELETE FROM fees WHERE stage = 'sealed'
SELECT id, amount FROM loads JOIN fees USING (stage)
CREATE TABLE copies AS SELECT stage, history FROM loads
SELECT max(stage), max(history) FROM copies
PREPARE by_stage (stage) AS SELECT id FROM loads WHERE stage >= $1
EXECUTE by_stage ('delivered')
EXECUTE by_stage ('lost')
CREATE TABLE trucks (id int PRIMARY KEY, axle text DEFAULT 'single')
INSERT INTO trucks VALUES (1, 'double'), (2, 'single'), (3, 'triple')
ALTER TABLE trucks ALTER axle TYPE axle USING axle::axle
ALTER TABLE trucks ALTER axle DROP DEFAULT
ALTER TABLE trucks ALTER axle TYPE axle
ALTER TABLE trucks ALTER axle TYPE axle USING axle::axle
DELETE FROM trucks WHERE id = 3
ALTER TABLE trucks ALTER axle TYPE axle USING axle::axle
ALTER TYPE axle RENAME TO stage
ALTER TYPE axle RENAME TO former_axle
CREATE TYPE axle AS ENUM ('double', 'single')
SELECT pg_typeof(axle)::text, (SELECT column_default::text FROM information_schema.columns WHERE table_name = 'loads' AND column_name = 'axle') FROM trucks
ALTER TABLE trucks ALTER axle TYPE axle
ALTER TABLE trucks ALTER axle TYPE axle USING axle::text::axle
SELECT * FROM trucks ORDER BY axle
ALTER TABLE trucks ALTER axle TYPE text
SELECT * FROM trucks ORDER BY axle
DROP TYPE former_axle
DROP TYPE former_axle, axle CASCADE
SELECT * FROM loads WHERE id = 1
SELECT * FROM load_columns
DROP TYPE axle
DROP TYPE IF EXISTS axle, vacant
DROP DOMAIN stage
BEGIN; CREATE TYPE dock AS ENUM ('north', 'south'); CREATE TABLE visits (dock dock); INSERT INTO visits VALUES ('south'), ('north'); SELECT min(dock) FROM visits; ROLLBACK
SELECT 'north'::dock
BEGIN; CREATE TYPE dock AS ENUM ('south', 'north'); CREATE TABLE visits (dock dock); INSERT INTO visits VALUES ('south'), ('north'); COMMIT
BEGIN; ALTER TYPE dock ADD VALUE 'east'; ROLLBACK
INSERT INTO visits VALUES ('east')
SELECT min(dock) FROM visits
DROP TABLE visits
CREATE VIEW first_dock AS SELECT 'south'::dock::text
DROP TYPE dock
DROP TYPE dock CASCADE
SELECT * FROM first_dock
