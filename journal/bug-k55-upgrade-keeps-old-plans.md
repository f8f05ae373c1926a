# K55: an upgrade kept the plans and the stored rows of old views

**Found by** the independent tester of recovery, a model.

**Symptom.** Views of 0.2.0 returned other rows than their definitions. Hidden tables kept rows that old functions, or
[a truncated group](bug-k09-view-predicate-truncates-group.md), had made wrong. A default stayed rounded after its column was widened.

**Cause.** The catalog stores a view's plan, and nothing planned its text again.

**Fix.** A view has a `plannerVersion`. A gateway that sees an older one, after a start or a restore, commits one catalog change (`ViewUpgrade`) in which each
such view has storage with new ids and, [if a fix may affect it](bug-k96-upgrade-refuses-valid-view.md), a new plan. Until then new connections wait, and the binder refuses the view with 57P03.

The text alone does not say what a view means. Tables and columns may have been renamed or added, and the time zone, `'now'` and settings were
fixed into the plan. `ViewReplanner` hides later columns and relations, tries former names (`FormerNames`) and contexts (`CreationContexts`), and takes the
candidate whose `PlanTerms` are closest to the stored plan's. If none binds, or two readings are as likely, the view fails its reads with 0A000 and the remedy.

**Rounded defaults, left open by 0.4.0.** Defaults and checks have no stored text. For `numeric(5,2) DEFAULT 1.234`, release 0.2.0 stored the constant 1.23, and widening
relabeled it as `numeric`. That catalog equals the one of `numeric DEFAULT 1.23`, so no upgrade can return 1.234 for one and 1.23 for the other, and a refusal would
break every correct numeric default. Refusing only a later widening is no safe answer either: a column records no release, and the
exact `numeric(5,2) DEFAULT 1.23` of any release is stored alike, so it would refuse a statement that 0.3.0 ran correctly. Setting the default again repairs it.

**Rounded defaults, fixed in 0.5.0.** Once a documented upgrade step was allowed, the refusal became the fix. `RoundedDefaults` runs once, in the commit that raises the
[cluster version](cluster-version.md).

- The plan was to refuse every default that ends in a cast. Reading 0.2.0 showed that it only relabeled the old conversion, so an expression such as `now()` still has its operand, and is repaired instead.
- A constant of a type with fractional digits is marked. Writes that use it get 0A000 if the column may have been widened already; otherwise the widening does.
- Only clusters that ran 0.2.0 are affected. A `purgeTimestamp` above 1 shows that only after the release had run for a whole outcome retention, and the serving time is no evidence, because the new
  controller advances it before the step runs. Until they expire, though, the outcomes of its sessions are among the permanent ones, under names that start with a node id: one range read for each node.
- A backup of 0.3.0 or 0.4.0 from such a young cluster has neither sign. At first, only a table with an unnamed NOT NULL constraint was recognized there. An independent tester, a model, widened that:
  any such table, a view without named columns, or a second user with the id 0 now makes all tables doubtful. A backup with none of them equals that of a new cluster, and stayed open
  in the belief that refusing those would break every `numeric DEFAULT 0` that 0.4.0 has backed up.
- That belief was wrong. Since 0.3.0 a default keeps its cast whenever the cast changes the value's representation, so `DEFAULT 0` is no constant and is never marked. **Every backup up to 0.4.0 is now doubtful**, and so is a cluster
  that such a release has restored. The price is one SET DEFAULT for each correct literal such as `numeric DEFAULT 1.5` or `interval DEFAULT '1 hour'`, which the restore lists. `infinity` is exempt.
  Refusing the restore itself until the operator decides would have stopped a recovery for one column.
- A text default can have lost trailing spaces. Its catalog equals that of every correct text default, so it is not refused.

**Cost.** Every materialized view is rebuilt once, and reads are slower until then. `ViewDefinition` has two more stored components, and `ColumnDefinition` one.
A correct `numeric DEFAULT 0` of 0.2.0 must be set again.

**Tests.** `ViewUpgradeTest`, with random renames, and `RoundedDefaultsTest`. `UpgradedDefinitionsTest` restores a backup of 0.2.0, and `ReleaseCompatibilityTest` opens its data directory.
