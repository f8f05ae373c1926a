# Statement shapes on 30 million rows

[The latest complete table](#all-shapes) is from before release 0.2.0.

## A first run, on release 0.1.0

It used the two scripts of that page on three nodes of an idle 32-vCPU machine, once per size, with a cold JIT.

**The statements started right after `CREATE MATERIALIZED VIEW`, which returns before the view is built.** At 30 million rows the first statements therefore shared the machine with four view builds, and those that read a view probably computed it from its inputs. The run does not separate that from their steady cost.

| Statement, ms | 30,000 shipments | 30 million |
|---|---|---|
| UPDATE by primary key | 47 | 163 |
| UPDATE by index | 18 | 94 |
| UPDATE with NOT EXISTS | 52 | 147 |
| UPDATE FROM | 66 | 172 |
| UPDATE with a correlated count | 48 | 172 |
| UPDATE with IN | 24 | 129 |
| UPDATE with NOT IN | 22 | 102 |
| UPDATE that reads an aggregate view | 120 | 4,248 |
| UPDATE that reads a join view | 36 | 3,748 |
| UPDATE that claims a job | 65 | 81 |
| DELETE USING | 17 | 33 |
| INSERT SELECT | 18 | 34 |
| INSERT ON CONFLICT | 23 | 35 |
| INSERT of max + 1 | 29 | 57 |
| SELECT of a three-way join by index | 27 | 34 |
| SELECT with ORDER BY an index and LIMIT | 15 | 17 |
| SELECT with LIMIT over a join | 29 | 32 |
| SELECT with ORDER BY an index and LIMIT over a join | 24 | 25 |
| SELECT with an uncorrelated EXISTS | 9 | 8 |
| SELECT of an aggregate view by key | 11 | 10 |
| SELECT of a whole aggregate view | 34 | 40 |
| SELECT of a max view by key | 18 | 34 |
| SELECT of a whole max view | 114 | 624 |
| SELECT of a join view by key | 11 | 24 |
| SELECT of an aggregate join view by key | 15 | 353 |
| SELECT of a whole aggregate join view | 11 | 20,328 |
| Scan: count(*) | 20 | 425 |
| Scan: GROUP BY with sum | 41 | 1,199 |
| Scan: GROUP BY with max | 33 | 1,060 |
| Scan: count(DISTINCT) | 38 | 9,803 |
| Scan: ORDER BY an expression and LIMIT | 20 | 6,053 |
| Scan: join to a small table and GROUP BY | 31 | 835 |
| Scan: join of two large tables and GROUP BY | 78 | 28,295 |
| Scan: count(*) of a join view | 17 | 3,078 |
| Scan: all rows | 68 | 22,714 |
| Scan: all rows in order | 87 | 27,819 |
| Sweep: DELETE of a quarter of the holds with EXISTS | 49 | 6,176 |
| SELECT of a join view by key, just after the sweep | 14 | 14 |
| SELECT of an aggregate join view by key, just after the sweep | 33 | 549 |
| SELECT of a whole aggregate join view, just after the sweep | 30 | 6,015 |

No statement that selects base rows by key, index or LIMIT grew with the table by more than a factor of 6, against 1,000 times the rows.

## Warm, with built views

With built views, and before any change to them, the UPDATE that reads an aggregate view took 41, 14 and 7 ms: its 4.2 s were the
build. The one that reads an aggregate over a join still took 1,589, 1,145 and 910 ms. Shapes that read a view through a join, or read
all of it in a write, were missing from the script and proved worse still. `materialized-views.md` has the fixes and their figures.

An earlier complete table was from commit 289192f. The machine was shared, and the cluster ran at a lower priority. The load average
was 76, 287 and 203 at the end of the three runs on 30 million rows, 170 to 195 in its sweeps, and 163 on 30,000 rows. The first run was
the fastest in every scan, by up to 9 times, so the table says little about an idle machine and cannot be compared with the run above.

## All shapes

Milliseconds through psql at commit c424ce3, with built views: the median and the range of three runs. Three nodes with default heaps
ran on an idle 32-vCPU virtual machine, and were restarted before each run. On 30 million rows, two unmeasured passes over the
statements before the scans warmed the JIT, and each run's sweep deleted another quarter of the 15 million holds, so later runs
read fewer. On 30,000 rows, each run is a new cluster's second pass over the whole file, after a reload.

```sh
psql "$URL" -v rows=30000000 -f system-tests/src/test/resources/shapes/load.sql
psql "$URL" -f system-tests/src/test/resources/shapes/statements.sql
```

| Statement | 30,000 shipments | 30 million |
|---|---|---|
| UPDATE by primary key | 8 (8 to 9) | 5 (5 to 6) |
| UPDATE by index | 8 (8 to 11) | 7 (6 to 9) |
| UPDATE with NOT EXISTS | 9 (8 to 9) | 6 (4 to 8) |
| UPDATE FROM | 8 (8 to 12) | 7 (6 to 8) |
| UPDATE with a correlated count | 10 (10 to 11) | 10 (8 to 13) |
| UPDATE with IN | 11 (10 to 11) | 9 (9 to 12) |
| UPDATE with NOT IN | 10 (9 to 11) | 10 (7 to 10) |
| UPDATE that reads an aggregate view | 13 (8 to 15) | 8 (7 to 8) |
| UPDATE that reads a max view | 16 (15 to 16) | 10 (9 to 10) |
| UPDATE that reads a join view | 10 (8 to 12) | 6 (5 to 7) |
| UPDATE that reads an aggregate join view | 15 (15 to 16) | 13 (7 to 14) |
| UPDATE that reads a whole aggregate view | 37 (32 to 37) | 38 (31 to 40) |
| UPDATE that reads a whole max view | 89 (75 to 89) | 472 (339 to 571) |
| UPDATE that reads a whole aggregate join view | 28 (24 to 29) | 16 (15 to 18) |
| UPDATE that claims a job | 16 (13 to 18) | 17 (16 to 18) |
| DELETE USING | 8 (8 to 11) | 7 (5 to 9) |
| INSERT SELECT | 8 (7 to 12) | 6 (4 to 8) |
| INSERT ON CONFLICT | 8 (8 to 9) | 6 (4 to 6) |
| INSERT of max + 1 | 21 (12 to 25) | 12 (9 to 17) |
| SELECT of a three-way join by index | 7 (6 to 12) | 4 (3 to 5) |
| SELECT with ORDER BY an index and LIMIT | 7 (6 to 7) | 9 (8 to 9) |
| SELECT with LIMIT over a join | 9 (8 to 11) | 9 (7 to 15) |
| SELECT with ORDER BY an index and LIMIT over a join | 10 (10 to 20) | 9 (7 to 15) |
| SELECT with an uncorrelated EXISTS | 4 (4 to 5) | 2 (2 to 4) |
| SELECT of an aggregate view by key | 4 (3 to 5) | 3 (3 to 3) |
| SELECT of a whole aggregate view | 13 (11 to 14) | 15 (14 to 16) |
| SELECT of a max view by key | 9 (8 to 9) | 3 (3 to 3) |
| SELECT of a whole max view | 54 (46 to 61) | 171 (164 to 198) |
| SELECT of a join view by key | 5 (5 to 5) | 2 (2 to 3) |
| SELECT of an aggregate join view by key | 6 (4 to 7) | 2 (2 to 3) |
| SELECT of a join to an aggregate join view | 10 (8 to 10) | 4 (3 to 5) |
| SELECT of a whole aggregate join view | 4 (4 to 8) | 4 (4 to 5) |
| Scan: count(*) | 8 (8 to 14) | 929 (838 to 985) |
| Scan: GROUP BY with sum | 22 (20 to 25) | 2,347 (2,216 to 2,532) |
| Scan: GROUP BY with max | 10 (9 to 26) | 2,280 (2,236 to 2,384) |
| Scan: count(DISTINCT) | 21 (16 to 23) | 5,436 (5,130 to 5,756) |
| Scan: ORDER BY an expression and LIMIT | 17 (16 to 24) | 1,525 (1,493 to 2,437) |
| Scan: join to a small table and GROUP BY | 18 (17 to 22) | 1,405 (1,155 to 1,448) |
| Scan: join of two large tables and GROUP BY | 62 (62 to 62) | 5,093 (3,729 to 6,701) |
| Scan: count(*) of a join view | 59 (42 to 61) | 4,814 (3,559 to 6,034) |
| Scan: all rows | 24 (22 to 29) | 5,865 (5,820 to 6,285) |
| Scan: all rows in order | 42 (39 to 56) | 12,462 (12,254 to 13,165) |
| Sweep: DELETE of a quarter of the holds with EXISTS | 46 (38 to 47) | 7,405 (7,386 to 7,659) |
| SELECT of a join view by key, just after the sweep | 10 (7 to 10) | 6 (6 to 8) |
| SELECT of an aggregate join view by key, just after the sweep | 19 (18 to 22) | 453 (365 to 556) |
| SELECT of a whole aggregate join view, just after the sweep | 29 (18 to 32) | 5,317 (5,036 to 5,680) |

The first read of an aggregate over a join after a sweep waits for maintenance, unless it can compute its groups from 160,000 input rows.

## Against release 0.1.0, on an idle machine

Release 0.1.0 (7f9642b) and commit c424ce3 ran alternately, three times each, on 30 million rows, by the method above.
The release had one warm-up pass, with a statement timeout of 3 s, where c424ce3 had two. Measured statements had a timeout of 25 s.
These are the shapes whose medians differ by more than 1.5 times, in ms with ranges. Each run times a statement once and rounds to whole
ms, so differences of a few ms are weak evidence.

| Statement | 0.1.0 | c424ce3 |
|---|---|---|
| UPDATE by primary key | 10 (6 to 10) | 5 (5 to 6) |
| UPDATE with NOT IN | 5 (4 to 6) | 10 (7 to 10) |
| UPDATE that reads an aggregate view | 5 (4 to 6) | 8 (7 to 8) |
| UPDATE that reads an aggregate join view | 377 (318 to 463) | 13 (7 to 14) |
| UPDATE that reads a whole max view | 2,764 (2,556 to 2,916) | 472 (339 to 571) |
| UPDATE that reads a whole aggregate join view | 18,487 (13,285 to 25,009) | 16 (15 to 18) |
| SELECT with ORDER BY an index and LIMIT | 4 (3 to 7) | 9 (8 to 9) |
| SELECT of an aggregate view by key | 5 (2 to 8) | 3 (3 to 3) |
| SELECT of a join to an aggregate join view | 252 (210 to 266) | 4 (3 to 5) |
| Scan: count(*) | 615 (519 to 940) | 929 (838 to 985) |
| Scan: GROUP BY with max | 1,129 (1,038 to 1,198) | 2,280 (2,236 to 2,384) |
| Scan: ORDER BY an expression and LIMIT | 5,411 (5,241 to 5,463) | 1,525 (1,493 to 2,437) |
| Scan: join of two large tables and GROUP BY | 15,838 (10,541 to 20,281) | 5,093 (3,729 to 6,701) |
| Scan: count(*) of a join view | 2,179 (1,710 to 2,841) | 4,814 (3,559 to 6,034) |
| Scan: all rows | 17,423 (16,055 to 19,149) | 5,865 (5,820 to 6,285) |
| Scan: all rows in order | 27,702 (27,282 to 30,600), timed out | 12,462 (12,254 to 13,165) |
| SELECT of a join view by key, just after the sweep | 17 (12 to 17) | 6 (6 to 8) |
| SELECT of an aggregate join view by key, just after the sweep | 753 (701 to 1,226) | 453 (365 to 556) |

The sweep itself is 16% slower: 7,405 ms (7,386 to 7,659) against 6,399 (6,327 to 7,388), and slower in each of the three pairs of runs.

On the overloaded machine, with 12 GB for the three nodes, the read by key of an aggregate over a join took 11 to 15 s just after a sweep.
That did not recur with default heaps.

## What is left

- The 11 to 15 s above are unexplained: the heap and the load both changed. The likely cause is the smaller heap, 2.6 GB. The join then
  tracks fewer keys than a depot's 60,000 shipments, tries to load all holds, and exceeds the reader's budget of 160,000 rows.
- Reading a whole aggregate over a join just after a sweep takes 5,317 ms (5,036 to 5,680), against 4,780 (4,543 to 5,086) in 0.1.0.
- The sweep, the scan with `count(*)` (1.5 times, with overlapping ranges) and the scan with `GROUP BY` and `max` (2.0 times) are slower
  than in 0.1.0. None of them has been profiled for this difference.
- Counting a whole key join view is now the join itself, and takes 2.2 times as long as counting the stored rows did.
- A `max` view is read with one request per group, and a write reads the groups one after another.
- A write that reads a filter over one table ignores its stored rows, and scans the table unless the filter is indexed.
