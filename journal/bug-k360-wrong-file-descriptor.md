# K360: a file operation can use a wrong descriptor

**Found by** an independent tester of fixes, a model. The fixer of file descriptors, a model, found the cause; [the audit](suspected-file-descriptors.md) lists the attempts.

**Symptom.** On a busy node without any fault, 2 of 62 statements that spilled failed: XX001 "checksum mismatch in the temporary file of a statement", and
53000 with "Bad file descriptor". Any other file of the node is exposed in the same way, so a write or an fsync of the log could reach another file. No loss was observed.

**Cause.** A race in HotSpot with ZGC, observed on Temurin 25.0.3 for x86-64. The JDK's native I/O reads `FileDescriptor.fd` with JNI's `GetIntField`. Its fast variant
resolves a local handle without a barrier, and checks only that no safepoint occurs during its own few instructions. If a thread is preempted after it has entered native code,
and ZGC then relocates the object and reuses its page, the accessor returns whatever is at the old address. That is most often 0. Descriptor 0 of a local node is `/dev/null`,
open for reading: a read returns the end of the file, which `SpillFile` reports as a checksum mismatch, and a write gets EBADF. `strace` also shows `close` with wrong descriptors.

**Fix.** Nodes and the load generator run with `-XX:-UseFastJNIAccessors`. The other commands use collectors that move objects only in safepoints.
`SpillFile` now logs each I/O error and corrupt block with its stack.

**Cost.** Each field read from JNI enters the VM. A loop of one-byte reads completed 2% fewer in a single comparison. The benchmarks were not repeated.

**Test.** `FileDescriptorRelocationTest` reads a file with the node's JVM options, while an agent sleeps for 5 ms before each `GetIntField`. It fails without the option.
With the same agent in a node, the tester's script produced both original errors within 10 transactions, and none with the option.
