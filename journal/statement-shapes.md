# Statement shapes on 30 million rows

`docs/views.md` has the current table.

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

The table in `docs/views.md` is from commit 289192f. The machine was shared, and the cluster ran at a lower priority. The load average
was 76, 287 and 203 at the end of the three runs on 30 million rows, 170 to 195 in its sweeps, and 163 on 30,000 rows. The first run was
the fastest in every scan, by up to 9 times, so the table says little about an idle machine and cannot be compared with the run above.

## What is left

- A read by key of an aggregate over a join took 11 to 15 s just after a sweep, against 549 ms in the run above: it waited for the
  maintainer. The likely cause is the smaller heap, 2.6 GB. The join then tracks fewer keys than a depot's 60,000 shipments, tries to load
  all holds, and exceeds the reader's budget of 160,000 rows. This is not confirmed; a node of the run with a larger heap failed to start.
- Counting a whole key join view is now the join itself, 7.7 s at best, where the stored rows took 3.1 s in the run above.
- A `max` view is read with one request per group, and a write reads the groups one after another.
- A write that reads a filter over one table ignores its stored rows, and scans the table unless the filter is indexed.
