-- 0.3.0-result-rows.tar.gz is the data directory of release 0.3.0, with history-retention-seconds=2, after psql ran this file.
CREATE TABLE early_routes (id int, origin text, target text);
SET tidemark.request_id = 'early_routes';
INSERT INTO early_routes VALUES (1, 'Oslo', 'Rome') RETURNING *;
ALTER TABLE early_routes DROP COLUMN origin, ADD COLUMN driver text;
SELECT pg_sleep(10);
CREATE TABLE changed_routes (id int, origin text, target text);
SET tidemark.request_id = 'changed_routes';
INSERT INTO changed_routes VALUES (1, 'Oslo', 'Rome') RETURNING *;
SET tidemark.request_id = 'target';
INSERT INTO changed_routes VALUES (1, 'Oslo', 'Rome') RETURNING target;
ALTER TABLE changed_routes DROP COLUMN origin, ADD COLUMN driver text;
CREATE TABLE routes (id int, origin text, target text);
SET tidemark.request_id = 'routes';
INSERT INTO routes VALUES (1, 'Oslo', 'Rome') RETURNING *;
