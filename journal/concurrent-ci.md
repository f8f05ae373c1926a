# Concurrent stages in CI

**Problem.** CI took 21 to 23 minutes on 32 idle cores. Maven runs a module's tests before it builds the modules that depend on it, so the system tests
waited for all unit tests, and the checks of the archive waited for both.

**Measurements** of release 0.4.0, side by side on 32 cores that other builds also used (load average 40 to 80):

| Stage | Wall time | CPU time | Slowest classes |
|---|---|---|---|
| Unit tests, one class of a module at a time | 12.9 min | 30 min | `ReplicaModelTest` 124 s, `ViewUpgradeTest` 112 s |
| System tests, six classes at a time | 13.5 min | 198 min | `MemoryBoundsTest` 377 s, `RestoreTest` 212 s |

**Options.**

| Option | Verdict |
|---|---|
| Several Maven processes in one checkout | Not tried. Maven 3.8 resolves a module's classes only after compiling it in the same process, and the processes would write the same files |
| A copy of the checkout for the unit tests | Chosen. It costs one more compilation |
| Starting all stages at once | Rejected. Maven 3.8 does not lock its downloads, so the linters run first, with one test that fetches the test runner |
| More than six system test classes at a time | Not tried. Six already keep about 15 cores busy on average, and their tests have timeouts |

**An intermittent failure.** `ForeignWorkerDirectoryTest` assumed that two clusters with the same addresses have the same topology version. That version is 1 or 2,
depending on whether the first node's heartbeat precedes the first placement. The product rightly refused the directory with the higher one. The test now copies the topology.
