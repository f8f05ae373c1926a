# K142: three expressions had other types or values than in PostgreSQL

**Found by** a review of the code, and reproduced against PostgreSQL 18 by the fixer of expressions, both models.

| Symptom | Cause | Fix |
|---|---|---|
| `-(2147483648)` was a `bigint`, and `-(9223372036854775808) / 3` was rounded as a `numeric` | Only an adjacent sign became part of a literal | The parser folds signs across parentheses, and such a literal does not become a parameter |
| `true::name` was `true` | The cast shared the rule of `text` | It gives `t` |
| `nullif` of a `varchar` was a `varchar` | The comparison as `text` needs no cast, so the operand kept its type | The result is `text` |

**Kept.** `least` and `greatest` compare `json` as text, where PostgreSQL gives 42883. Refusing them would break views and programs that work on 0.3.0.

**Not reproduced.** `to_char` of numbers that overflow their template agreed with PostgreSQL for seven templates, with signs, separators, `FM` and rounding into overflow.

**Test.** `expressions.sql` in `ScriptedStatementTest`.
