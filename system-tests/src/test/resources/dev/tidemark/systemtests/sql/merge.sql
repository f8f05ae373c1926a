CREATE TABLE depots (id int PRIMARY KEY)
CREATE TABLE stock (id int PRIMARY KEY, depot int REFERENCES depots ON DELETE CASCADE, quantity int NOT NULL DEFAULT 5 CHECK (quantity < 1000), note text UNIQUE)
CREATE TABLE moves (item int, change int)
INSERT INTO depots VALUES (1), (2)
INSERT INTO stock VALUES (1, 1, 10, 'a'), (2, 1, 20, 'b'), (3, 2, 30, NULL), (4, 2, 40, NULL)
INSERT INTO moves VALUES (1, 5), (2, -20), (7, 3), (8, -1), (NULL, -2)
MERGE INTO stock s USING moves m ON s.id = m.item WHEN MATCHED AND s.quantity + m.change = 0 THEN DELETE WHEN MATCHED THEN UPDATE SET quantity = quantity + change WHEN NOT MATCHED AND change > 0 THEN INSERT (id, quantity) VALUES (item, change) RETURNING merge_action(), *, old.quantity, new.quantity
SELECT * FROM stock
MERGE INTO stock USING (VALUES (1, 2), (9, 1)) v (id, depot) ON stock.id = v.id WHEN NOT MATCHED BY TARGET THEN INSERT VALUES (v.id, v.depot, DEFAULT) WHEN MATCHED THEN UPDATE SET (depot, quantity) = (v.depot, DEFAULT)
MERGE INTO stock USING (SELECT 3 AS id) v ON stock.id = v.id WHEN MATCHED THEN UPDATE SET id = 30
MERGE INTO stock USING (SELECT 30 AS id) v ON stock.id = v.id WHEN MATCHED AND quantity > 100 THEN DELETE WHEN MATCHED THEN DO NOTHING
SELECT * FROM stock
INSERT INTO moves VALUES (1, 6), (8, 4)
MERGE INTO stock USING moves ON id = item WHEN MATCHED THEN UPDATE SET quantity = change
MERGE INTO stock USING moves ON id = item WHEN MATCHED THEN DELETE WHEN NOT MATCHED THEN DO NOTHING
MERGE INTO stock USING moves ON id = item WHEN MATCHED AND change = 6 THEN UPDATE SET quantity = change WHEN NOT MATCHED AND change > 0 THEN INSERT (id) VALUES (item)
MERGE INTO stock USING (VALUES (50), (50)) v (id) ON stock.id = v.id WHEN NOT MATCHED THEN INSERT (id) VALUES (v.id)
MERGE INTO stock USING (VALUES (50)) v (id) ON false WHEN NOT MATCHED THEN INSERT DEFAULT VALUES
MERGE INTO stock USING (VALUES (50)) v (id) ON false WHEN NOT MATCHED THEN INSERT (id, quantity) VALUES (id, 1000)
MERGE INTO stock USING (VALUES (50)) v (id) ON false WHEN NOT MATCHED THEN INSERT (id, depot) VALUES (id, 3)
MERGE INTO stock USING (VALUES (50)) v (id) ON false WHEN NOT MATCHED THEN INSERT (id, note) VALUES (id, 'a')
MERGE INTO stock USING (VALUES (50)) v (id) ON false WHEN NOT MATCHED THEN INSERT (id) VALUES (stock.id)
MERGE INTO stock USING (VALUES (50)) v (id) ON false WHEN NOT MATCHED THEN INSERT (id) VALUES (1, 2)
MERGE INTO stock USING moves ON id = item WHEN MATCHED THEN DELETE WHEN MATCHED AND change > 0 THEN DELETE
MERGE INTO stock USING moves ON id = item WHEN NOT MATCHED BY SOURCE THEN UPDATE SET quantity = change
MERGE INTO stock USING stock ON true WHEN MATCHED THEN DELETE
SELECT * FROM stock
WITH totals AS (SELECT item, sum(change) AS total FROM moves WHERE item IS NOT NULL GROUP BY item) MERGE INTO stock USING totals ON id = item WHEN NOT MATCHED BY SOURCE AND id > 20 THEN DELETE WHEN NOT MATCHED BY SOURCE THEN UPDATE SET note = 'idle ' || id WHEN MATCHED AND total > (SELECT min(change) FROM moves) THEN UPDATE SET quantity = (SELECT count(*) FROM moves WHERE moves.item = id) WHEN NOT MATCHED THEN INSERT (id, quantity) VALUES (item, total) RETURNING merge_action(), item, stock.*
MERGE INTO stock USING (SELECT 1 AS item) v ON id = item WHEN NOT MATCHED BY SOURCE AND depot IS NULL THEN UPDATE SET quantity = 100 / (id - 1)
MERGE INTO stock USING (VALUES (1, 0), (60, 2)) v (item, divisor) ON id = item WHEN MATCHED THEN UPDATE SET note = NULL WHEN NOT MATCHED THEN INSERT (id, quantity) VALUES (item, (SELECT 10 / divisor))
MERGE INTO stock s USING moves m JOIN depots d ON d.id = m.item AND m.change = 5 ON s.id = d.id AND EXISTS (SELECT FROM moves WHERE item = s.id) WHEN MATCHED THEN UPDATE SET note = 'joined'
SELECT * FROM stock
MERGE INTO depots USING (SELECT 2 AS id) v ON depots.id = v.id WHEN MATCHED THEN DELETE
SELECT * FROM stock
CREATE TABLE notes (number int GENERATED ALWAYS AS IDENTITY, body text)
MERGE INTO notes USING (VALUES ('x'), ('x')) v (body) ON notes.body = v.body WHEN NOT MATCHED THEN INSERT (body) VALUES (v.body)
MERGE INTO notes USING (VALUES ('x'), ('y')) v (body) ON notes.body = v.body WHEN MATCHED THEN UPDATE SET body = 'z' WHEN NOT MATCHED THEN INSERT OVERRIDING SYSTEM VALUE VALUES (77, v.body)
MERGE INTO notes USING (VALUES ('w')) v (body) ON false WHEN NOT MATCHED THEN INSERT VALUES (78, v.body)
SELECT * FROM notes
MERGE INTO stock USING generate_series(1, 20000) n ON id = n WHEN MATCHED THEN UPDATE SET quantity = 1 WHEN NOT MATCHED THEN INSERT (id) VALUES (n)
MERGE INTO stock USING (SELECT 1) one ON true WHEN MATCHED AND id % 2 = 0 THEN DELETE WHEN MATCHED THEN UPDATE SET quantity = quantity + 1
SELECT count(*), sum(quantity) FROM stock
