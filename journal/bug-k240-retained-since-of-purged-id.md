# K240: the look-up of a purged id implied that it had not committed

Found by the reviewer of the checks, a model, while restoring an assertion of `OutcomeRetentionTest`. No release had this bug.

- **Symptom.** A committed id that was purged read `unknown` with a `retained_since` of 1, or that of an earlier release's purge. The manual tells a client that an
  `unknown` id which it first sent after `retained_since` has not committed, so the client would repeat the write under a new id.
- **Cause.** Since the fix of K30 a purge does not advance the horizon, which the look-up still reported.
- **Fix.** For an id with a marker, `retained_since` follows the look-up's snapshot. The value 1, which only announces markers, is no longer shown for permanent ids.
- **Test.** `OutcomeRetentionTest`.
