-- Release 0.2.0 ran this script, and its "tidemark backup create" then wrote definitions-0.2.0.backup.
SET timezone = 'America/New_York';
CREATE TABLE crates (id int PRIMARY KEY, aisle int, mass int, is_sealed boolean, packed_at timestamptz);
CREATE TABLE aisles (id int PRIMARY KEY, floor int);
INSERT INTO crates VALUES (1, 4, 90, true, '2027-03-01 22:00'), (2, 4, 20, false, '2027-03-02 01:00');
INSERT INTO aisles VALUES (4, 1);
CREATE VIEW aisle_contents AS SELECT aisle, array_agg(id) AS ids, array_agg(mass) AS masses FROM crates GROUP BY aisle;
CREATE MATERIALIZED VIEW seals AS SELECT c.id, floor, quote_literal(is_sealed) AS seal FROM crates c JOIN aisles a ON a.id = c.aisle;
CREATE MATERIALIZED VIEW daily_masses AS SELECT packed_at::date AS packed_on, sum(mass) FROM crates GROUP BY 1;
CREATE VIEW aisle_columns AS SELECT column_name, data_type FROM information_schema.columns WHERE table_name = 'aisles';
ALTER TABLE crates RENAME mass TO kilograms;
ALTER TABLE crates RENAME TO boxes;
CREATE TABLE tariffs (id int PRIMARY KEY, rate numeric(4, 1) DEFAULT 2.75);
ALTER TABLE tariffs ALTER rate TYPE numeric;
