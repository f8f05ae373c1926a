# A restart exhausted a smallserial

**Found by** an independent tester, a model. After 20,000 rows in quick INSERTs and a restart, the next INSERT got 22003. In another run, 7,200 rows were followed by the value 16,383.

**Cause.** A busy leader doubled its reservation up to 65,536 values, whatever the sequence had used, and a leader change skips the unused ones. The gap thus depended on the rate of the burst.

**Fix.** Above 256 values, a reservation is at most an eighth of the values so far, so a leader change skips at most about a fifth of them.
A bound by the column's type was rejected: the allocator knows no catalog, and `START WITH` can put any type close to its maximum.

**Cost.** A new sequence needs about 60 more reservations to reach the largest size. Each is requested in advance.

**Test.** `SequenceAllocatorTest`. Without the fix, 25,000 values were followed by 38,737 or 65,535.
