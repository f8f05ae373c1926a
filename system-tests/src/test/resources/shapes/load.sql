-- Loads :rows shipments and half as many holds, and creates the views that statements.sql reads.
SET client_min_messages = warning;
DROP TABLE IF EXISTS shipments, holds, depots, depot_reports, reroutes CASCADE;
CREATE TABLE shipments (id bigint PRIMARY KEY, truck_id bigint NOT NULL, depot_id int NOT NULL, dock int,
  status text NOT NULL, eta timestamptz, version bigint NOT NULL);
CREATE TABLE holds (id bigint PRIMARY KEY, shipment_id bigint NOT NULL, reason text NOT NULL, created_at timestamptz NOT NULL);
CREATE TABLE depots (id int PRIMARY KEY, region text NOT NULL);
CREATE TABLE depot_reports (id int PRIMARY KEY, latest timestamptz, n bigint);
CREATE TABLE reroutes (shipment_id bigint NOT NULL, depot_id int NOT NULL);
CREATE INDEX ON shipments (truck_id);
CREATE INDEX ON holds (shipment_id);
CREATE INDEX ON holds (created_at);
\timing on
INSERT INTO depots SELECT n, 'region ' || n % 10 FROM generate_series(0, 499) n;
INSERT INTO depot_reports SELECT id FROM depots;
INSERT INTO shipments SELECT n, n / 20, n % 500, NULL, CASE n % 3 WHEN 0 THEN 'loaded' ELSE 'delivered' END,
  timestamptz '2026-01-01' + n * interval '1 second', 0 FROM generate_series(1, :rows) n;
INSERT INTO holds SELECT n, 2 * n, 'reason ' || n % 4, timestamptz '2026-01-01' + n * interval '1 second'
  FROM generate_series(1, :rows / 2) n;
CREATE MATERIALIZED VIEW depot_counts AS SELECT depot_id, status, count(*) AS n FROM shipments GROUP BY 1, 2;
CREATE MATERIALIZED VIEW depot_etas AS SELECT depot_id, max(eta) AS latest FROM shipments GROUP BY 1;
CREATE MATERIALIZED VIEW held AS
  SELECT h.id, h.shipment_id, s.depot_id, s.status FROM holds h JOIN shipments s ON s.id = h.shipment_id;
CREATE MATERIALIZED VIEW held_counts AS SELECT depot_id, count(*) AS n FROM held GROUP BY 1;
