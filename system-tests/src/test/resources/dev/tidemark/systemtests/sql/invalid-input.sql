SELECT a FROM jsonb_to_recordset('[{"a": 1, "b": "two"}]') AS r (a int, b int)
SELECT count(*) FROM json_to_record('{"a": "long"}') AS r (a varchar(2))
SELECT a FROM jsonb_to_recordset('[{"a": 1}, {"a": 2, "b": 3, "c": [4]}]') AS r (a int, b int, c jsonb)
SELECT date_trunc('week', timestamptz '-infinity', 'No/Zone')
SELECT date_trunc('week', timestamptz 'infinity', 'Asia/Tokyo')::text, timezone('No/Zone', timestamptz 'infinity')::text
SELECT date 'March-3, 2020'
SELECT date 'March-3 2020'
SELECT date 'March-3-2020', date 'March 3, 2020'
SELECT greatest(json '[]', json '{}')
SELECT least(jsonb '[1]', jsonb '{}')
SELECT n = 4294967294::oid, n::int2 > 5::oid, 4294967294::oid IN (n, 1), n = ANY (ARRAY[4294967294::oid]) FROM generate_series(-2, 0) n
SELECT code = 'ñ', code = 'x', code FROM json_to_recordset('[{"code": "xy"}, {"code": ""}]') AS r (code "char")
CREATE TABLE racks (id int PRIMARY KEY)
CREATE TABLE bins (rack_id int CONSTRAINT in_rack REFERENCES racks DEFERRABLE)
BEGIN
SET CONSTRAINTS in_rack DEFERRED
ALTER TABLE bins RENAME CONSTRAINT in_rack TO on_rack
ALTER TABLE bins RENAME CONSTRAINT on_rack TO at_rack
INSERT INTO bins VALUES (4)
COMMIT
BEGIN
SET CONSTRAINTS at_rack DEFERRED
ALTER TABLE bins RENAME CONSTRAINT at_rack TO on_rack
INSERT INTO bins VALUES (4)
INSERT INTO racks VALUES (4)
SET CONSTRAINTS on_rack IMMEDIATE
INSERT INTO bins VALUES (5)
ROLLBACK
