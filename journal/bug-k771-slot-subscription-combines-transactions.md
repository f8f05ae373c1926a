# K771: SUBSCRIBE to a join through a slot combined transactions

Suspected by the independent tester of the application, a model, from reading the code. A test confirmed it.

- **Symptom.** An outbox event that a later transaction deleted never arrived, and the progress row let the consumer confirm past it.
- **Cause.** A subscription that is not linear sends the rest of a window at once after 2 s of work. A slot's backlog makes that likely.
- **Fix.** It never does so through a slot, which holds the history however far it lags.
- **Cost.** Such a subscription catches up more slowly.
- **Test.** `SlotSubscriptionTest.slowJoinCombinesNoTransactions`.
