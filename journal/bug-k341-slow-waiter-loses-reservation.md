# K341: younger statements keep taking the reservation that a slow one waits for

**Found by** the fixer of contention, a model, who read the code for the cause of [long waits](suspected-progress.md).

**Symptom.** A write that counts a table and takes 250 ms to evaluate waited 10 to 20 s beside faster ones and inserts.

**Cause.** The oldest waiter for a reservation of a range kept its position for only 100 ms after its retry delay. With a longer catch-up it lost it in every attempt,
and got a reservation only by chance. It also lost its position for one table while it waited for another.

**Fix.** The position lasts for the timeout that the waiter asks for, which covers its catch-up, up to 3 s. It is renewed while the waiter waits for another table, and ends
when the waiter commits or is refused. A holder that has timed out queues behind the others, or one that never catches up would take every reservation.
The same write waited 4 to 8 s, which includes the pause that its previous execution caused (three executions each).

**Cost.** A cancelled waiter can keep others from reserving a range of its table for 3.2 s.

**Test.** `ReservationOrderTest`.
