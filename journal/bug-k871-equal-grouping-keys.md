# K871: equal grouping keys were resolved differently than in PostgreSQL

**Found by** the developer who fixed [K812](bug-k812-negated-predicate-matches-grouping-key.md), a model, in a comparison with PostgreSQL. The developer who fixed it, a model, found the other forms
by comparing all pairs of 52 expressions, as an output and as a key, and 1,500 random queries over equal outputs.

**Cause.** Of several equal keys, the first in GROUP BY stood for every other copy. Some predicates also had other parts than in PostgreSQL.

| Form | PostgreSQL's rule, which now applies |
|---|---|
| A nested copy, a window key or ORDER BY | The equal key that is first in the select list |
| `GROUPING` | The one that is first in GROUP BY |
| HAVING | As a nested copy. A conjunct without a subquery is as `GROUPING`, if every set has those keys |
| Two equal subqueries as outputs | They are separate keys. They were merged |
| `a IS DISTINCT FROM NULL` | It is `a IS NOT NULL` |
| `= ALL ('{1,2}')`, `ARRAY[1, 2]`, `IN (1, 2)` | The same array |
| `a IN (SELECT ...)`, `(a, b) < (2, 1)`, `(SELECT a = 1)` | They contain no key `a IS NULL`, `a < 2` or `a = 1`. They were NULL in rows that have an `a` |
| `NOT a = 1`, `a + 1.5` | They match the keys `a <> 1` and `a::numeric` |

**Not copied.** One of the random queries still differs: PostgreSQL computes a window over rows that are sorted by the other key, so it splits its partitions. With DISTINCT over two equal outputs, PostgreSQL's plan may compare only one of them. Tidemark compares both, and DISTINCT ON sorts by the outputs that it names.

**Cost.** None for queries without grouping sets. The raise of the cluster version already plans the views with grouping sets again.

**Test.** The last statements of `repeated-keys.sql`.
