CREATE TABLE imports (id int PRIMARY KEY, name text, mass int, batch int, parts int[])
INSERT INTO imports VALUES (1, 'a', 1, 1, '{1}'), (2, NULL, 2, 2, '{}'), (3, 'c', -1, 2, NULL), (4, 'ab', 4, 1, '{1,2}')
CREATE TABLE batches (batch int PRIMARY KEY)
INSERT INTO batches VALUES (1)
CREATE TABLE goods (id int PRIMARY KEY, name text NOT NULL, mass int CHECK (mass > 0), code int UNIQUE)
INSERT INTO goods SELECT id, name, mass FROM imports JOIN batches USING (batch) ON CONFLICT (id) DO UPDATE SET mass = excluded.mass RETURNING id
INSERT INTO goods SELECT id, name, mass FROM imports JOIN batches USING (batch) ON CONFLICT (id) DO UPDATE SET mass = 7 WHERE goods.id > 1 RETURNING id
INSERT INTO goods SELECT id + 10, name, mass FROM imports WHERE name LIKE '%a%' ON CONFLICT DO NOTHING RETURNING id
INSERT INTO goods SELECT id + 20, name, mass FROM imports WHERE batch IN (SELECT batch FROM batches) ON CONFLICT (code) DO NOTHING RETURNING id
INSERT INTO goods SELECT 100 * id + part, name, mass FROM imports, unnest(parts) part ON CONFLICT (id) DO NOTHING RETURNING id
INSERT INTO goods SELECT min(id) + 30, name, mass FROM imports GROUP BY name, mass HAVING min(batch) = 1 ON CONFLICT DO NOTHING RETURNING id
INSERT INTO goods SELECT id, name, 1 FROM unnest(ARRAY[41, 42], ARRAY['a', NULL]) s (id, name) WHERE name <> '' ON CONFLICT DO NOTHING RETURNING id
INSERT INTO goods SELECT 43, NULL, 1 WHERE EXISTS (SELECT FROM batches WHERE batch = 2) ON CONFLICT DO NOTHING
INSERT INTO goods SELECT 44, 'a', -1 FROM batches WHERE batch = 2 ON CONFLICT (id) DO UPDATE SET mass = 1
INSERT INTO goods SELECT 1, name, 1 FROM imports WHERE id = 2 ON CONFLICT DO NOTHING
INSERT INTO goods SELECT 1, name, mass FROM imports WHERE id = 3 ON CONFLICT (id) DO NOTHING
INSERT INTO goods SELECT 1, name, mass FROM imports WHERE id = 3 ON CONFLICT (id) DO UPDATE SET mass = 1
INSERT INTO goods SELECT 1, name, mass FROM imports WHERE id = 3 ON CONFLICT (id) DO UPDATE SET mass = 1 WHERE false
INSERT INTO goods VALUES (50, 'a', 1), (50, 'a', -1) ON CONFLICT DO NOTHING
INSERT INTO goods VALUES (50, 'a', 1), (50, 'a', -1) ON CONFLICT (id) DO NOTHING
INSERT INTO goods VALUES (1, NULL, 1) ON CONFLICT DO NOTHING
CREATE TABLE notes (name text NOT NULL, id int)
INSERT INTO notes SELECT name, id FROM imports JOIN batches USING (batch) ON CONFLICT DO NOTHING
INSERT INTO notes SELECT name, id FROM imports ON CONFLICT DO NOTHING
CREATE TABLE tails (mass int CHECK (mass > 0), id int PRIMARY KEY)
INSERT INTO tails SELECT mass, id FROM imports JOIN batches USING (batch) ON CONFLICT (id) DO UPDATE SET mass = 2
INSERT INTO tails SELECT mass, 1 FROM imports ON CONFLICT (id) DO NOTHING
INSERT INTO tails SELECT mass, id FROM imports ON CONFLICT (id) DO UPDATE SET mass = 2
SELECT * FROM goods
CREATE TABLE states (id int PRIMARY KEY, state text)
CREATE TABLE entries (number int GENERATED ALWAYS AS IDENTITY, id int, state text)
INSERT INTO states SELECT id, state FROM unnest(ARRAY[1, 1, 2, 2], ARRAY['b', 'a', 'b', 'a']) s (id, code) JOIN (VALUES ('a', 'open'), ('b', 'held')) v (code, state) USING (code) ON CONFLICT DO NOTHING RETURNING *
INSERT INTO entries (id, state) SELECT id, state FROM unnest(ARRAY[1, 2, 3, 4], ARRAY['b', 'a', 'b', 'a']) s (id, code) JOIN (VALUES ('a', 'open'), ('b', 'held')) v (code, state) USING (code)
SELECT id FROM entries ORDER BY number
SELECT id FROM unnest(ARRAY[1, 2, 3, 4], ARRAY['b', 'a', 'b', 'a']) s (id, code) JOIN (VALUES ('a'), ('b')) v (code) USING (code) LIMIT 2
SELECT id FROM unnest(ARRAY[1, 2, 3, 4], ARRAY['b', 'a', 'b', 'a']) s (id, code) WHERE code IN (SELECT * FROM (VALUES ('a'), ('b')) v) LIMIT 2
CREATE VIEW coded AS SELECT id FROM unnest(ARRAY[1, 2, 3, 4], ARRAY['b', 'a', 'b', 'a']) s (id, code) JOIN (VALUES ('a'), ('b')) v (code) USING (code)
SELECT array_agg(id) FROM coded
SELECT n FROM (SELECT 1) a, generate_series(1, 100000) n LIMIT 1
CREATE TABLE lefts (code varchar(5), label char(5), price numeric, total int, amount int)
CREATE TABLE rights (code char(5), label text, price real, total real, amount numeric)
INSERT INTO lefts VALUES ('ab   ', 'ab', 0.1, 16777217, 1), ('c', 'c', 0.5, 2, 2)
INSERT INTO rights VALUES ('ab   ', 'ab ', 0.1, 16777216, 1.00), ('c', 'c', 0.5, 2, 2.0)
SELECT code FROM lefts JOIN rights USING (code)
SELECT label FROM lefts JOIN rights USING (label)
SELECT price FROM lefts LEFT JOIN rights USING (price) WHERE rights.code IS NULL
SELECT total FROM lefts FULL JOIN rights USING (total)
SELECT amount FROM lefts JOIN rights USING (amount)
SELECT amount FROM lefts LEFT JOIN rights USING (amount)
SELECT * FROM lefts NATURAL JOIN rights
SELECT * FROM lefts NATURAL RIGHT JOIN rights
