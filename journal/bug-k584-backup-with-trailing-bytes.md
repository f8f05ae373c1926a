# backup verify accepted trailing bytes

**Found by** the independent tester of suspected bugs, a model. A second backup that was appended to a file was ignored, and SIGTERM left the temporary file of `backup create`.

**Cause.** The reader stopped at the trailer, and a signal runs no `finally` block.

**Fix.** The file must end at its trailer. The temporary file is registered for deletion before it is created, and the work directory of an export has a shutdown hook. This costs nothing.

**Test.** `BackupTest` appends a backup. No test of the project sends the signal.
