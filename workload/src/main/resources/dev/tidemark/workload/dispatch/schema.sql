CREATE TABLE dispatch_parcels (
    id bigint PRIMARY KEY, zone int NOT NULL, yard_id int NOT NULL, trailer_id int NOT NULL, door int, weight int NOT NULL,
    volume int NOT NULL, service int NOT NULL, priority int NOT NULL, due_day int NOT NULL, delay int NOT NULL,
    declared_value int NOT NULL, change_count bigint NOT NULL);
CREATE TABLE dispatch_trailers (id int PRIMARY KEY, lane_id int NOT NULL, yard_id int NOT NULL, carrier_id int NOT NULL, max_weight int NOT NULL);
CREATE TABLE dispatch_yards (id int PRIMARY KEY, max_volume int NOT NULL);
CREATE TABLE dispatch_lanes (id int PRIMARY KEY, max_value int NOT NULL);
CREATE TABLE dispatch_sightings (id bigint GENERATED ALWAYS AS IDENTITY PRIMARY KEY, parcel_id bigint NOT NULL);
CREATE TABLE dispatch_confirmations (id bigint GENERATED ALWAYS AS IDENTITY PRIMARY KEY, sighting_id bigint NOT NULL);
CREATE TABLE dispatch_invoices (id bigint GENERATED ALWAYS AS IDENTITY PRIMARY KEY, account_id int NOT NULL, cents int NOT NULL);
CREATE TABLE dispatch_settlements (
    id bigint GENERATED ALWAYS AS IDENTITY PRIMARY KEY, account_id int NOT NULL, cents int NOT NULL, invoice_id bigint);
CREATE TABLE dispatch_tasks (id bigint PRIMARY KEY, status text NOT NULL, change_count bigint NOT NULL);
CREATE TABLE dispatch_locations (trailer_id int PRIMARY KEY, milepost int NOT NULL, change_count bigint NOT NULL);
CREATE TABLE dispatch_probes (id int PRIMARY KEY, change_count bigint NOT NULL);

INSERT INTO dispatch_parcels
    SELECT n, n / 100 % 6, n / 100, n / 20, NULL, 10, 8, n % 10, 0, n % 3, 0, 12, 0 FROM generate_series(0, ${yards} * 100 - 1) n;
INSERT INTO dispatch_trailers SELECT n, n / 250, n / 5, n / 2, 260 FROM generate_series(0, ${yards} * 5 - 1) n;
INSERT INTO dispatch_yards SELECT n, 860 FROM generate_series(0, ${yards} - 1) n;
INSERT INTO dispatch_lanes SELECT n, 60250 FROM generate_series(0, ${yards} / 50 - 1) n;
INSERT INTO dispatch_sightings (parcel_id) SELECT n * 10 + 3 FROM generate_series(0, ${yards} * 10 - 1) n;
INSERT INTO dispatch_invoices (account_id, cents)
    SELECT n % greatest(1, least(${yards}, n / 7)), 9000 FROM generate_series(0, ${yards} * 8 - 1) n;
INSERT INTO dispatch_invoices (account_id, cents) SELECT n, 9000 FROM generate_series(0, ${yards} - 1) n;
INSERT INTO dispatch_tasks SELECT n, 'open', 0 FROM generate_series(1, ${yards} * 100) n;
INSERT INTO dispatch_probes SELECT n, 0 FROM generate_series(0, ${yards} - 1) n;

CREATE INDEX ON dispatch_parcels (trailer_id);
CREATE INDEX ON dispatch_parcels (yard_id, door);
CREATE INDEX ON dispatch_trailers (lane_id);
CREATE INDEX ON dispatch_trailers (yard_id);
CREATE INDEX ON dispatch_trailers (carrier_id);
CREATE INDEX ON dispatch_sightings (parcel_id);
CREATE INDEX ON dispatch_confirmations (sighting_id);
CREATE INDEX ON dispatch_invoices (account_id) INCLUDE (cents, id);
CREATE INDEX ON dispatch_settlements (account_id) INCLUDE (cents);
CREATE INDEX ON dispatch_tasks (status, id);
