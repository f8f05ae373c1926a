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
