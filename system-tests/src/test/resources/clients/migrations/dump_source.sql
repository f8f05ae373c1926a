CREATE TYPE "Mode" AS ENUM ('road', 'sea');
ALTER TYPE "Mode" ADD VALUE 'rail' BEFORE 'sea';
CREATE DOMAIN distance AS numeric(6, 1) NOT NULL DEFAULT 1 CONSTRAINT positive CHECK (VALUE > 0);
CREATE TABLE lanes (mode "Mode" PRIMARY KEY DEFAULT 'road', length distance, transfers "Mode"[] DEFAULT '{rail}', CHECK (mode <> 'sea' OR length > 9));
CREATE VIEW land_lanes AS SELECT mode, length::distance FROM lanes WHERE mode IN ('road', 'rail');
INSERT INTO lanes VALUES ('sea', 10, '{road,rail}'), ('rail', DEFAULT, NULL);
COMMENT ON TYPE "Mode" IS 'of transport';
COMMENT ON DOMAIN distance IS 'in km';
COMMENT ON CONSTRAINT positive ON DOMAIN distance IS 'no loops';
COMMENT ON COLUMN lanes.length IS 'one way';
COMMENT ON CONSTRAINT lanes_pkey ON lanes IS 'one lane a mode';
CREATE SEQUENCE tender_numbers START WITH 100 INCREMENT BY 50;
CREATE TABLE carriers (id serial PRIMARY KEY, name varchar(40) NOT NULL UNIQUE, rate numeric(5, 2) DEFAULT 1 CHECK (rate > 0), tags text[],
    code text GENERATED ALWAYS AS (upper(name)) STORED);
CREATE TABLE tenders (
    id bigint GENERATED ALWAYS AS IDENTITY PRIMARY KEY,
    number bigint NOT NULL DEFAULT nextval('tender_numbers'),
    carrier_id int REFERENCES carriers ON DELETE CASCADE,
    status varchar(10) NOT NULL DEFAULT 'open' CHECK (status IN ('open', 'won')),
    terms jsonb,
    created_at timestamptz NOT NULL DEFAULT now());
CREATE TABLE notes (tender_id bigint REFERENCES tenders DEFERRABLE INITIALLY DEFERRED, body text);
CREATE INDEX ON tenders (carrier_id, created_at DESC) WHERE status = 'open';
CREATE UNIQUE INDEX ON carriers (lower(name));
CREATE UNIQUE INDEX ON tenders (((terms ->> 'n')::int)) WHERE status IN ('open', 'won') AND terms IS NOT NULL;
COMMENT ON TABLE tenders IS 'Offers to carriers';
CREATE VIEW open_tenders AS SELECT t.id, c.name FROM tenders t JOIN carriers c ON c.id = t.carrier_id WHERE status = 'open';
CREATE MATERIALIZED VIEW tender_counts AS SELECT name, count(*) FROM open_tenders GROUP BY name;
CREATE INDEX ON tender_counts (name);
INSERT INTO carriers (name, tags) VALUES ('north', '{a,"b c"}'), (E'so\tuth', NULL);
INSERT INTO tenders (carrier_id, terms) SELECT n % 2 + 1, jsonb_build_object('n', n) FROM generate_series(1, 5000) n;
INSERT INTO notes VALUES (1, E'two\nlines'), (1, NULL);
REFRESH MATERIALIZED VIEW tender_counts;
CREATE UNLOGGED TABLE scans (id serial, day date GENERATED ALWAYS AS ((seen_at AT TIME ZONE 'UTC')::date) STORED, seen_at timestamptz,
    PRIMARY KEY (id) WITH (fillfactor = 80)) WITH (toast.autovacuum_enabled = false);
CREATE VIEW note_documents AS SELECT to_jsonb(n) AS document FROM notes n;
CREATE MATERIALIZED VIEW note_count WITH (fillfactor = 50) AS SELECT count(*) FROM notes;
CREATE PUBLICATION billing FOR TABLE tenders;
