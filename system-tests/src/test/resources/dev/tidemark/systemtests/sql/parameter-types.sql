CREATE TABLE visits (id int PRIMARY KEY, day date, at timestamp, small real, large float8, number int, label text)
INSERT INTO visits (id, day) VALUES (1, '2025-03-04')
PREPARE in_with AS WITH input AS (SELECT $1::timestamp AS at) UPDATE visits SET at = (SELECT at FROM input) WHERE day = $1::date RETURNING at
EXECUTE in_with('2025-03-04 07:15')
PREPARE in_later_with AS WITH a AS (SELECT $1::timestamp AS at), b AS (SELECT $1::date AS day) SELECT * FROM b, a
EXECUTE in_later_with('2025-03-04 07:16')
PREPARE in_case AS UPDATE visits SET at = CASE WHEN id > 0 THEN $1::timestamp ELSE $1::date END RETURNING at
EXECUTE in_case('2025-03-04 07:17')
PREPARE in_later_condition AS SELECT CASE WHEN id > 0 THEN $1::timestamp WHEN day = $1::date THEN at END FROM visits
EXECUTE in_later_condition('2025-03-04 07:18')
PREPARE in_upsert AS INSERT INTO visits (id) VALUES (1) ON CONFLICT (id) DO UPDATE SET at = $1::timestamp WHERE visits.day = $1::date RETURNING at
EXECUTE in_upsert('2025-03-04 07:19')
PREPARE in_ordered_upsert AS INSERT INTO visits (id) VALUES (1), (2) ON CONFLICT (id) DO UPDATE SET at = $1::timestamp WHERE visits.day = $1::date RETURNING id, at
EXECUTE in_ordered_upsert('2025-03-04 07:20')
PREPARE in_subquery AS SELECT $1::date IN (SELECT $1::timestamp)
EXECUTE in_subquery('2025-03-04 07:21')
PREPARE in_returning AS UPDATE visits SET day = $1 WHERE id = 1 RETURNING day, $1::timestamp
EXECUTE in_returning('2025-03-04 07:22')
PREPARE in_window AS SELECT sum((at < $1)::int) OVER (PARTITION BY day <= $1) FROM visits
EXECUTE in_window('2025-03-04 23:00')
PREPARE cast_first AS INSERT INTO visits (id, at, day) VALUES (3, $1::timestamp, $1) RETURNING at, day
EXECUTE cast_first('2025-03-04 07:23')
PREPARE same_type AS INSERT INTO visits (id, number) VALUES ($1, $1) RETURNING id, number
EXECUTE same_type('4')
PREPARE two_assignments AS UPDATE visits SET day = $1, at = $1
PREPARE row_assignment AS UPDATE visits SET (day, at) = ($1, $1)
PREPARE later_cast AS UPDATE visits SET at = $1, day = $1::date
PREPARE two_values AS INSERT INTO visits (id, day, at) VALUES (5, $1, $1)
PREPARE later_value_cast AS INSERT INTO visits (id, at, day) VALUES (5, $1, $1::date)
PREPARE two_outputs AS INSERT INTO visits (id, day, at) SELECT 5, $1, $1
PREPARE two_precisions AS UPDATE visits SET small = $1, large = $1
PREPARE number_and_text AS UPDATE visits SET number = $1, label = $1
PREPARE common_type AS SELECT CASE id WHEN 1 THEN $1 WHEN 2 THEN at ELSE $1::date END FROM visits
PREPARE in_coalesce AS SELECT coalesce($1, at, $1::date) FROM visits
SELECT * FROM visits
