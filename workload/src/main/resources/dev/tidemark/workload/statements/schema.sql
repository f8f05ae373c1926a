-- {N} is the number of shipments. Shipment n was created n seconds after the start of 2027.
DROP TABLE IF EXISTS bench_shipments, bench_customers, bench_depots, bench_trucks, bench_pings, bench_jobs, bench_corrections, bench_ticks CASCADE;
CREATE TABLE bench_ticks (tick int);
CREATE TABLE bench_depots (id int PRIMARY KEY, name text NOT NULL, region text NOT NULL);
CREATE TABLE bench_trucks (id int PRIMARY KEY, depot_id int NOT NULL, plate text NOT NULL UNIQUE, inspected_at timestamptz);
CREATE TABLE bench_customers (id int PRIMARY KEY, email text NOT NULL, name text NOT NULL, is_key_account boolean NOT NULL);
CREATE TABLE bench_shipments (id bigint PRIMARY KEY, status text NOT NULL, customer_id int NOT NULL, depot_id int NOT NULL,
  truck_id int, tracking text NOT NULL, created_at timestamptz NOT NULL, is_urgent boolean NOT NULL, weight int NOT NULL,
  details jsonb, note text);
CREATE TABLE bench_pings (truck_id int, seen_at timestamptz, speed int NOT NULL, PRIMARY KEY (truck_id, seen_at));
CREATE TABLE bench_jobs (id bigint PRIMARY KEY, kind text NOT NULL, priority int NOT NULL, run_at timestamptz NOT NULL,
  finished_at timestamptz, owner text);
CREATE TABLE bench_corrections (shipment_id bigint PRIMARY KEY, note text NOT NULL);
CREATE INDEX ON bench_trucks (depot_id);
CREATE INDEX ON bench_customers (email);
CREATE INDEX ON bench_shipments (status);
CREATE INDEX ON bench_shipments (customer_id);
CREATE INDEX ON bench_shipments (depot_id, created_at DESC);
CREATE INDEX ON bench_shipments (created_at);
CREATE INDEX ON bench_shipments (tracking text_pattern_ops);
CREATE INDEX ON bench_shipments (truck_id) WHERE truck_id IS NOT NULL;
CREATE INDEX ON bench_shipments (created_at) WHERE is_urgent AND status <> 'delivered';
CREATE INDEX ON bench_jobs (priority DESC, run_at) WHERE finished_at IS NULL;
CREATE INDEX ON bench_jobs (finished_at DESC NULLS LAST);
CREATE INDEX ON bench_jobs (kind, run_at);
INSERT INTO bench_depots SELECT n, 'Depot ' || n, 'region ' || n % 8 FROM generate_series(0, 99) n;
INSERT INTO bench_trucks SELECT n, n % 100, 'FM-' || n, timestamptz '2027-01-01 00:00Z' + n * interval '10 s' FROM generate_series(0, 499) n;
INSERT INTO bench_customers SELECT n, 'c' || n || '@example.com', 'Customer ' || n, n % 500 = 499 FROM generate_series(0, {N} / 10) n;
INSERT INTO bench_shipments
  SELECT n,
    CASE WHEN n % 5000 = 7 THEN 'lost' WHEN n % 200 = 3 THEN 'held' WHEN n > {N} - 2000 THEN 'in_transit' ELSE 'delivered' END,
    CASE WHEN n % 10 = 0 THEN n / 10 % 3 ELSE n * 7919 % ({N} / 10) END,
    CASE WHEN n % 3 = 0 THEN 0 ELSE n * 31 % 100 END,
    CASE WHEN n > {N} - 2000 THEN n % 500 END,
    'T' || n * 104729 % 100000007,
    timestamptz '2027-01-01 00:00Z' + n * interval '1 s',
    n % 53 = 0,
    n * 13 % 900,
    CASE WHEN n > {N} - 2000 THEN jsonb_build_object('city', 'City ' || n % 40, 'floor', n % 9, 'size', jsonb_build_object('length', n % 70)) END
  FROM generate_series(1::bigint, {N}) n;
INSERT INTO bench_pings SELECT n % 50, timestamptz '2027-01-01 00:00Z' + n * interval '3 s', n * 7 % 90 FROM generate_series(1, {N} / 3) n;
INSERT INTO bench_jobs
  SELECT n, CASE WHEN n % 100 = 0 THEN 'invoice' ELSE 'notify' END, n % 3, timestamptz '2027-01-01 00:00Z' + n * interval '3 s',
    CASE WHEN n < {N} / 4 THEN timestamptz '2027-01-01 00:00Z' + n * interval '3 s' END
  FROM generate_series(1, {N} / 3) n;
INSERT INTO bench_corrections SELECT n * 250, 'checked' FROM generate_series(1, 100) n;
CREATE MATERIALIZED VIEW bench_jobs_per_minute AS SELECT date_trunc('minute', run_at AT TIME ZONE 'UTC') AS period, count(*) AS job_count FROM bench_jobs GROUP BY 1;
CREATE MATERIALIZED VIEW bench_last_pings AS SELECT DISTINCT ON (truck_id) * FROM bench_pings ORDER BY truck_id, seen_at DESC;
CREATE INDEX ON bench_jobs_per_minute (period);
ANALYZE;
