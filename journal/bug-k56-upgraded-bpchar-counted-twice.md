# K56: count(DISTINCT) counted a bpchar of two releases twice

**Found by** the independent tester of operations, a model.

**Symptom.** After an upgrade from 0.2.0, `count(DISTINCT code)` was 100 for 50 values that both releases had stored.

**Cause.** The old rows hold a `String` and the new ones a `PaddedText`. `ResidentValues` assumed that a `String` has no equal value of another form.

**Fix.** It compares a new `String` with its neighbors too, which costs two look-ups for each distinct text.

**Test.** `ResidentValuesTest`.
