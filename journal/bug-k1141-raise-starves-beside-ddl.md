# K1141: `raise-version` never ended beside recurring DDL

**Found by** the independent tester of the operator's tools, a model. With 100 views to plan and one DDL statement every 0.1 s, it still ran after 60 s.

**Cause.** Each attempt planned all affected views, and committed only over the catalog that it had started from.

**Fix.** `VersionRaise` applies itself to a later catalog, as a DDL step does, and so gets the same reservation of the catalog. `PlannedViews` keeps each view whose definition and input views are unchanged.
New storage takes its ids 4,096 beyond the catalog's next one, so that concurrent DDL does not use them. If it does, the next attempt skips twice as many.

**Not chosen.** A reservation alone lasts at most 5 s, which is less than many views take. Reserving the ids needs their number, which is known only after planning.

**Cost.** Unused ids. The tester's script now ends after 4 s.

**Test.** `Release6UpgradeTest.raiseFollowsDdlWithoutPlanningUnchangedViewsAgain`.
