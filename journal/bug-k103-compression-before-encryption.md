# K103: the lengths of encrypted messages revealed similar values

**Found by** a review of the promises, by a model.

**Symptom.** Between hosts, a message that repeated recent bytes was much shorter on the wire. A user who could write rows and observe that network could test guesses
about other users' writes. The lengths were shown on the transport; recovering a value from a cluster was not tried.

**Cause.** Commit requests, log entries and feeds of all users shared one zstd stream inside TLS.

**Fix.** Compression is removed. A stream per message would not help, because one entry holds the writes of many users, and padding only raises the number of guesses.
Nodes on separate machines always use TLS, so no use remained without it.

**Cost.** Not measured again. [Earlier runs](separate-machines.md#compression-again) without compression were as fast on a fast network. On a congested link of about 20 MB/s,
an UPDATE's median rose from 52-56 ms to 74-127 ms.

**Test.** `NettyTransportTest.batchesCallsFromAnotherHostWithoutCompression`, which asserted the opposite before.
