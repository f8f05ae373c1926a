-- One statement a line. Each must have the same outcome as in PostgreSQL, failures included.
CREATE TABLE users (id int PRIMARY KEY, tenant int, email varchar(40), name text, deleted boolean NOT NULL DEFAULT false, profile jsonb, at timestamptz)
INSERT INTO users SELECT g, g % 3, 'U' || g || '@x', 'n' || g % 10, g % 5 = 0, jsonb_build_object('ref', 'r' || g % 50, 'rank', g % 7), timestamptz '2027-01-01 00:00+00' + g * interval '1 hour' FROM generate_series(1, 300) g
CREATE UNIQUE INDEX ON users (upper(name))
CREATE UNIQUE INDEX ON users (tenant) WHERE deleted
CREATE UNIQUE INDEX users_email ON users (lower(email))
CREATE INDEX ON users ((profile ->> 'ref'))
CREATE INDEX ON users (tenant, upper(name) DESC, lower(name)) WHERE NOT deleted
CREATE INDEX ON users (((profile ->> 'rank')::int), (id % 4))
CREATE INDEX ON users (((at AT TIME ZONE 'UTC')::date))
CREATE INDEX ON users ((at::date))
CREATE INDEX ON users ((random()))
CREATE INDEX ON users ((now()))
CREATE INDEX ON users ((current_user || name))
CREATE UNIQUE INDEX ON users (id) WHERE at > now()
CREATE INDEX ON users ((count(*)))
CREATE INDEX ON users (((SELECT 1)))
CREATE INDEX ON users (lower(missing))
CREATE INDEX ON users ((1 / (id - 7)))
CREATE INDEX ON users ((name::int))
SELECT indexname FROM pg_indexes WHERE tablename = 'users'
SELECT indexrelid::regclass::text, indkey::text, indnatts, indisunique, indexprs IS NULL, indpred IS NULL FROM pg_index WHERE indrelid = 'users'::regclass
SELECT pg_get_indexdef('users_tenant_upper_lower_idx'::regclass, 2, true), pg_get_indexdef('users_tenant_upper_lower_idx'::regclass, 1, true)
SELECT attname FROM pg_attribute WHERE attrelid = 'users_tenant_upper_lower_idx'::regclass
SELECT conname FROM pg_constraint WHERE conrelid = 'users'::regclass AND contype <> 'n'
SELECT id FROM users WHERE lower(email) = 'u7@x'
SELECT id FROM users WHERE lower(email) = lower('U8@X') AND tenant = 2
SELECT id FROM users WHERE lower(email) IN ('u7@x', 'u8@x', NULL, 'U9@x')
SELECT id FROM users WHERE lower(email) LIKE 'u29%'
SELECT id FROM users WHERE lower(email) = 'u7@x' OR profile ->> 'ref' = 'r7' OR id = 57
SELECT id FROM users WHERE profile ->> 'ref' = 'r3' ORDER BY id DESC LIMIT 2
SELECT id FROM users WHERE profile ->> 'rank' = 'r3'
SELECT id FROM users WHERE profile ->> 'ref' IS NULL
SELECT count(*), min(id), max(at) FROM users WHERE profile ->> 'ref' BETWEEN 'r10' AND 'r19'
SELECT DISTINCT ON (tenant) tenant, id FROM users WHERE (profile ->> 'rank')::int = 3 AND id % 4 > 1 ORDER BY tenant, id
SELECT id FROM users WHERE (profile ->> 'rank')::int = 3 AND id % 5 = 1
SELECT id FROM users WHERE tenant = 1 AND upper(name) = 'N5'
SELECT id FROM users WHERE tenant = 1 AND upper(name) = 'N4' AND NOT deleted
SELECT count(*) FROM users WHERE tenant = 1 AND NOT deleted
SELECT id FROM users WHERE (at AT TIME ZONE 'UTC')::date = '2027-01-03'
SELECT v.email, u.id FROM (VALUES ('u1@x'), ('U2@x'), (NULL), ('u1@x')) v (email) LEFT JOIN users u ON lower(u.email) = v.email
SELECT a.id, b.id FROM users a JOIN users b ON b.profile ->> 'ref' = a.profile ->> 'ref' WHERE a.id IN (1, 2)
SELECT a.id, b.id FROM users a JOIN users b ON upper(b.name) = upper(a.name) AND b.tenant IN (0, 1) AND NOT b.deleted WHERE a.id IN (1, 5)
SELECT id, (SELECT count(*) FROM users b WHERE b.profile ->> 'ref' = 'r' || a.id) FROM users a WHERE id < 4
CREATE /* Tidemark only */ MATERIALIZED VIEW pairs AS SELECT a.id, count(*) AS size FROM users a JOIN users b ON b.profile ->> 'ref' = a.profile ->> 'ref' GROUP BY a.id
INSERT INTO users (id, email) VALUES (1000, 'u7@X')
INSERT INTO users (id, email) VALUES (1000, 'a'), (1001, 'A')
INSERT INTO users (id, email) VALUES (1000, NULL), (1001, NULL)
INSERT INTO users (id, profile) VALUES (1002, '{"rank": "high"}')
UPDATE users SET profile = '{"rank": "high"}' WHERE id = 1
UPDATE users SET email = 'U2@X' WHERE id = 1
UPDATE users SET email = 'u1@X', profile = '{"ref": "r2"}' WHERE id = 1
SELECT * FROM pairs WHERE id < 60
DROP /* Tidemark only */ MATERIALIZED VIEW pairs
INSERT INTO users (id, email) VALUES (1002, 'U3@X') ON CONFLICT DO NOTHING
INSERT INTO users (id, email) VALUES (1002, 'U3@X') ON CONFLICT (lower(email)) DO NOTHING
INSERT INTO users (id, email) VALUES (1002, 'U3@X') ON CONFLICT (id) DO NOTHING
INSERT INTO users (id, email) VALUES (1002, 'U3@X') ON CONFLICT (email) DO NOTHING
INSERT INTO users (id, email) VALUES (1002, 'U3@X') ON CONFLICT (upper(email)) DO NOTHING
INSERT INTO users (id, email) VALUES (1002, 'U3@X') ON CONFLICT (lower(email) DESC) DO NOTHING
INSERT INTO users (id, email) VALUES (1002, 'U3@X') ON CONFLICT ON CONSTRAINT users_email DO NOTHING
INSERT INTO users AS u (id, email, name) VALUES (1002, 'U3@X', 'new') ON CONFLICT ((lower(u.email::text))) WHERE id > 0 DO UPDATE SET name = u.name || excluded.name, email = excluded.email RETURNING id, email, name
INSERT INTO users (id, email) VALUES (1002, 'b'), (1003, 'B'), (1004, 'u4@X'), (1005, NULL), (1006, NULL) ON CONFLICT (lower(email)) DO NOTHING RETURNING id
INSERT INTO users (id, email) VALUES (1007, 'c'), (1007, 'd'), (1008, 'D'), (1009, 'C'), (1, 'e'), (1010, 'E') ON CONFLICT DO NOTHING RETURNING id, email
INSERT INTO users (id, email) SELECT 2000 + id, CASE WHEN id < 4 THEN upper(email) ELSE 'f' || id END FROM users WHERE id < 7 ORDER BY id ON CONFLICT DO NOTHING RETURNING id
INSERT INTO users (id, email) VALUES (1011, 'g'), (1012, 'G') ON CONFLICT (lower(email)) DO UPDATE SET name = 'twice'
INSERT INTO users (id, email) VALUES (1011, 'g'), (1012, 'U5@X') ON CONFLICT (lower(email)) DO UPDATE SET email = excluded.email RETURNING id, email, old.email
INSERT INTO users (id, email) VALUES (1013, 'G'), (1014, 'g'), (1015, 'h') ON CONFLICT (lower(email)) DO UPDATE SET email = 'moved' RETURNING id, email, old.email
INSERT INTO users (id, email, tenant) VALUES (1016, 'u6@x', 0), (1017, 'U6@x', 9), (1018, 'i', 0) ON CONFLICT (lower(email)) DO UPDATE SET tenant = excluded.tenant WHERE excluded.tenant > 5 RETURNING id, tenant
MERGE INTO users u USING (VALUES ('U9@X', 1020), ('j', 1021)) s (email, id) ON lower(u.email) = lower(s.email) WHEN MATCHED THEN UPDATE SET name = 'merged' WHEN NOT MATCHED THEN INSERT (id, email) VALUES (s.id, s.email)
DELETE FROM users WHERE lower(email) = 'u10@x'
INSERT INTO users (id, email) VALUES (1022, 'u10@X')
CREATE TABLE mails (email varchar(40) REFERENCES users (email))
ALTER TABLE users RENAME email TO address
ALTER INDEX users_email RENAME TO users_address
ALTER TABLE users ALTER address TYPE text
INSERT INTO users (id, address) VALUES (1023, 'u11@X') ON CONFLICT (lower(address)) DO UPDATE SET name = 'renamed' RETURNING id
ALTER TABLE users ALTER address TYPE varchar(3) USING left(address, 3)
ALTER TABLE users ALTER address TYPE varchar(60) USING 'x' || address
ALTER TABLE users ALTER id TYPE bigint
INSERT INTO users (id, address) VALUES (1023, 'XU11@X')
INSERT INTO users (id, address) VALUES (1023, 'u11@X')
SELECT id FROM users WHERE lower(address) = 'xu12@x' OR (profile ->> 'rank')::int = 2 AND id % 4 = 0
SELECT id, tenant, address, name FROM users
ALTER TABLE users DROP address, DROP deleted
SELECT indexname FROM pg_indexes WHERE tablename = 'users'
CREATE TABLE trucks (id int PRIMARY KEY)
INSERT INTO trucks SELECT generate_series(1, 9)
CREATE TABLE trips (id int PRIMARY KEY, truck int REFERENCES trucks ON DELETE SET NULL ON UPDATE CASCADE, status text, code text, weight numeric)
CREATE UNIQUE INDEX one_active ON trips (truck) WHERE status = 'active'
CREATE UNIQUE INDEX numeric_code ON trips ((code::int)) WHERE status LIKE 'n%'
CREATE UNIQUE INDEX one_spare ON trips ((true)) WHERE status = 'spare'
CREATE UNIQUE INDEX one_without_truck ON trips (coalesce(truck, 0), weight) WHERE weight IS NOT NULL
INSERT INTO trips VALUES (1, 1, 'active', 'x'), (2, 1, 'done', 'x'), (3, 1, 'done', 'y'), (4, 2, NULL, 'y'), (5, 2, 'new', '05'), (6, 3, 'spare', NULL)
INSERT INTO trips VALUES (7, 1, 'active')
INSERT INTO trips VALUES (7, 1, 'new', '5')
INSERT INTO trips VALUES (7, 1, 'new', 'x')
INSERT INTO trips VALUES (7, 1, 'spare')
UPDATE trips SET status = 'active' WHERE id = 2
SELECT count(*) FROM trucks LEFT JOIN trips ON trips.truck = trucks.id
SELECT DISTINCT truck FROM trips
INSERT INTO trips VALUES (7, 1, 'active') ON CONFLICT (truck) DO NOTHING
INSERT INTO trips VALUES (7, 1, 'active') ON CONFLICT (truck) WHERE status = 'done' DO NOTHING
INSERT INTO trips VALUES (7, 1, 'active') ON CONFLICT (truck) WHERE status = 'active' DO NOTHING
INSERT INTO trips VALUES (7, 1, 'done') ON CONFLICT (truck) WHERE status = 'active' AND id > 0 DO NOTHING
INSERT INTO trips VALUES (8, 1, 'active', 'z') ON CONFLICT (truck) WHERE 'active' = status DO UPDATE SET code = excluded.code RETURNING id, code
INSERT INTO trips VALUES (8, 1, 'active'), (9, 1, 'active'), (10, 1, 'done'), (11, 1, 'done') ON CONFLICT (truck) WHERE status = 'active' DO UPDATE SET status = 'done' RETURNING id, status
INSERT INTO trips VALUES (12, 4, 'active'), (13, 4, 'active'), (14, 4, 'done'), (15, 4, 'done'), (16, 4, 'spare'), (17, 4, 'new', '005') ON CONFLICT DO NOTHING RETURNING id
INSERT INTO trips VALUES (18, 5, 'new', '5') ON CONFLICT ((code::int)) WHERE status LIKE 'n%' DO UPDATE SET truck = excluded.truck RETURNING id
INSERT INTO trips VALUES (18, 5, 'done', 'text'), (19, 5, 'new', '6') ON CONFLICT ((code::int)) WHERE status LIKE 'n%' DO UPDATE SET truck = excluded.truck RETURNING id
INSERT INTO trips VALUES (20, 5, 'spare') ON CONFLICT ((true)) WHERE status = 'spare' DO UPDATE SET truck = excluded.truck RETURNING id
INSERT INTO trips (id, truck, weight) VALUES (21, 6, 1.0), (22, 7, 1.00)
INSERT INTO trips (id, truck, weight) VALUES (23, 6, 1.000)
UPDATE trips SET weight = 1.0000 WHERE id = 21
INSERT INTO trips (id, truck, weight) VALUES (23, 6, 1) ON CONFLICT (weight, coalesce(truck, 0)) WHERE weight IS NOT NULL DO UPDATE SET code = 'same' RETURNING id
DELETE FROM trucks WHERE id = 6
DELETE FROM trucks WHERE id = 7
UPDATE trucks SET id = 40 WHERE id = 4
INSERT INTO trips VALUES (24, 40, 'active')
CREATE TABLE legs (truck int REFERENCES trips (truck))
SELECT * FROM trips
TRUNCATE trips
INSERT INTO trips VALUES (1, 40, 'active'), (2, 1, 'spare')
DROP INDEX one_active
INSERT INTO trips VALUES (3, 40, 'active')
SET tidemark.pipeline_mode = atomic
BEGIN
ALTER TABLE trips ADD label text DEFAULT 'A'
UPDATE trips SET label = label || id WHERE id > 1
CREATE UNIQUE INDEX labels ON trips (lower(label)) WHERE id > 0
SELECT id FROM trips WHERE lower(label) = 'a' AND id > 0
INSERT INTO trips (id, label) VALUES (4, 'a2'), (5, 'b') ON CONFLICT (lower(label)) WHERE id > 0 DO UPDATE SET code = 'found' RETURNING id
SAVEPOINT duplicate
INSERT INTO trips (id, label) VALUES (6, 'B') RETURNING id
ROLLBACK TO duplicate
COMMIT
INSERT INTO trips (id, label) VALUES (6, 'a')
INSERT INTO trips (id, label) VALUES (6, 'B')
SELECT * FROM trips WHERE lower(label) >= 'a2' AND id > 0
BEGIN
CREATE TABLE tags (name text)
CREATE UNIQUE INDEX ON tags (lower(name))
INSERT INTO tags VALUES ('a'), ('A'), ('b') ON CONFLICT (lower(name)) DO NOTHING
INSERT INTO tags VALUES ('B') ON CONFLICT (lower(name)) DO UPDATE SET name = excluded.name
COMMIT
INSERT INTO tags VALUES ('A')
ALTER TABLE tags ADD id serial PRIMARY KEY
INSERT INTO tags VALUES ('b')
SELECT name FROM tags WHERE lower(name) = 'b'
