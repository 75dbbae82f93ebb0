# A job idled until its limit after a full disk

**Found by** an independent review of 7143d708.

**How it showed.** The shared file system was full when the script ended. The job then held its machines until its time limit.

**Cause.** `ScriptRunner` gave up at the first error of the job's folder, on every machine.

**Fix.** It repeats each access to the folder until that succeeds, and keeps the script's lock meanwhile, so the script does not run
twice. It costs nothing.

**Test.** `SlurmJobTest.aJobEndsOnceItsFolderCanBeWrittenAgain`.
