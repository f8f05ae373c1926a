# A small write carried a concurrent bulk load

Found by the independent tester of commit, a model.

- **Symptom.** A one-row UPDATE in flight during a bulk load exhausted the heap of its gateway.
- **Cause.** The catch-up of the working set had no budget, and the commit request copied all of it.
- **Fix.** A read that outgrows the budget leaves the working set. The statement then reads it again as a large one does.
- **Cost.** That second read.
- **Test.** `TransactionScenarioTest.smallWriteDoesNotCarryTheRowsOfConcurrentLoad`.
