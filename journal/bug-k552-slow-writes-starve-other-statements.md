# K552: writes that do not finish pile up and starve other statements

**Open.** No fix has been tried.

**Found by** the run at full scale, by a model.

**Symptom.** Four minutes after an ingest had ended, 710 of its upserts still ran. A `count(*)` of another table took 298 s. While a worker was rebuilt, the expiry of events fell 150 s behind.

**Suspected cause,** from reading the code. A write outside BEGIN runs to its end after a disconnect, and keeps its admission and its share of the processors. Forty staged writes that only sleep delayed no scan, so the scans probably waited for the work of the catch-ups. The delay of the expiry was not traced.

**Expected failure.** `KnownScaleIssuesTest.writeRunsBesideEndlessWritesWhoseClientsHaveDisconnected` shows that abandoned writes pile up until no other is admitted. The slow scans and the delay during a rebuild need full load, and have no test.
