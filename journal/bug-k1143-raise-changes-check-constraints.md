# K1143: `raise-version` turned `clock_timestamp()` in a CHECK into the transaction's start

**Found by** the independent tester of the operator's tools, a model. After the raise, `CHECK (scanned_at <= clock_timestamp())` refused the current time inside BEGIN.

**Cause.** Below version 6, all current-time functions are stored as `now()`, whose meaning the raise changes. A constraint keeps no text.

**Fix.** `AmbiguousTimes` makes each such constraint of a table or domain the disjunction of both meanings.

**Not chosen.** Keeping only the statement's start would refuse `DEFAULT now() CHECK (starts_at >= now())` inside BEGIN.

**Cost.** Such a constraint prints twice, and is more lenient by the age of the transaction.

**Test.** `Release6UpgradeTest.checkOfRelease5AcceptsBothMeaningsOfTheCurrentTime`.
