-- Prints the name and the time of each statement shape. Run load.sql first.
\set QUIET on
\o /dev/null
\timing on
\echo UPDATE by primary key
UPDATE shipments SET dock = 1, version = version + 1 WHERE id = 1000 RETURNING version;
\echo UPDATE by index
UPDATE shipments SET dock = 2 WHERE truck_id = 100;
\echo UPDATE with NOT EXISTS
UPDATE shipments s SET dock = 3 WHERE id = 1001 AND NOT EXISTS (SELECT 1 FROM holds h WHERE h.shipment_id = s.id);
\echo UPDATE FROM
UPDATE shipments s SET dock = 4 FROM holds h WHERE h.shipment_id = s.id AND h.id = ANY ('{5,6,7}');
\echo UPDATE with a correlated count
UPDATE shipments s SET dock = (SELECT count(*) FROM holds h WHERE h.shipment_id = s.id) WHERE truck_id = 101;
\echo UPDATE with IN
UPDATE holds SET reason = 'reason 1' WHERE shipment_id IN (SELECT id FROM shipments WHERE truck_id = 102);
\echo UPDATE with NOT IN
UPDATE shipments SET dock = 5 WHERE truck_id = 102 AND id NOT IN (SELECT shipment_id FROM holds);
\echo UPDATE that reads an aggregate view
UPDATE shipments s SET dock = (SELECT sum(n) FROM depot_counts c WHERE c.depot_id = s.depot_id) WHERE id = 1002;
\echo UPDATE that reads a max view
UPDATE depot_reports r SET latest = v.latest FROM depot_etas v WHERE v.depot_id = r.id AND r.id = 2;
\echo UPDATE that reads a join view
UPDATE shipments s SET dock = 6 FROM held v WHERE v.shipment_id = s.id AND v.id = 600;
\echo UPDATE that reads an aggregate join view
UPDATE shipments s SET dock = v.n FROM held_counts v WHERE v.depot_id = s.depot_id AND s.id = 1002;
\echo UPDATE that reads a whole aggregate view
UPDATE depot_reports r SET n = (SELECT sum(n) FROM depot_counts c WHERE c.depot_id = r.id);
\echo UPDATE that reads a whole max view
UPDATE depot_reports r SET latest = v.latest FROM depot_etas v WHERE v.depot_id = r.id;
\echo UPDATE that reads a whole aggregate join view
UPDATE depot_reports r SET n = v.n FROM held_counts v WHERE v.depot_id = r.id;
\echo UPDATE that claims a job
UPDATE holds SET reason = 'claimed' WHERE id = (SELECT id FROM holds WHERE reason = 'reason 2' ORDER BY created_at LIMIT 1);
\echo DELETE USING
DELETE FROM holds h USING shipments s WHERE s.id = h.shipment_id AND s.truck_id = 103;
\echo INSERT SELECT
INSERT INTO reroutes SELECT id, depot_id FROM shipments WHERE truck_id = 104;
\echo INSERT ON CONFLICT
INSERT INTO holds VALUES (9, 18, 'reason 1', '2026-01-01') ON CONFLICT (id) DO UPDATE SET reason = excluded.reason;
\echo INSERT of max + 1
INSERT INTO holds SELECT max(id) + 1, 1, 'reason 0', '2027-01-01' FROM holds;
\echo SELECT of a three-way join by index
SELECT * FROM shipments s JOIN depots d ON d.id = s.depot_id LEFT JOIN holds h ON h.shipment_id = s.id WHERE truck_id = 105;
\echo SELECT with ORDER BY an index and LIMIT
SELECT * FROM holds ORDER BY created_at DESC LIMIT 10;
\echo SELECT with LIMIT over a join
SELECT * FROM holds h JOIN shipments s ON s.id = h.shipment_id LIMIT 10;
\echo SELECT with ORDER BY an index and LIMIT over a join
SELECT * FROM holds h JOIN shipments s ON s.id = h.shipment_id ORDER BY h.created_at LIMIT 10;
\echo SELECT with an uncorrelated EXISTS
SELECT EXISTS (SELECT 1 FROM shipments WHERE status = 'loaded');
\echo SELECT of an aggregate view by key
SELECT * FROM depot_counts WHERE depot_id = 7;
\echo SELECT of a whole aggregate view
SELECT * FROM depot_counts;
\echo SELECT of a max view by key
SELECT * FROM depot_etas WHERE depot_id = 7;
\echo SELECT of a whole max view
SELECT * FROM depot_etas;
\echo SELECT of a join view by key
SELECT * FROM held WHERE shipment_id = 200;
\echo SELECT of an aggregate join view by key
SELECT * FROM held_counts WHERE depot_id = 8;
\echo SELECT of a join to an aggregate join view
SELECT * FROM shipments s JOIN held_counts v USING (depot_id) WHERE s.id = 1002;
\echo SELECT of a whole aggregate join view
SELECT * FROM held_counts;
\echo Scan: count(*)
SELECT count(*) FROM shipments;
\echo Scan: GROUP BY with sum
SELECT depot_id, status, count(*), sum(version) FROM shipments GROUP BY 1, 2;
\echo Scan: GROUP BY with max
SELECT status, max(id) FROM shipments GROUP BY 1;
\echo Scan: count(DISTINCT)
SELECT count(DISTINCT truck_id) FROM shipments;
\echo Scan: ORDER BY an expression and LIMIT
SELECT id FROM shipments ORDER BY id % 1000, id LIMIT 10;
\echo Scan: join to a small table and GROUP BY
SELECT region, count(*) FROM shipments s JOIN depots d ON d.id = s.depot_id GROUP BY 1;
\echo Scan: join of two large tables and GROUP BY
SELECT status, count(*) FROM holds h JOIN shipments s ON s.id = h.shipment_id GROUP BY 1;
\echo Scan: count(*) of a join view
SELECT count(*) FROM held;
\echo Scan: all rows
COPY (SELECT id, eta FROM shipments) TO STDOUT;
\echo Scan: all rows in order
COPY (SELECT id, eta FROM shipments ORDER BY dock, id DESC) TO STDOUT;
\echo Sweep: DELETE of a quarter of the holds with EXISTS
DELETE FROM holds h WHERE reason = 'reason 3' AND EXISTS (SELECT 1 FROM shipments s WHERE s.id = h.shipment_id AND s.version >= 0);
\echo SELECT of a join view by key, just after the sweep
SELECT * FROM held WHERE shipment_id = 200;
\echo SELECT of an aggregate join view by key, just after the sweep
SELECT * FROM held_counts WHERE depot_id = 8;
\echo SELECT of a whole aggregate join view, just after the sweep
SELECT * FROM held_counts;
