# K252: force-rejoin of replicas that were catching up went unnoticed

**Found by** the independent tester of operations, a model.

**Symptom.** The only complete log replica died while the two others copied from it. After their override, workers that were ahead never served again, and identity values were stored twice.

**Cause.** Other nodes recognize an override by a jump of the term. The gate stored a term only with its first restriction, and these replicas had one already.

**Fix.** Before an override lowers a restriction, the gate raises the term of the running replica.

**Test.** `RejoinGateTest.overrideOfAdmittedReplicasRaisesTheTerm`.
