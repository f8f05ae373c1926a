# K558: the confirmations of a few dozen slots stalled all writes

**Found by** the independent tester of the change feed, a model.

**Symptom.** With 24 consumers of 600 tables, an UPDATE of one row took 0.56 s on average, and up to 7.7 s.

**Cause.** Each confirmation logged the holds of all slots, and each partition replica limited them in slots x slots x tables look-ups on its apply thread.

**Fix.** From cluster version 6 on, a confirmation logs only the holds of its slot. At any version, `HistoryHolds.limitTo` skips a slot whose holds have only advanced.

**Cost.** One more control record.

**Test.** `SlotHoldsTest`.
