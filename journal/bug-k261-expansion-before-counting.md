# Functions and output formats expanded padding before they counted it

**Found by** the independent tester of large statements, a model.

**How it showed.** One `to_jsonb`, `json_agg`, `concat` or binary COPY of some hundred `char(10000000)` values stopped a node with `OutOfMemoryError`.

**Cause.** A `char(n)` is held without its padding, and a number without its zeros. These functions formatted all values before they checked the
total length. The encoders of results measured a row, and a chunk of rows, by its heap size.

**Fix.** `StringFunctions.joinTexts` counts each part before it computes the next. The `jsonb` constructors convert an element when they print it.
`OutputExpansion` adds padding and zeros to the size of a result row.

**Tests.** `LargeValuesTest.functionsCountPaddingAsTheyExpandIt`, `outputCountsPaddingBeforeItExpandsIt` and `resultOfManyPaddedRowsStreams`.
