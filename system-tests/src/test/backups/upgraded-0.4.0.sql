-- Release 0.2.0 ran this part.
CREATE TABLE crates (id int PRIMARY KEY, height int, width int);
INSERT INTO crates VALUES (1, 5, 9), (2, 8, 3);
CREATE VIEW crates_by_height AS SELECT id FROM crates ORDER BY height;
ALTER TABLE crates RENAME height TO previous_height;
ALTER TABLE crates RENAME width TO height;
ALTER TABLE crates RENAME previous_height TO width;
CREATE TABLE gates (id int, name varchar(2) DEFAULT 'g1  ');
CREATE TABLE refunds (amount int);
-- Release 0.4.0 then opened the data directory, ran this part, and wrote upgraded-0.4.0.backup.
SET tidemark.request_id = 'refund';
INSERT INTO refunds VALUES (10);
SET tidemark.request_id = 'refund/2';
INSERT INTO refunds VALUES (20);
