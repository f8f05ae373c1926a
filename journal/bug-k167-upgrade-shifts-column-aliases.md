# K167: upgrade shifts column aliases (open)

**Found by** the independent tester of the operator's tools, a model.

**Symptom.** The upgrade shifts the positional column aliases in a view of 0.2.0 if a column of that table was dropped. Create the view again.

**Cause.** Not traced. `FormerNames` proposes no reading in which a dropped column is visible. It was seen before the fix of K99, and not tried again.

**Open.** No fix was attempted, and there is no test yet.
