# K1142: a subscription resumed across `raise-version` with another meaning

**Found by** the independent tester of the operator's tools, a model. The subscriber was sent the retraction of `0.6`, but held `0.6000000000000001`.

**Cause.** The raise retired no name, because earlier upgrades had stopped the cluster.

**Fix.** The raise records its timestamp for each view whose plan it changes, and once for all SQL that version 6 has revised: grouping sets, floating-point frame sums and `ntile`.
A resumption from before it gets 72000, and a running subscription to such a query ends. `AS OF` still reads before the raise.
The binder's fixes of grouping sets need no cluster version, so below version 6 a query that has any does not resume.

**Remains.** A gateway of 0.5.0 still resumes such a query that one of 0.6.0 has started. The rarer fixes of the binder, of repeated subquery keys, RANGE offsets and comparisons with `oid`, are not recorded for queries.

**Cost.** Some subscriptions need a snapshot although their rows are the same.

**Test.** `subscriptionResumesAcrossTheRaiseOnlyWithTheSameMeaning` and `groupingSetsDoNotResumeWhileGatewaysMayBindThemDifferently` in `Release6UpgradeTest`, and `SubscriptionTextTest`.
