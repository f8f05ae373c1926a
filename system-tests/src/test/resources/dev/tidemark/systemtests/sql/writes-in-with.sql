CREATE TABLE orders (id serial PRIMARY KEY, customer text UNIQUE, total int CHECK (total >= 0))
CREATE TABLE lines (id serial PRIMARY KEY, order_id int NOT NULL REFERENCES orders ON DELETE CASCADE, amount int)
CREATE TABLE archive (id int, customer text)
WITH created AS (INSERT INTO orders (customer, total) VALUES ('a', 10), ('b', 20), ('c', 20) RETURNING id, total) INSERT INTO lines (order_id, amount) SELECT id, total FROM created RETURNING *
WITH child AS (INSERT INTO lines VALUES (10, 10, 1)), parent AS (INSERT INTO orders VALUES (10, 'j', 1)) SELECT 1
WITH child AS (INSERT INTO lines VALUES (11, 11, 1)) SELECT 1
WITH raised AS (UPDATE orders SET total = total + 1 RETURNING *) SELECT raised.id, raised.total, orders.total FROM raised JOIN orders USING (id) ORDER BY raised.customer DESC
WITH raised (sum) AS (UPDATE orders SET total = total + 1 RETURNING total) SELECT sum, count(*), (SELECT max(sum) FROM raised) FROM raised GROUP BY sum
WITH raised AS (UPDATE orders SET total = total + 1 RETURNING total) SELECT * FROM raised ORDER BY total DESC LIMIT 1
WITH raised AS (UPDATE orders SET total = total + 1 RETURNING total) SELECT * FROM raised WHERE false
WITH raised AS (UPDATE orders SET total = total + 1) SELECT * FROM raised
WITH lowered AS (UPDATE orders SET total = total - 12 RETURNING id) INSERT INTO archive SELECT id FROM lowered
WITH raised AS (UPDATE orders SET total = total + 1 RETURNING id) SELECT 1 / (id - 2) FROM raised
SELECT * FROM orders
WITH changed AS (UPDATE orders SET total = 0 WHERE customer = 'z' RETURNING id), added AS (INSERT INTO orders SELECT 26, 'z', 1 WHERE NOT EXISTS (SELECT FROM changed) RETURNING id) SELECT 'changed', id FROM changed UNION ALL SELECT 'added', id FROM added
WITH changed AS (UPDATE orders SET total = 0 WHERE customer = 'z' RETURNING id), added AS (INSERT INTO orders SELECT 26, 'z', 1 WHERE NOT EXISTS (SELECT FROM changed) RETURNING id) SELECT 'changed', id FROM changed UNION ALL SELECT 'added', id FROM added
WITH one AS (INSERT INTO orders VALUES (30, 'same', 1)) INSERT INTO orders VALUES (31, 'same', 1)
WITH first_orders AS (SELECT id FROM orders ORDER BY id LIMIT 2), moved AS (DELETE FROM orders WHERE id IN (SELECT id FROM first_orders) RETURNING id, customer) INSERT INTO archive SELECT * FROM moved UNION ALL SELECT id, 'copy' FROM first_orders
WITH merged AS (MERGE INTO orders USING (VALUES (3), (4)) v (id) ON orders.id = v.id WHEN MATCHED THEN UPDATE SET total = 7 WHEN NOT MATCHED THEN INSERT VALUES (v.id) RETURNING merge_action(), orders.id) DELETE FROM lines USING merged WHERE order_id = merged.id RETURNING merged.*, amount
WITH upserted AS (INSERT INTO orders VALUES (4, 'd', 4) ON CONFLICT (id) DO UPDATE SET total = excluded.total RETURNING id, random() AS draw) SELECT a.draw = b.draw FROM upserted a, upserted b
SELECT * FROM orders
SELECT * FROM lines
SELECT * FROM archive
SELECT * FROM (WITH gone AS (DELETE FROM lines RETURNING id) SELECT * FROM gone) nested
CREATE VIEW writing AS WITH gone AS (DELETE FROM lines RETURNING id) SELECT * FROM gone
INSERT INTO orders SELECT n, n::text, 1 FROM generate_series(100, 20000) n
WITH moved AS (DELETE FROM orders WHERE id >= 100 RETURNING id, customer), kept AS (INSERT INTO archive SELECT * FROM moved RETURNING id) SELECT count(*), sum(id) FROM kept
SELECT (SELECT count(*) FROM orders), (SELECT count(*) FROM archive)
CREATE TABLE jobs (id int PRIMARY KEY)
CREATE TABLE claimed (id int PRIMARY KEY)
INSERT INTO jobs SELECT generate_series(1, 1000)
WITH picked AS (SELECT id FROM jobs ORDER BY random() LIMIT 100), moved AS (INSERT INTO claimed SELECT id FROM picked) DELETE FROM jobs WHERE id IN (SELECT id FROM picked)
SELECT count(*) FROM (TABLE jobs UNION TABLE claimed) ids
