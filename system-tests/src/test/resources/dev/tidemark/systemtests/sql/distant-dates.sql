SELECT date '5000000-01-01' > timestamp '2024-01-01', timestamptz 'infinity' > date '5000000-01-01', date 'infinity' = timestamp 'infinity'
CREATE TABLE days (id int PRIMARY KEY, d date CHECK (d <> timestamp '2000-01-01'))
CREATE INDEX ON days (d)
INSERT INTO days VALUES (1, '2024-01-01'), (2, '294247-01-01'), (3, '5000000-01-01'), (4, 'infinity'), (5, '-infinity'), (6, NULL)
CREATE TABLE times (id int PRIMARY KEY, t timestamp, z timestamptz)
CREATE INDEX ON times (t)
INSERT INTO times VALUES (1, '2024-01-01', '2024-01-01Z'), (2, '294246-12-31 23:59:59.999999', '294246-12-31 20:00Z'), (3, 'infinity', 'infinity')
SELECT id FROM days WHERE d > timestamp '2024-01-01'
SELECT id FROM days WHERE d BETWEEN now() AND timestamptz 'infinity'
SELECT days.id, times.id FROM days JOIN times ON d = t
SELECT id, d IN (SELECT t FROM times), d > ALL (SELECT t FROM times WHERE id < 3), d = ANY (ARRAY[timestamp '2024-01-01']) FROM days
SELECT id, t < ANY (ARRAY[date '5000000-01-01']) FROM times
CREATE /* Tidemark only */ MATERIALIZED VIEW later_days AS SELECT days.id, count(*) FROM days JOIN times ON d > t GROUP BY 1
SELECT * FROM later_days
SET TimeZone = 'Asia/Tokyo'
SELECT days.id, times.id, d < z, d = z, t >= d, d IS DISTINCT FROM t FROM days, times
SET TimeZone = 'America/Lima'
SELECT days.id, times.id, d < z, d = z FROM days, times
SELECT d::timestamp > timestamp '2024-01-01' FROM days WHERE id = 3
SELECT greatest(d, timestamp '2024-01-01') > timestamp '2024-01-01' FROM days WHERE id = 3
INSERT INTO times (id, t) SELECT 4, d FROM days WHERE id = 3
