-- One statement a line. Each must have the same outcome as in PostgreSQL, failures included.
CREATE TABLE p (id int PRIMARY KEY, c3 char(3), c5 char(5), v varchar(8), t text, b bpchar, a char(2)[])
CREATE INDEX ON p (c3)
CREATE INDEX ON p (b)
CREATE /* Tidemark only */ MATERIALIZED VIEW mixed AS SELECT id, coalesce(c3, c5, '- ') AS code FROM p
CREATE /* Tidemark only */ MATERIALIZED VIEW counted AS SELECT coalesce(c3, c5) AS code, count(*), max(b) FROM p GROUP BY 1
CREATE /* Tidemark only */ MATERIALIZED VIEW both_codes AS SELECT c3 FROM p UNION ALL SELECT c5 FROM p
INSERT INTO p VALUES (1, 'a', 'a', 'a ', 'a  ', 'a    ', '{x,y}'), (2, NULL, 'bb', 'b', 'b ', 'b', '{z}'), (3, 'ccc', NULL, NULL, NULL, 'c ', NULL), (4, NULL, NULL, 'd  ', 'd ', NULL, '{}')
SELECT * FROM p
SELECT coalesce(c3, '-'), coalesce(c3, '- '), coalesce(c3, c5), coalesce(c5, c3), coalesce(c3, v), coalesce(v, c3), coalesce(c3, t), coalesce(t, c3), coalesce(c3, b) FROM p
SELECT CASE WHEN id = 1 THEN c3 ELSE c5 END, CASE WHEN id < 3 THEN c5 ELSE 'x ' END, CASE WHEN id < 3 THEN c5 END, CASE c5 WHEN 'a ' THEN 1 END FROM p
SELECT greatest(c3, 'b '), least(c5, c3, 'az'), greatest(c3, NULL), nullif(c3, 'ccc '), nullif(b, 'a'), nullif(v, c3) FROM p WHERE id > 1
SELECT c3 FROM p UNION ALL SELECT c5 FROM p UNION ALL SELECT 'e '
SELECT c3 FROM p WHERE id > 1 UNION SELECT c5 FROM p WHERE id > 1
SELECT count(*) FROM (SELECT c3 FROM p UNION SELECT c5 FROM p UNION SELECT b FROM p) u
SELECT c5 FROM p EXCEPT SELECT c3 FROM p
SELECT c3::text FROM (SELECT c3 FROM p INTERSECT SELECT c5 FROM p) i
VALUES ('a'::char(3)), ('b'::char(5)), ('c ')
SELECT c3::bpchar, v::bpchar, t::bpchar, id::bpchar, true::bpchar, b::text, b::varchar, b::varchar(2), b::char(2), b::name, b::"char", '1 '::bpchar::int, 'x'::"char"::bpchar FROM p
SELECT length(b), octet_length(b), b || '|', concat(b, '|'), format('%s|', b), upper(b), to_jsonb(b), b LIKE 'a', b LIKE 'a %', b ~ ' $', quote_literal(b) FROM p
SELECT octet_length(coalesce(c3, c5)), concat(coalesce(c3, '-'), '|'), coalesce(c3, '-') || '|', coalesce(c3, '-') LIKE '_  ', json_build_object('k', coalesce(c5, c3)) FROM p
SELECT ARRAY[c3, c5], ARRAY[c3, 'x '], a || c3, c5 || a, a || ARRAY[c3], array_remove(a, 'x '), array_position(a, 'y  '), a::bpchar[], (a || c3)::text[], (a || c3)::char(4)[], (a || c3)::text, (a || c5)[1] FROM p
SELECT unnest(a || c5), array_to_string(a || c5, '|'), a::bpchar[] = a, a @> ARRAY['x    '::bpchar] FROM p
SELECT c3 = c5, c3 = b, b = c3, b = v, b = t, b < c5, b = 'a', c3 = 'a ', c3 IS DISTINCT FROM b, b IN (c3, c5), b = ANY (ARRAY[c3, c5]), c3 IN ('a ', 'b', 'c', 'd', 'e', 'f', 'g', 'h', 'i') FROM p
SELECT id, c3, b FROM p WHERE c3 = 'a     '
SELECT id, c3, b FROM p WHERE b = 'a'
SELECT id, c3, b FROM p WHERE b > 'a ' AND c3 <= 'ccc '
SELECT id FROM p WHERE b LIKE 'c %'
SELECT l.c3, r.b FROM p l JOIN p r ON l.c3 = r.b
SELECT l.b, r.c5 FROM p l JOIN p r ON l.b = r.c5 WHERE l.id = 1
SELECT * FROM (SELECT c3 AS k FROM p) l FULL JOIN (SELECT c5 AS k FROM p) r USING (k)
SELECT (SELECT concat(u.c3, '|') FROM p WHERE id = 1) FROM (SELECT c3 FROM p UNION ALL SELECT c5 FROM p) u
SELECT min(c3), max(b), min(coalesce(c5, c3)), array_agg(coalesce(c3, c5) ORDER BY id), string_agg(b, '|' ORDER BY id), count(DISTINCT b) FROM p
SELECT lag(c3, 1, 'x ') OVER (ORDER BY id), lead(c3, 1, c5) OVER (ORDER BY id), first_value(b) OVER (ORDER BY id) FROM p
SELECT b FROM p ORDER BY b DESC
SELECT * FROM mixed
SELECT * FROM counted
SELECT * FROM both_codes
UPDATE p SET c5 = coalesce(c3, 'e '), c3 = NULL, t = b, v = b, b = c5 RETURNING *
UPDATE p SET c3 = 'long '::bpchar
SELECT * FROM mixed
SELECT * FROM counted WHERE code <> 'e'
SELECT * FROM both_codes
CREATE TABLE copied AS SELECT coalesce(b, '- ') AS code FROM p
SELECT * FROM copied
