# Views of 0.4.0 over system tables returned other columns

**Found by** the independent tester of backups and upgrades, a model. After the upgrade to 0.5.0, `indisready` was false for a ready index, and other views got XX000. The same had happened one release earlier.

**Cause.** A stored plan reads a system table by position. Release 0.5.0 inserted columns and kept the planner version, so no view was planned again.

**Fix.** The planner version is 2 from cluster version 6 on, and every raise of it plans all views over system tables again. `SystemLayoutTest` fails if a layout changes under the same planner version.

A raise now replaces only the views that `PlannerFixes` recognizes, and their readers. Planning all of them again would rebuild every materialized view of a running cluster, and would let the inference for
views of 0.4.0 refuse some that are right. A view that a gateway of 0.6.0 creates before the raise gets version 1, because it uses the earlier window functions.

**Cost.** In a cluster of 0.5.0, such views stay wrong until the version is raised.

**Test.** `SystemLayoutTest` and `Release6UpgradeTest`.
