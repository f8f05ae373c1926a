CREATE TABLE wrong (a int, b int GENERATED ALWAYS AS (random(1, a)) STORED)
CREATE TABLE wrong (a timestamptz, b date GENERATED ALWAYS AS (a::date) STORED)
CREATE TABLE wrong (a int, b timestamptz GENERATED ALWAYS AS (now()) STORED)
CREATE TABLE wrong (a int GENERATED ALWAYS AS (b) STORED, b int GENERATED ALWAYS AS (1) STORED)
CREATE TABLE wrong (a int, b int DEFAULT 1 GENERATED ALWAYS AS (a) STORED)
CREATE TABLE wrong (a text, b int GENERATED ALWAYS AS (a) STORED)
CREATE TABLE crates (volume numeric(6, 1) NOT NULL GENERATED ALWAYS AS (width * height / 4.0) STORED CHECK (volume < 500), id serial PRIMARY KEY, width int, height int DEFAULT 3, label text, code text UNIQUE GENERATED ALWAYS AS (lower(label)) STORED)
CREATE /* Tidemark only */ MATERIALIZED VIEW volumes AS SELECT sum(volume) FROM crates
INSERT INTO crates (width, label) VALUES (1, 'A'), (2, 'B') RETURNING *
INSERT INTO crates VALUES (DEFAULT, 10, 5, 5, 'C') RETURNING *
INSERT INTO crates (id, width, volume) VALUES (11, 1, 1)
INSERT INTO crates (id, width, volume) OVERRIDING SYSTEM VALUE VALUES (11, 1, 1)
INSERT INTO crates (id) VALUES (11)
INSERT INTO crates (id, width) VALUES (11, 1000)
INSERT INTO crates (id, width, label) VALUES (11, 1, 'a')
INSERT INTO crates (id, width) SELECT id + 20, width + 1 FROM crates
UPDATE crates SET width = width + 1 WHERE id = 1 RETURNING old.volume, new.volume
UPDATE crates SET height = (SELECT max(width) FROM crates), code = DEFAULT
UPDATE crates SET volume = 1
UPDATE crates SET width = NULL WHERE id = 1
UPDATE crates SET label = 'b' WHERE id = 1
INSERT INTO crates (id, width) VALUES (1, 7), (40, 8) ON CONFLICT (id) DO UPDATE SET width = excluded.volume RETURNING *
INSERT INTO crates (id, width, label) VALUES (50, 1, 'a'), (51, 1, 'Z'), (52, 2, 'A') ON CONFLICT (code) DO UPDATE SET label = 'moved' RETURNING *
INSERT INTO crates (id, width, label) VALUES (60, 1, 'b'), (61, 1, 'Y') ON CONFLICT DO NOTHING RETURNING *
MERGE INTO crates USING (VALUES (1, 9), (2, 0), (70, 4)) s (k, w) ON id = k WHEN MATCHED AND w = 0 THEN DELETE WHEN MATCHED THEN UPDATE SET width = w WHEN NOT MATCHED THEN INSERT (id, width) VALUES (k, w)
SELECT * FROM crates
SELECT * FROM volumes
UPDATE crates SET width = random(1, 50), label = gen_random_uuid()
INSERT INTO crates (id, width, label) SELECT n, random(1, 50), gen_random_uuid() FROM generate_series(100, 120) n
SELECT count(*) FROM crates WHERE volume = round(width * height / 4.0, 1) AND code = label
ALTER TABLE crates ADD twice bigint GENERATED ALWAYS AS (id * 2)
ALTER TABLE crates ADD more int GENERATED ALWAYS AS (twice + 1) STORED
ALTER TABLE crates ALTER width TYPE bigint
ALTER TABLE crates ALTER code SET DEFAULT ''
ALTER TABLE crates DROP label
ALTER TABLE crates DROP code
ALTER TABLE crates DROP label
ALTER TABLE crates RENAME id TO number
UPDATE crates SET number = 5 WHERE number = 1
SELECT number, twice FROM crates
SELECT column_name, is_generated, column_default IS NULL, generation_expression LIKE '%number * 2%' FROM information_schema.columns WHERE table_name = 'crates'
