# Generated names differed from PostgreSQL's

**Found by** the independent tester of PostgreSQL's behaviour, a model. A migration could not drop a constraint by the name that PostgreSQL gives it, and `ADD UNIQUE` got 42710 beside a CHECK of that name.

**Cause.** A long name lost its end, and the name of a key avoided only those of relations.

**Fix.** The longer of the table's and the columns' part is shortened, and a key avoids the table's other constraints too. Stored names are unchanged, so this costs nothing.

**Test.** The last statements of `unused-sequence-values.sql` in `ScriptedStatementTest`.
