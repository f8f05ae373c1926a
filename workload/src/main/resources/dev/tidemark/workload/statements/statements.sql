-- Each statement follows its name. {value} is a literal or a parameter, {N/2+1} a number that depends on the count of
-- shipments, and {@N} the time at which that shipment was created. Writes change nothing that another statement returns.

-- shipment_by_id
SELECT * FROM bench_shipments WHERE id = {4711};

-- ids_with_status
SELECT id FROM bench_shipments WHERE id IN ({11}, {222}, {3333}, {4444}, {15555}) AND status = {'delivered'};

-- id_array_with_status
SELECT id FROM bench_shipments WHERE id = ANY ({'{5,60,700,8000,9001,9002}'}::bigint[]) AND status = {'delivered'};

-- ids_from_series
SELECT id FROM bench_shipments WHERE status = {'delivered'} AND id IN (SELECT generate_series({100}, {140}));

-- by_tracking
SELECT id FROM bench_shipments WHERE tracking = {'T523645'};

-- tracking_prefix
SELECT id FROM bench_shipments WHERE tracking LIKE {'T52364%'};

-- tracking_or_id
SELECT id FROM bench_shipments WHERE tracking = {'T523645'} OR id = {9};

-- customer_shipments
SELECT id, status FROM bench_shipments WHERE customer_id = {77};

-- customer_common_status
SELECT id FROM bench_shipments WHERE status = {'delivered'} AND customer_id = {77};

-- large_customer_rare_status
SELECT id FROM bench_shipments WHERE status = {'lost'} AND customer_id = {1};

-- large_depot_small_customer
SELECT id FROM bench_shipments WHERE depot_id = {0} AND customer_id = {77};

-- status_and_minutes
SELECT id FROM bench_shipments WHERE status = {'delivered'} AND created_at BETWEEN {@N/2} AND {@N/2+120};

-- rare_status_and_years
SELECT id FROM bench_shipments WHERE status = {'lost'} AND created_at > {@10};

-- status_and_or
SELECT id FROM bench_shipments WHERE status = {'delivered'} AND (customer_id = {77} OR id = {4});

-- depots_and_recent
SELECT id FROM bench_shipments WHERE depot_id IN ({0}, {31}, {62}) AND created_at > {@N-200};

-- on_truck
SELECT id FROM bench_shipments WHERE truck_id = {42};

-- any_truck_at_depot
SELECT id FROM bench_shipments WHERE truck_id IS NOT NULL AND depot_id = {31};

-- urgent_open
SELECT id FROM bench_shipments WHERE is_urgent AND status <> {'delivered'} AND created_at > {@N-3000};

-- urgent_in_transit_page
SELECT id FROM bench_shipments WHERE is_urgent AND status = {'in_transit'} ORDER BY created_at LIMIT 10;

-- two_lower_bounds
SELECT id FROM bench_shipments WHERE created_at >= {@5} AND created_at > {@N-50};

-- id_ranges
SELECT id FROM bench_shipments WHERE id BETWEEN {10} AND {14} OR id BETWEEN {1010} AND {1014} OR id > {N-5};

-- optional_customer
SELECT id FROM bench_shipments WHERE ({0} = 0 OR depot_id = {0}) AND ({77} = 0 OR customer_id = {77});

-- optional_by_coalesce
SELECT id FROM bench_shipments WHERE customer_id = coalesce({77}, customer_id) AND weight >= coalesce({5}, weight);

-- optional_by_case
SELECT id FROM bench_shipments WHERE CASE WHEN {77} = 0 THEN true ELSE customer_id = {77} END;

-- same_customer
SELECT id FROM bench_shipments WHERE id = {3} OR customer_id = (SELECT customer_id FROM bench_shipments WHERE id = {8});

-- newest_page
SELECT * FROM bench_shipments ORDER BY created_at DESC LIMIT 20;

-- newest_page_mixed_order
SELECT id FROM bench_shipments ORDER BY created_at DESC, id LIMIT 20;

-- depot_page
SELECT id FROM bench_shipments WHERE depot_id = {31} AND status = {'delivered'} ORDER BY created_at DESC LIMIT 20;

-- depots_page
SELECT id FROM bench_shipments WHERE depot_id IN ({0}, {31}) ORDER BY created_at DESC LIMIT 20;

-- large_customer_page
SELECT id FROM bench_shipments WHERE customer_id = {1} ORDER BY created_at DESC LIMIT 20;

-- small_customer_page
SELECT id FROM bench_shipments WHERE customer_id = {77} ORDER BY created_at DESC LIMIT 20;

-- common_status_page
SELECT id FROM bench_shipments WHERE status = {'delivered'} ORDER BY created_at LIMIT 20;

-- rare_status_page
SELECT id FROM bench_shipments WHERE status = {'lost'} ORDER BY created_at DESC LIMIT 20;

-- statuses_page
SELECT id FROM bench_shipments WHERE status IN ({'held'}, {'delivered'}) ORDER BY id DESC LIMIT 20;

-- keyset_by_row
SELECT id FROM bench_shipments WHERE (created_at, id) < ({@N/2}, {N/2}) ORDER BY created_at DESC, id DESC LIMIT 20;

-- keyset_by_or
SELECT id FROM bench_shipments WHERE created_at < {@N/2} OR created_at = {@N/2} AND id < {N/2} ORDER BY created_at DESC, id DESC LIMIT 20;

-- old_by_id
SELECT id FROM bench_shipments WHERE created_at < {@N/2} ORDER BY id LIMIT 100;

-- page_50
SELECT id FROM bench_shipments ORDER BY id LIMIT 20 OFFSET {1000};

-- page_500
SELECT id FROM bench_shipments ORDER BY id LIMIT 20 OFFSET {10000};

-- column_types
SELECT * FROM bench_shipments s JOIN bench_customers c ON c.id = s.customer_id ORDER BY c.name LIMIT 0;

-- page_with_customers
SELECT s.id, c.name FROM bench_shipments s JOIN bench_customers c ON c.id = s.customer_id ORDER BY s.created_at DESC LIMIT 20;

-- page_with_depots
SELECT s.id, d.name FROM bench_depots d JOIN bench_shipments s ON s.depot_id = d.id ORDER BY s.created_at DESC LIMIT 20;

-- region_page
SELECT s.id FROM bench_shipments s JOIN bench_depots d ON d.id = s.depot_id WHERE d.region = {'region 3'} ORDER BY s.id DESC LIMIT 20;

-- email_page
SELECT s.id FROM bench_shipments s JOIN bench_customers c ON c.id = s.customer_id WHERE c.email = {'c77@example.com'} ORDER BY s.created_at DESC LIMIT 5;

-- customers_with_counts
SELECT c.id, count(s.id) FROM bench_customers c LEFT JOIN bench_shipments s ON s.customer_id = c.id GROUP BY c.id ORDER BY c.id DESC LIMIT 20;

-- counts_of_last_customers
SELECT customer_id, count(*) FROM bench_shipments GROUP BY 1 ORDER BY 1 DESC LIMIT 20;

-- last_customers
SELECT DISTINCT customer_id FROM bench_shipments ORDER BY 1 DESC LIMIT 20;

-- numbered_page
SELECT id, row_number() OVER (ORDER BY created_at DESC) FROM bench_shipments ORDER BY created_at DESC LIMIT 20;

-- activity_feed
SELECT created_at FROM bench_shipments UNION ALL SELECT finished_at FROM bench_jobs WHERE finished_at IS NOT NULL ORDER BY 1 LIMIT 20 OFFSET 20;

-- by_email
SELECT s.id FROM bench_customers c JOIN bench_shipments s ON s.customer_id = c.id WHERE c.email = {'c77@example.com'} AND s.status = {'delivered'};

-- by_plate
SELECT s.id FROM bench_shipments s JOIN bench_trucks t ON t.id = s.truck_id WHERE t.plate = {'FM-42'};

-- by_depot_name
SELECT s.id FROM bench_shipments s JOIN bench_depots d ON d.id = s.depot_id WHERE d.name ILIKE {'depot 31'} AND s.created_at > {@N-1000};

-- lost_with_customers
SELECT s.id, c.email FROM bench_customers c JOIN bench_shipments s ON s.customer_id = c.id WHERE s.status = {'lost'};

-- depot_and_customer
SELECT s.id FROM bench_depots d JOIN bench_shipments s ON s.depot_id = d.id WHERE d.id = {0} AND s.customer_id = {77};

-- trucks_of_depot
SELECT s.id, t.plate FROM bench_shipments s JOIN bench_trucks t ON t.id = s.truck_id JOIN bench_depots d ON d.id = t.depot_id WHERE d.name = {'Depot 7'};

-- shipment_details
SELECT * FROM bench_shipments s JOIN bench_customers c ON c.id = s.customer_id JOIN bench_depots d ON d.id = s.depot_id LEFT JOIN bench_trucks t ON t.id = s.truck_id WHERE s.id = {N-7};

-- corrected_by_in
SELECT id FROM bench_shipments WHERE id IN (SELECT shipment_id FROM bench_corrections);

-- corrected_by_exists
SELECT id FROM bench_shipments s WHERE EXISTS (SELECT FROM bench_corrections c WHERE c.shipment_id = s.id);

-- unknown_corrections
SELECT shipment_id FROM bench_corrections c WHERE NOT EXISTS (SELECT FROM bench_shipments s WHERE s.id = c.shipment_id);

-- depots_in_use
SELECT id FROM bench_depots d WHERE EXISTS (SELECT FROM bench_shipments s WHERE s.depot_id = d.id);

-- depots_with_losses
SELECT id FROM bench_depots d WHERE EXISTS (SELECT FROM bench_shipments s WHERE s.depot_id = d.id AND s.status = {'lost'});

-- depots_without_losses
SELECT id FROM bench_depots d WHERE NOT EXISTS (SELECT FROM bench_shipments s WHERE s.depot_id = d.id AND s.status = {'lost'});

-- depots_with_flag
SELECT id, EXISTS (SELECT FROM bench_shipments s WHERE s.depot_id = d.id) FROM bench_depots d WHERE region = {'region 0'};

-- any_delivered
SELECT EXISTS (SELECT FROM bench_shipments WHERE status = {'delivered'});

-- silent_trucks
SELECT id FROM bench_trucks t WHERE depot_id = {7} AND NOT EXISTS (SELECT FROM bench_pings p WHERE p.truck_id = t.id);

-- last_seen
SELECT id, (SELECT max(seen_at) FROM bench_pings p WHERE p.truck_id = t.id) FROM bench_trucks t WHERE id < {20};

-- first_and_last_seen
SELECT min(seen_at), max(seen_at) FROM bench_pings WHERE truck_id = {7};

-- last_seen_per_truck
SELECT truck_id, max(seen_at) FROM bench_pings GROUP BY 1;

-- last_ping_lateral
SELECT t.id, p.speed FROM bench_trucks t, LATERAL (SELECT speed FROM bench_pings WHERE truck_id = t.id ORDER BY seen_at DESC LIMIT 1) p WHERE t.depot_id < {10};

-- last_ping_distinct_on
SELECT DISTINCT ON (truck_id) * FROM bench_pings ORDER BY truck_id, seen_at DESC;

-- last_three_pings
SELECT * FROM (SELECT *, row_number() OVER (PARTITION BY truck_id ORDER BY seen_at DESC) AS n FROM bench_pings) p WHERE n <= {3};

-- speed_at_inspection
SELECT t.id, p.speed FROM bench_trucks t LEFT JOIN LATERAL (SELECT speed FROM bench_pings WHERE truck_id = t.id AND seen_at <= t.inspected_at ORDER BY seen_at DESC LIMIT 1) p ON true WHERE t.id BETWEEN {30} AND {39};

-- ping_after_inspection
SELECT (SELECT min(seen_at) FROM bench_pings p WHERE p.truck_id = t.id AND p.seen_at > t.inspected_at) FROM bench_trucks t WHERE t.id = {7};

-- pings_of_trucks
SELECT * FROM bench_pings WHERE truck_id IN ({1}, {2}, {3}) AND seen_at > {@N-3000};

-- pings_of_depot
SELECT p.* FROM bench_trucks t JOIN bench_pings p ON p.truck_id = t.id WHERE t.depot_id = {7} AND p.seen_at > {@N-3000};

-- recent_pings
SELECT * FROM bench_pings WHERE seen_at > {@N-300};

-- pings_by_pairs
SELECT * FROM bench_pings WHERE (truck_id, seen_at) IN (({1}, {@3}), ({2}, {@6}), ({3}, {@9}), ({4}, {@12}));

-- speed_changes
SELECT seen_at, speed - lag(speed) OVER (ORDER BY seen_at) FROM bench_pings WHERE truck_id = {7} AND seen_at > {@N-15000};

-- next_job
SELECT id FROM bench_jobs WHERE finished_at IS NULL ORDER BY priority DESC, run_at LIMIT 1;

-- next_due_jobs
SELECT id FROM bench_jobs WHERE finished_at IS NULL AND run_at <= {@N} ORDER BY priority DESC, run_at LIMIT 10 FOR UPDATE SKIP LOCKED;

-- last_finished_jobs
SELECT id FROM bench_jobs ORDER BY finished_at DESC NULLS LAST LIMIT 10;

-- next_invoices
SELECT id FROM bench_jobs WHERE kind = {'invoice'} AND run_at > {@N/2} ORDER BY run_at LIMIT 10;

-- statuses
SELECT DISTINCT status FROM bench_shipments;

-- count_held
SELECT count(*) FROM bench_shipments WHERE status = {'held'};

-- count_at_depot
SELECT count(*) FROM bench_shipments WHERE depot_id = {31};

-- count_recent_by_status
SELECT status, count(*), sum(weight) FROM bench_shipments WHERE created_at > {@N-3600} GROUP BY 1;

-- count_with_unused_join
SELECT count(*) FROM bench_shipments s LEFT JOIN bench_customers c ON c.id = s.customer_id WHERE s.depot_id = {31};

-- count_recent_customers
SELECT count(DISTINCT customer_id) FROM bench_shipments WHERE created_at > {@N-3600};

-- load_per_truck
SELECT t.plate, sum(s.weight) FROM bench_trucks t JOIN bench_shipments s ON s.truck_id = t.id GROUP BY 1;

-- json_fields
SELECT id, details ->> 'city', details #>> '{size,length}' FROM bench_shipments WHERE status = {'in_transit'} AND details ->> 'floor' = {'3'};

-- view_last_minutes
SELECT * FROM bench_jobs_per_minute ORDER BY period DESC LIMIT 10;

-- view_last_minute
SELECT max(period) FROM bench_jobs_per_minute;

-- view_last_pings
SELECT * FROM bench_last_pings;

-- update_by_id
UPDATE bench_shipments SET note = {'a'} WHERE id = {4712} AND status = {'delivered'};

-- update_ids_with_status
UPDATE bench_shipments SET note = {'b'} WHERE id = ANY ({'{21,22,23,24,25,26,27,28,29,30,31,32,33,34,35,36,37,38,39,40,41,42,43,44}'}::bigint[]) AND status = {'delivered'};

-- update_customer
UPDATE bench_shipments SET note = {'c'} WHERE customer_id = {78} AND status = {'delivered'};

-- update_truck
UPDATE bench_shipments SET note = {'d'} WHERE truck_id = {43} AND status = {'in_transit'};

-- update_from_corrections
UPDATE bench_shipments s SET note = c.note FROM bench_corrections c WHERE c.shipment_id = s.id;

-- update_by_email
UPDATE bench_shipments SET note = {'e'} WHERE status = {'delivered'} AND customer_id IN (SELECT id FROM bench_customers WHERE email = {'c79@example.com'});

-- update_old_batch
UPDATE bench_jobs SET owner = owner WHERE id IN (SELECT id FROM bench_jobs WHERE finished_at < {@N/2} LIMIT 100);

-- claim_job
UPDATE bench_jobs SET owner = {'f'} WHERE id = (SELECT id FROM bench_jobs WHERE finished_at IS NULL ORDER BY priority DESC, run_at LIMIT 1) RETURNING id;

-- delete_unused_truck
DELETE FROM bench_trucks t WHERE id = {7} AND NOT EXISTS (SELECT FROM bench_pings p WHERE p.truck_id = t.id);

-- delete_expired_pings
DELETE FROM bench_pings WHERE truck_id IN ({1}, {2}) AND seen_at < {@0};

-- pings_around_inspection
SELECT t.id, p.speed FROM bench_trucks t JOIN bench_pings p ON p.truck_id = t.id AND p.seen_at BETWEEN t.inspected_at AND t.inspected_at + interval '10 min' WHERE t.depot_id = {7};

-- seen_since_inspection
SELECT id FROM bench_trucks t WHERE depot_id < {10} AND EXISTS (SELECT FROM bench_pings p WHERE p.truck_id = t.id AND p.seen_at > t.inspected_at);

-- seen_range_per_truck
SELECT truck_id, min(seen_at), max(seen_at) FROM bench_pings GROUP BY 1;

-- oldest_in_transit
SELECT id FROM bench_shipments WHERE status = {'in_transit'} ORDER BY created_at LIMIT 5;
