# K555: validating a foreign key does not finish under full load

**Open.** No fix has been tried.

**Found by** the run at full scale, by a model.

**Symptom.** VALIDATE CONSTRAINT of 10 million rows was cancelled after 150 s, beside 400,000 events/s and 6,000 corrections/s. Rewrites and unique indexes were not tried, and probably behave alike.

**Suspected cause,** from reading the code. DDL catches up on one thread. Validation also catches up on updates that change no key of the parent.

**Expected failure.** `KnownScaleIssuesTest.validationOfAForeignKeyIgnoresUpdatesOfOtherColumns` counts those updates. It shows that cost, and not the stall, which needs full scale.
