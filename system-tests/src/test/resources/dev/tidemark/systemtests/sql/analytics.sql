CREATE TABLE trips (id int PRIMARY KEY, truck int, depot text, weight int, price numeric(8, 2), speed float8, started timestamptz, day date, duration interval, late bool)
SELECT stddev(weight), percentile_cont(0.5) WITHIN GROUP (ORDER BY weight), mode() WITHIN GROUP (ORDER BY depot) FROM trips
SELECT depot, count(*), sum(weight) FROM trips GROUP BY ROLLUP (depot)
INSERT INTO trips SELECT n, n % 3, (ARRAY['north', 'south', NULL, 'west'])[1 + n % 4], nullif(n * 7 % 11, 3), n * 13 % 17 * 1.25, n * 5 % 8 / 4.0, timestamptz '2027-01-01 00:00Z' + n * n % 50 * interval '1 hour', date '2027-01-30' + n % 9, n % 5 * interval '20 minutes', nullif(n % 3 = 0, n = 6) FROM generate_series(1, 24) n
SELECT id, sum(weight) OVER (PARTITION BY truck ORDER BY id ROWS BETWEEN 2 PRECEDING AND CURRENT ROW), avg(weight) OVER (ORDER BY id ROWS 3 PRECEDING), avg(price) OVER (ORDER BY day), avg(speed) OVER (ORDER BY id), avg(duration) OVER (ORDER BY id ROWS 1 PRECEDING) FROM trips
SELECT id, sum(duration) OVER w, bool_and(late) OVER w, bool_or(late) OVER w, array_agg(weight) OVER w, string_agg(depot, '/') FILTER (WHERE id > 3) OVER w, sum(speed::float4) OVER w FROM trips WINDOW w AS (ORDER BY id ROWS BETWEEN 1 PRECEDING AND 1 FOLLOWING)
SELECT id, first_value(id) OVER w, last_value(id) OVER w, nth_value(id, 2) OVER w, count(*) OVER w FROM trips WINDOW w AS (PARTITION BY truck ORDER BY id ROWS BETWEEN 2 FOLLOWING AND 3 FOLLOWING)
SELECT id, last_value(id) OVER (PARTITION BY depot ORDER BY id ROWS BETWEEN UNBOUNDED PRECEDING AND UNBOUNDED FOLLOWING), nth_value(id, 3) OVER (ORDER BY id), sum(id) OVER (RANGE BETWEEN CURRENT ROW AND UNBOUNDED FOLLOWING) FROM trips
SELECT id, ntile(5) OVER w, ntile(30) OVER w, ntile(NULL) OVER w, percent_rank() OVER (ORDER BY weight), cume_dist() OVER (PARTITION BY truck ORDER BY weight DESC), percent_rank() OVER (PARTITION BY id) FROM trips WINDOW w AS (ORDER BY id)
SELECT id, count(*) OVER (ORDER BY started RANGE BETWEEN interval '3 hours' PRECEDING AND CURRENT ROW), sum(id) OVER (ORDER BY day DESC RANGE '2 days' PRECEDING), max(id) OVER (ORDER BY price RANGE BETWEEN 1.25 PRECEDING AND 2.5 FOLLOWING), min(id) OVER (ORDER BY speed RANGE 0.5 PRECEDING) FROM trips
SELECT id, rank() OVER b, sum(id) OVER (b ROWS 1 PRECEDING), count(*) OVER a FROM trips WINDOW a AS (PARTITION BY truck), b AS (a ORDER BY id) ORDER BY row_number() OVER b, id
SELECT truck, sum(sum(weight)) OVER (ORDER BY truck ROWS 1 PRECEDING), stddev(count(weight)) OVER () FROM trips GROUP BY truck
SELECT * FROM (SELECT id, row_number() OVER w AS position, first_value(id) OVER (w ROWS BETWEEN 1 FOLLOWING AND 2 FOLLOWING), ntile(2) OVER w FROM trips WINDOW w AS (ORDER BY id)) numbered WHERE position <= 2
SELECT sum(id) OVER missing FROM trips
SELECT sum(id) OVER w FROM trips WINDOW w AS (), w AS ()
SELECT sum(id) OVER (w PARTITION BY truck) FROM trips WINDOW w AS ()
SELECT sum(id) OVER (w ORDER BY id) FROM trips WINDOW w AS (ORDER BY truck)
SELECT sum(id) OVER (w) FROM trips WINDOW w AS (ROWS 1 PRECEDING)
SELECT sum(id) OVER (ROWS 1 FOLLOWING) FROM trips
SELECT sum(id) OVER (ROWS UNBOUNDED FOLLOWING) FROM trips
SELECT sum(id) OVER (ROWS -1 PRECEDING) FROM trips
SELECT sum(id) OVER (ROWS NULL PRECEDING) FROM trips
SELECT sum(id) OVER (ROWS truck PRECEDING) FROM trips
SELECT sum(id) OVER (GROUPS 1 PRECEDING) FROM trips
SELECT sum(id) OVER (ORDER BY truck, id RANGE 1 PRECEDING) FROM trips
SELECT sum(id) OVER (ORDER BY started RANGE interval '-1 hour' PRECEDING) FROM trips
SELECT ntile(0) OVER () FROM trips
SELECT nth_value(id, 0) OVER () FROM trips
SELECT id, sum(id) OVER (ORDER BY id ROWS BETWEEN 9223372036854775807 PRECEDING AND 9223372036854775807 FOLLOWING), sum(id) OVER (ORDER BY id RANGE BETWEEN CURRENT ROW AND 9223372036854775807 FOLLOWING) FROM trips
SELECT depot, stddev(weight), stddev_pop(price), variance(price), var_pop(weight::int8), var_samp(id) FILTER (WHERE late), round(stddev(speed + 1e9)::numeric, 5), round(var_pop(speed::float4)::numeric, 9) FROM trips GROUP BY depot
SELECT id, stddev(weight), stddev_pop(weight), var_pop(speed) FROM trips GROUP BY id
SELECT stddev(value), var_pop(value) FROM (VALUES (1::float8), ('Infinity')) v (value)
SELECT id, stddev(price) OVER (PARTITION BY truck), var_pop(weight) OVER (ORDER BY id ROWS 2 PRECEDING) FROM trips
SELECT truck, percentile_cont(0.5) WITHIN GROUP (ORDER BY weight), percentile_cont(0.9) WITHIN GROUP (ORDER BY duration DESC), percentile_disc(0.25) WITHIN GROUP (ORDER BY depot), mode() WITHIN GROUP (ORDER BY duration DESC), percentile_cont(0.3) WITHIN GROUP (ORDER BY price) FILTER (WHERE id > 5) FROM trips GROUP BY truck
SELECT percentile_cont(ARRAY[0, 0.5, NULL, 1]) WITHIN GROUP (ORDER BY speed), percentile_disc(ARRAY[0, 0.99]) WITHIN GROUP (ORDER BY day), percentile_disc(NULL::float8) WITHIN GROUP (ORDER BY id) FROM trips
SELECT percentile_cont(1.5) WITHIN GROUP (ORDER BY weight) FROM trips
SELECT percentile_cont(0.5) WITHIN GROUP (ORDER BY depot) FROM trips
SELECT mode(id) FROM trips
SELECT depot, truck, count(*), sum(weight), grouping(depot, truck), grouping(truck) FROM trips GROUP BY ROLLUP (depot, truck) ORDER BY 5, 1, 2
SELECT depot, truck, late, max(price) FROM trips GROUP BY late, CUBE (depot, truck) HAVING count(*) > 2 OR grouping(depot) = 1
SELECT upper(depot), truck + 1, array_agg(id ORDER BY id) FROM trips WHERE id < 9 GROUP BY GROUPING SETS ((upper(depot)), (truck), (), (), ROLLUP ((upper(depot), truck)))
SELECT * FROM (SELECT id, truck, count(*) FROM trips GROUP BY GROUPING SETS (id, truck)) totals WHERE id IS NULL
SELECT coalesce(depot, 'all'), rank() OVER (ORDER BY sum(id)), (SELECT count(*) FROM trips t WHERE t.depot = trips.depot) FROM trips GROUP BY ROLLUP (depot)
SELECT 1 AS kind, truck, count(*) FROM (SELECT * FROM trips ORDER BY id LIMIT 5) first_trips GROUP BY CUBE (1, 2)
SELECT id, (SELECT sum(total) FROM (SELECT count(*) AS total FROM trips t WHERE t.truck = trips.id GROUP BY ROLLUP (depot)) totals) FROM trips WHERE id < 5
SELECT grouping(truck), count(*) FROM trips GROUP BY truck, ()
SELECT grouping(depot) FROM trips GROUP BY truck
SELECT depot FROM trips GROUP BY ROLLUP (id)
SELECT id FROM trips WHERE grouping(id) = 0 GROUP BY id
CREATE /* Tidemark only */ MATERIALIZED VIEW totals AS SELECT depot, truck, count(*), stddev(price), percentile_disc(0.5) WITHIN GROUP (ORDER BY weight) FROM trips GROUP BY ROLLUP (depot, truck)
CREATE /* Tidemark only */ MATERIALIZED VIEW averages AS SELECT id, avg(price) OVER (PARTITION BY truck ORDER BY id ROWS 2 PRECEDING) FROM trips
UPDATE trips SET price = price + id, truck = id % 2 WHERE id % 5 = 0
DELETE FROM trips WHERE id % 7 = 0
SELECT * FROM totals
SELECT * FROM totals WHERE depot = 'north'
SELECT * FROM averages
CREATE TABLE keywords (range int, groups int, source int, target int, current int, action int, match int, merge int, valid int, within int)
SELECT sum(range) OVER (ORDER BY range, groups RANGE CURRENT ROW) source, count(*) target, current FROM keywords matched GROUP BY range, groups, current
CREATE TABLE keyed (id int PRIMARY KEY, x int, name text)
INSERT INTO keyed VALUES (1, 5, 'a'), (2, 5, 'b')
SELECT id, x, name, grouping(x), count(*) FROM keyed GROUP BY id, ROLLUP (id, x)
SELECT id, name FROM keyed GROUP BY ROLLUP (id)
SELECT array_agg(n % 7 ORDER BY n DESC), count(DISTINCT ROW(n % 7)), array_agg(DISTINCT n % 7 ORDER BY n % 7 DESC) FROM generate_series(1, 60) n
SELECT array_agg(n % 3 * 1.0) FROM generate_series(1, 40) n GROUP BY ROW(n % 3 * 1.0)
