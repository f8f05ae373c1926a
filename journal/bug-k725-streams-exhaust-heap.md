# K725, K726: streams used memory outside the pool

Found by the independent tester of the clients, a model.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| Twelve streams of one 15 MB INSERT stopped their gateway | The buffer counted encodings, but its rows kept their decoded values. It never waited for the pool | Only copies are decoded. The buffer reserves as it grows, and is released after each transaction | `BufferedTransactionTest` |
| One row with 60 columns of `char(10000000)` stopped each gateway that streamed it (K726) | The encoder counted nothing | A large message first acquires four times its estimated size | `StrictConsumerTest.rowWhoseTextExceedsTheMemoryEndsOnlyItsStream` |

**Cost.** A stream can now wait for memory, or end with 53000. A row whose text does not fit the pool ends every stream with 53200, as it does a SELECT; its slot must be advanced past it, or the heap enlarged.
