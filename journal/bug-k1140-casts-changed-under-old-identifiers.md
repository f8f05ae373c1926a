# K1140: casts changed their results under their old identifiers

**Found by** the independent tester of the operator's tools, a model. The fix of [K546](bug-k546-accepted-invalid-input.md) had caused it, and no release had it.

**Symptom.** After an upgrade, a materialized view that casts `'Mar-03 2020'` to a date, or `'é'` to `"char"`, retracted another value than 0.5.0 had added. It stayed wrong or unreadable.

**Cause.** The casts in plans shared their parsers with the input of clients, and those had become stricter.

**Fix.** `ValueFormats.castText` keeps the results and errors of 0.5.0 for every existing identifier.

| Change | Now |
|---|---|
| A date with mixed separators | Literals, parameters and COPY refuse it. A cast of a text accepts it |
| The unknown zone of `date_trunc` of infinity | The binder adds a check, from existing operators, if the value reads no column |
| `"char"` | A byte above 127 is stored as its octal escape, so every function and every release prints it alike. From cluster version 6 on, casts use the new function `$char`, and the raise plans the views with the old cast again |

[K1182](bug-k1182-cast-to-char-differs-after-raise.md) has undone the change of `"char"`.

**Not chosen.** New identifiers for the first two would have made every stored index on `due::date` or `date_trunc` differ from new queries and conflict targets.

**Cost.** Such a `"char"` sorts as its escape, so before the lowercase letters.

**Test.** `Release6UpgradeTest.plansOfRelease5KeepTheirResults`. `invalid-input.sql` no longer compares such a value with `'z'`.
