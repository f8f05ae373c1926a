CREATE TABLE rates (id int PRIMARY KEY, zone int, rate int)
INSERT INTO rates VALUES (1, 1, 10), (2, 1, 20), (3, 2, 0), (4, 3, 5), (5, NULL, 0)
CREATE TABLE slots (id int PRIMARY KEY, amount int)
INSERT INTO slots SELECT n, n FROM generate_series(1, 12) n
INSERT INTO slots VALUES (1, 3), (1, 1) ON CONFLICT (id) DO UPDATE SET id = 101, amount = (SELECT rate FROM rates WHERE zone = excluded.amount)
INSERT INTO slots VALUES (2, 1), (2, 3) ON CONFLICT (id) DO UPDATE SET id = 102, amount = (SELECT rate FROM rates WHERE zone = excluded.amount)
INSERT INTO slots VALUES (2, 4), (2, 3) ON CONFLICT (id) DO UPDATE SET id = 102, amount = (SELECT 100 / rate FROM rates WHERE id = excluded.amount)
INSERT INTO slots VALUES (3, 3), (3, 4) ON CONFLICT (id) DO UPDATE SET id = 103, amount = (SELECT 100 / rate FROM rates WHERE id = excluded.amount)
INSERT INTO slots VALUES (3, 1), (3, 2) ON CONFLICT (id) DO UPDATE SET id = 103, amount = (SELECT sum(100 / rate) FROM rates WHERE zone = excluded.amount) RETURNING old.*, new.*
INSERT INTO slots VALUES (4, 2), (4, 0) ON CONFLICT (id) DO UPDATE SET id = 104 WHERE EXISTS (SELECT FROM rates WHERE rate / excluded.amount > 1)
INSERT INTO slots VALUES (5, 200), (5, 0) ON CONFLICT (id) DO UPDATE SET id = 105 WHERE EXISTS (SELECT FROM rates WHERE rate / excluded.amount > 1)
INSERT INTO slots VALUES (5, 200), (5, 2), (5, 0) ON CONFLICT (id) DO UPDATE SET id = 105 WHERE 20 / excluded.amount IN (SELECT rate FROM rates)
INSERT INTO slots VALUES (6, 3), (6, 1) ON CONFLICT (id) DO UPDATE SET id = 106 WHERE (SELECT rate FROM rates WHERE zone = excluded.amount) > 0
INSERT INTO slots VALUES (7, 5), (7, 0) ON CONFLICT (id) DO UPDATE SET (id, amount) = (SELECT 100 + slots.id, max(rate / excluded.amount) FROM rates)
INSERT INTO slots VALUES (8, 5), (8, 0) ON CONFLICT (id) DO UPDATE SET id = 108, amount = cardinality(ARRAY(SELECT generate_series(1, 20, excluded.amount)))
INSERT INTO slots VALUES (9, 4), (9, 3) ON CONFLICT (id) DO UPDATE SET id = 109 WHERE (SELECT 100 / rate FROM rates WHERE id = excluded.amount) IN (SELECT rate FROM rates)
INSERT INTO slots VALUES (20, 0) ON CONFLICT (id) DO UPDATE SET amount = (SELECT sum(rate / excluded.amount) FROM rates)
INSERT INTO slots VALUES (20, 0) ON CONFLICT (id) DO UPDATE SET amount = (SELECT sum(rate / excluded.amount) FROM rates)
INSERT INTO slots VALUES (20, 5), (21, 0) ON CONFLICT (id) DO UPDATE SET amount = (SELECT sum(rate / excluded.amount) FROM rates)
INSERT INTO slots VALUES (22, 0) ON CONFLICT (id) DO UPDATE SET amount = 1 WHERE EXISTS (SELECT FROM rates WHERE rate / excluded.amount > 1)
INSERT INTO slots VALUES (22, 0) ON CONFLICT (id) DO UPDATE SET amount = 1 WHERE EXISTS (SELECT FROM rates WHERE rate / excluded.amount > 1)
INSERT INTO slots VALUES (23, 0) ON CONFLICT (id) DO UPDATE SET amount = (SELECT sum(100 / rate) FROM rates)
INSERT INTO slots VALUES (23, 0) ON CONFLICT (id) DO UPDATE SET amount = (SELECT sum(100 / rate) FROM rates)
INSERT INTO slots VALUES (23, 0), (24, 0) ON CONFLICT (id) DO UPDATE SET amount = (SELECT sum(100 / rate) FROM rates) WHERE slots.amount > 0
INSERT INTO slots SELECT 10, rate FROM rates WHERE id IN (2, 3) ORDER BY id ON CONFLICT (id) DO UPDATE SET id = 110, amount = (SELECT sum(rate / excluded.amount) FROM rates)
INSERT INTO slots SELECT id + 30, 100 / rate FROM rates ON CONFLICT (id) DO UPDATE SET id = 0, amount = (SELECT sum(rate / excluded.amount) FROM rates)
TABLE slots
CREATE TABLE codes (id serial PRIMARY KEY, code text UNIQUE, amount int)
INSERT INTO codes (code, amount) VALUES ('a', 1), ('b', 2)
INSERT INTO codes (code, amount) VALUES ('a', 1), ('a', 2), ('c', 2) ON CONFLICT (code) DO UPDATE SET code = 'z', amount = (SELECT sum(100 / rate) FROM rates WHERE zone = excluded.amount) RETURNING code, amount
INSERT INTO codes (code, amount) VALUES ('b', 5), ('d', 0) ON CONFLICT (code) DO UPDATE SET amount = (SELECT sum(100 / rate) FROM rates WHERE zone = codes.amount)
INSERT INTO codes (code, amount) VALUES ('z', 5), ('d', 0) ON CONFLICT (code) DO UPDATE SET amount = (SELECT sum(100 / rate) FROM rates WHERE zone = codes.amount - 12) RETURNING code, amount
SELECT code, amount FROM codes
SELECT id, CASE WHEN rate <> 0 THEN (SELECT sum(s.amount / r.rate) FROM slots s) END FROM rates r
SELECT id, CASE WHEN rate = 0 THEN (SELECT sum(s.amount / r.rate) FROM slots s) END FROM rates r
SELECT id, CASE WHEN rate = 0 THEN false WHEN EXISTS (SELECT FROM slots s WHERE s.amount / r.rate > 1) THEN true END FROM rates r
SELECT id, CASE WHEN rate <> 0 THEN 100 / rate IN (SELECT amount FROM slots) END FROM rates r
SELECT id, CASE WHEN rate <> 0 THEN 100 / rate > ALL (SELECT amount FROM slots) END FROM rates r
SELECT id, CASE WHEN id > 9 THEN (SELECT sum(100 / rate) FROM rates) ELSE 0 END FROM rates
SELECT id, CASE (SELECT sum(100 / rate) FROM rates) WHEN 1 THEN 1 WHEN 2 THEN 2 END FROM rates
SELECT id, CASE WHEN id > 0 THEN CASE WHEN zone <> 2 THEN (SELECT sum(100 / i.rate) FROM rates i WHERE i.zone = r.zone) END END FROM rates r
SELECT id, coalesce(nullif(id, 4), (SELECT 100 / i.rate FROM rates i WHERE i.id = r.id)) FROM rates r
SELECT id, coalesce(nullif(id, 3), (SELECT 100 / i.rate FROM rates i WHERE i.id = r.id)) FROM rates r
SELECT sum((SELECT max(s.amount / r.rate) FROM slots s)) FILTER (WHERE rate <> 0) FROM rates r
SELECT zone, CASE WHEN min(rate) > 0 THEN (SELECT sum(100 / i.rate) FROM rates i WHERE i.zone = r.zone) END FROM rates r GROUP BY zone
SELECT id, (SELECT max(CASE WHEN r.rate <> 0 THEN (SELECT min(i.id / r.rate + s.id) FROM rates i) END) FROM slots s) FROM rates r
SELECT id FROM rates r WHERE CASE WHEN rate <> 0 THEN (SELECT count(*) FROM slots s WHERE s.amount / r.rate > 0) > 1 END
CREATE /* Tidemark only */ MATERIALIZED VIEW shares AS SELECT id, CASE WHEN rate <> 0 THEN (SELECT sum(s.amount / r.rate) FROM slots s WHERE s.id <= 12) END AS share FROM rates r
TABLE shares
UPDATE rates r SET zone = CASE WHEN rate <> 0 THEN (SELECT max(s.amount / r.rate) FROM slots s) END RETURNING *
SELECT id, sum((SELECT max(s.amount / r.rate) FROM slots s)) FILTER (WHERE rate <> 0) OVER () FROM rates r
SELECT id, sum((SELECT max(s.amount / r.rate) FROM slots s)) FILTER (WHERE rate <> 0) OVER (ORDER BY id) FROM rates r
SELECT id, sum((SELECT max(s.amount / r.rate) FROM slots s)) FILTER (WHERE id > 1) OVER () FROM rates r
SELECT id, CASE WHEN rate <> 0 THEN (SELECT max(s.amount / r.rate) FROM slots s) END, row_number() OVER (ORDER BY id) FROM rates r
SELECT n, CASE WHEN n <> 0 THEN (SELECT max(rate / n) FROM rates) END FROM unnest(ARRAY[5, 0, 2, 0, 1]) n LIMIT 4
SELECT r.id, s.id FROM rates r LEFT JOIN slots s ON CASE WHEN r.rate <> 0 THEN s.id = (SELECT max(i.id / r.rate) FROM slots i) END
SELECT count(DISTINCT CASE WHEN rate <> 0 THEN (SELECT random() + 1 / r.rate FROM slots LIMIT 1) END) FROM rates r
UPDATE rates SET rate = 0 WHERE id = 1
UPDATE rates SET rate = 4 WHERE id = 3
TABLE shares
SELECT id, CASE WHEN rate <> 0 THEN (SELECT count(*) FROM (SELECT DISTINCT amount / rate FROM slots WHERE amount > r.id) shares) END FROM rates r
SELECT id, CASE WHEN rate <> 0 THEN (SELECT max(share) FROM (SELECT amount / rate AS share FROM slots WHERE amount > r.id UNION SELECT 1) shares) END FROM rates r
SELECT id, CASE WHEN rate <> 0 THEN (SELECT count(*) FROM (SELECT amount / rate FROM slots EXCEPT SELECT 0) shares) END FROM rates r
SELECT id, CASE WHEN rate <> 0 THEN (SELECT count(*) FROM slots a FULL JOIN slots b ON a.id = b.id AND a.amount / rate > 1) END FROM rates r
SELECT id, CASE WHEN rate <> 0 THEN (SELECT count(*) FROM slots a FULL JOIN (SELECT amount / rate AS share FROM slots) b ON a.id = b.share) END FROM rates r
SELECT id, CASE WHEN rate <> 0 THEN (SELECT max(position) FROM (SELECT rank() OVER (ORDER BY amount / rate) AS position FROM slots) ranks) END FROM rates r
SELECT id, CASE WHEN rate <> 0 THEN (SELECT count(*) FROM (SELECT DISTINCT amount / (rate - 5) FROM slots) shares) END FROM rates r
SELECT id, CASE WHEN zone > 0 THEN (SELECT count(*) FROM (SELECT amount / coalesce(zone, 0) AS share FROM slots) a FULL JOIN slots b ON b.id = a.share) END FROM rates r
