# A paused gateway does not commit its stage after force-rejoin

**Suspected by** an independent tester, a model, from the code: a worker that rolls back omits open stages, and ignores the commit of a stage that it lacks.

**Refuted.** Only the gateway process that opened a stage can commit it. Each of its requests names the first term that it has seen, and the leader
[refuses it](bug-k254-gateway-paused-during-override.md) if an override lies in between. `SequencerServiceTest` checks that.

In one run with real processes, a gateway staged a COPY of 700,000 rows and was paused. The log lost two of three disks, and a worker rolled back. The COMMIT that waited in the gateway's socket got 57P01 when it resumed, and the table was empty.
