# K310: COPY stored `N` for a NULL before a final backslash

Found by `CopyDifferentialTest`, which a developer, a model, ran with another seed.

- **Symptom.** Text input that ended with `\N\`, without a line terminator, stored the text `N`. PostgreSQL stores NULL.
- **Cause.** `LineParser` dropped the backslash from the value, but not from the raw field that it compares with the NULL marker.
- **Fix.** It drops the backslash from both.
- **Test.** `CopyReaderTest.backslashAtEndOfInputIsNotPartOfNullMarker`.
