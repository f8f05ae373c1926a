CREATE SEQUENCE stamps
CREATE TABLE crates (id smallserial PRIMARY KEY, code int UNIQUE, stamp bigint, doubled bigint GENERATED ALWAYS AS (stamp * 2) STORED)
INSERT INTO crates (id, code) VALUES (100, 100), (DEFAULT, 1), (101, 101), (DEFAULT, 2), (102, 102) RETURNING id, code
SELECT currval('crates_id_seq')
INSERT INTO crates (code, stamp) SELECT n, CASE WHEN n % 3 = 0 THEN nextval('stamps') END FROM generate_series(3, 10) n RETURNING id, stamp, doubled
SELECT currval('stamps')
INSERT INTO crates (code, stamp) SELECT code + 200, coalesce(stamp, nextval('stamps')) FROM crates WHERE code BETWEEN 3 AND 6 ORDER BY code DESC RETURNING code, stamp
SELECT currval('stamps')
INSERT INTO crates (code) VALUES (11) ON CONFLICT (code) DO UPDATE SET stamp = nextval('stamps') RETURNING stamp
INSERT INTO crates (code) VALUES (12), (11), (13) ON CONFLICT (code) DO UPDATE SET stamp = nextval('stamps') RETURNING code, stamp
INSERT INTO crates (code) VALUES (14), (12), (13) ON CONFLICT (code) DO UPDATE SET stamp = nextval('stamps') WHERE crates.code = 13 RETURNING code, stamp
SELECT currval('stamps')
UPDATE crates SET stamp = CASE WHEN code = 14 THEN nextval('stamps') WHEN 14 / (code - 14) > 100 THEN nextval('stamps') ELSE stamp END
UPDATE crates SET stamp = CASE WHEN (SELECT max(code) FROM crates c WHERE c.code < crates.code) = 1 THEN nextval('stamps') ELSE stamp END
SELECT currval('stamps'), (SELECT stamp FROM crates WHERE code = 14), (SELECT stamp FROM crates WHERE code = 2)
INSERT INTO crates (code, stamp) VALUES (15, CASE WHEN nextval('stamps') < 0 THEN nextval('stamps') ELSE 0 END) RETURNING stamp
SELECT currval('stamps')
MERGE INTO crates USING generate_series(1, 16) feed (code) ON crates.code = feed.code WHEN MATCHED AND feed.code = 4 THEN UPDATE SET stamp = nextval('stamps') WHEN MATCHED THEN UPDATE SET stamp = stamp WHEN NOT MATCHED THEN INSERT (code) VALUES (feed.code)
SELECT currval('crates_id_seq'), currval('stamps'), (SELECT id FROM crates WHERE code = 16), (SELECT stamp FROM crates WHERE code = 4)
CREATE TABLE ord (line_id serial, remark int)
CREATE TABLE ord_line (id serial)
CREATE TABLE next_ord (line_id serial)
SELECT nextval('ord_line_id_seq'), nextval('ord_line_id_seq'), nextval('ord_line_id_seq1')
ALTER TABLE ord ALTER remark TYPE text
SELECT pg_get_serial_sequence('ord', 'line_id'), pg_get_serial_sequence('ord_line', 'id')
ALTER TABLE ord RENAME TO old_ord
ALTER TABLE next_ord RENAME TO ord
ALTER TABLE ord_line RENAME id TO line_number
SELECT nextval('ord_line_id_seq'), nextval('ord_line_id_seq1'), nextval('next_ord_line_id_seq')
DROP TABLE old_ord
INSERT INTO ord_line DEFAULT VALUES RETURNING line_number, pg_get_serial_sequence('ord_line', 'line_number')
ALTER TABLE ord_line ALTER line_number DROP DEFAULT
INSERT INTO ord_line DEFAULT VALUES
ALTER TABLE ord_line ALTER line_number SET DEFAULT nextval('ord_line_id_seq1') * 10
INSERT INTO ord_line DEFAULT VALUES RETURNING line_number
ALTER TABLE ord ALTER line_id SET DEFAULT nextval('next_ord_line_id_seq')
INSERT INTO ord DEFAULT VALUES RETURNING line_id
DROP TABLE ord_line
SELECT nextval('ord_line_id_seq1')
ALTER SEQUENCE crates_id_seq AS bigint
ALTER TABLE crates ADD remark text
SELECT setval('crates_id_seq', 3000000000)
DROP TABLE ord
SELECT nextval('crates_id_seq')
CREATE TABLE international_refrigerated_shipment_customs_declarations (reference_number text UNIQUE, a_column_whose_name_is_longer_than_that_of_its_own_table_by_far int UNIQUE NOT NULL, id int PRIMARY KEY)
CREATE TABLE seals (code int CONSTRAINT seals_code_key CHECK (code > 0), a_column_whose_name_is_longer_than_that_of_its_own_table_by_far int UNIQUE)
ALTER TABLE seals ADD UNIQUE (code)
SELECT conname FROM pg_constraint WHERE contype <> 'n' AND conname ~ '^(inter|seals)'
CREATE TABLE converted (id serial)
ALTER TABLE converted ALTER id DROP DEFAULT
ALTER TABLE converted ALTER id ADD GENERATED ALWAYS AS IDENTITY
SELECT pg_get_serial_sequence('converted', 'id') LIKE 'public.converted_id_seq%'
