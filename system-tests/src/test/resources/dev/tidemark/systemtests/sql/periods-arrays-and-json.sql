-- One statement a line. Each must have the same outcome as in PostgreSQL, failures included.
CREATE TABLE points (n int, at timestamptz, length interval)
INSERT INTO points VALUES (1, '2024-03-30 12:00Z', '1 day'), (2, '2024-03-31 11:00Z', '-1 day'), (3, '2024-03-31 12:00Z', '0'), (4, 'infinity', '23 hours'), (NULL, NULL, NULL)
SET timezone = 'Europe/Berlin'
SELECT a.n, b.n, c.n, d.n, (a.at, b.at) OVERLAPS (c.at, d.at), (a.at::date, b.at::date) OVERLAPS (c.at::date, d.at::date) FROM points a, points b, points c, points d
SELECT a.n, b.n, c.n, d.n, (a.at, b.length) OVERLAPS (c.at, d.at), (a.at, b.at) OVERLAPS (c.at, d.length), (a.at::timestamp, b.length) OVERLAPS (c.at::timestamp, d.length) FROM points a, points b, points c, points d
SELECT a.n, b.n, c.n, d.n, (a.at::time, b.length) OVERLAPS (c.at::time, d.at::time) FROM points a, points b, points c, points d
SELECT n FROM points WHERE NOT (at, length) OVERLAPS ('2024-03-31', '2024-03-31 13:30') AND n > 0
SELECT (at, at, at) OVERLAPS (at, at) FROM points
SELECT (1, 2) OVERLAPS (3, 4)
SELECT n, width_bucket(n * 0.1, 0.3, 2.4, 7), width_bucket(n * 0.1, 2.4, -0.3, 9), width_bucket(n * 0.1::float8, 0.3, 2.4, 7), width_bucket(n * 0.1::float8, 2.4, -0.3, 9), width_bucket(n, 0, 20, 3) FROM generate_series(-5, 30) n
SELECT width_bucket(1e308::float8, -1.7e308, 1.7e308, 10), width_bucket('infinity'::float8, 0, 1, 3), width_bucket(-1e-100::float8, -1, 0, 10), width_bucket(1, 0, 2, NULL)
SELECT width_bucket(1, 0, 2, 0)
SELECT width_bucket(1.0, 2, 2.00, 1)
SELECT width_bucket('NaN'::float8, 0, 2, 1)
SELECT width_bucket(1, 0, 'infinity'::float8, 1)
SELECT width_bucket(3, 0, 2, 2147483647)
SELECT n, hashtext(left(repeat('größe 42 🚚', 5), n)), hashtext(left(md5(n::text), n)), hashtext('ab '::char(5)) FROM generate_series(0, 40) n
CREATE TABLE lists (id int PRIMARY KEY, tags text[])
INSERT INTO lists VALUES (1, '{a,b,NULL,a}'), (2, '{}'), (3, NULL)
CREATE /* Tidemark only */ MATERIALIZED VIEW tails AS SELECT id, tags[2:] FROM lists
SELECT id, l, u, tags[l:u], tags[l:], tags[:u], tags[:], (tags[l:u])[1] FROM lists, unnest('{NULL,-2147483648,0,1,2,4,5,2147483647}'::int[]) l, unnest('{NULL,-1,1,3,9}'::int[]) u
SELECT tags[1:2], tags['2':2.6], (ARRAY[1, 2, 3])[2:3]::text[] FROM lists
SELECT id[1:2] FROM lists
SELECT ('[1]'::jsonb)[1:2]
SELECT array_replace(tags, 'a', 'z'), array_replace(tags, NULL, 'z'), array_replace(tags, 'b', NULL), array_positions(tags, 'a'), array_positions(tags, NULL), array_reverse(tags), array_to_json(tags) FROM lists
SELECT trim_array(tags, 3) FROM lists WHERE id <> 2
SELECT trim_array(tags, 1) FROM lists
UPDATE lists SET tags = tags[2:] || 'c'::text
SELECT * FROM tails
SELECT jsonb_pretty(d) FROM unnest(ARRAY['1.50', '"a\n"', '[]', '{}', '{"b": [1, [], {"c": null}], "a": {}}']::jsonb[]) d
SELECT * FROM json_array_elements(' [1e2, "a" , { "b" : 1 }, null]') WITH ORDINALITY
SELECT * FROM json_array_elements_text('[1e2, "a\u00e9" , { "b" : 1 }, null]')
SELECT json_object_keys('{"b": 1, "a": 2, "b": 3}')
SELECT * FROM json_each('{"b": [ 1 ], "a": null, "b": "x"}')
SELECT * FROM json_each_text('{"b": [ 1 ], "a": null, "b": "x"}')
SELECT json_each_text.* FROM json_each_text('[]')
SELECT json_extract_path('{"a": [1, { "b":2}]}', 'a', '1'), json_extract_path_text('{"a": ["x"]}', 'a', '0'), json_extract_path('{}', 'a')
SELECT * FROM jsonb_to_recordset('[{"id": 1, "at": "2024-03-31 12:00", "w": 1.255, "doc": {"a": 1}, "t": {"b":2}, "ok": true}, {"doc": null, "t": null}, {"doc": "s", "t": 1.50}]') AS r (id bigint, at timestamptz, w numeric(5, 2), doc jsonb, t text, ok boolean)
SELECT * FROM json_to_recordset('[{"a": 1, "a": 2, "doc": { "b":1 }, "t": [ 1 ]}, {"doc": null}]') AS (a int, doc json, t varchar(9))
SELECT r.*, s.* FROM json_to_record(' {"A": "x", "c": "y"}') r ("A" text, a text, c char(3)), jsonb_to_record('{"a": 1}') s (a int)
SELECT jsonb_to_record.a FROM jsonb_to_record('{"a": 1}') AS (a int)
SELECT * FROM jsonb_to_record(NULL) AS r (a int)
SELECT * FROM jsonb_to_recordset(NULL) AS r (a int)
SELECT * FROM jsonb_to_recordset('{}') AS r (a int)
SELECT * FROM jsonb_to_recordset('[1]') AS r (a int)
SELECT * FROM jsonb_to_recordset('[null]') AS r (a int)
SELECT * FROM jsonb_to_record('[]') AS r (a int)
SELECT * FROM jsonb_to_record('{"a": 1.5}') AS r (a int)
SELECT * FROM jsonb_to_record('{"a": "long"}') AS r (a varchar(3))
SELECT * FROM jsonb_to_record('{}') AS r (a int, a int)
CREATE TABLE orders (id int PRIMARY KEY, items jsonb)
CREATE /* Tidemark only */ MATERIALIZED VIEW totals AS SELECT sku, sum(quantity) FROM orders, jsonb_to_recordset(items) AS i (sku text, quantity int) GROUP BY sku
INSERT INTO orders VALUES (1, '[{"sku": "a", "quantity": 2}, {"sku": "b"}]'), (2, '[]'), (3, NULL)
UPDATE orders SET items = c.items FROM jsonb_to_recordset('[{"id": 2, "items": [{"sku": "a", "quantity": 5}]}]') AS c (id int, items jsonb) WHERE c.id = orders.id
SELECT * FROM totals
SELECT id, sku FROM orders LEFT JOIN LATERAL jsonb_to_recordset(items) AS i (sku text) ON true
SELECT to_jsonb(i) FROM orders, jsonb_to_recordset(items) AS i (sku text)
