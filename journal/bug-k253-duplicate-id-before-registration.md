# K253: a gateway with a duplicate id committed, with hidden sessions

**Found by** the independent tester of operations, a model.

**Symptom.** Two gateways with one id started before the cluster had its workers. One was refused later, but still accepted logins.

**Cause.** A node counted as accepted after any answered heartbeat, and the controller compares ids only with the committed topology.

**Fix.** A gateway accepts sessions only once a topology lists it.

**Test.** `MembershipTest.onlyOneOfTwoNodesThatJoinWithTheSameIdAcceptsSessions`.
