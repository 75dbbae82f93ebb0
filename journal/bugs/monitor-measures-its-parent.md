# The fault run charged a starting node with its own memory

**How it showed.** In [a check from outside](../runs/checks-on-one-machine.md#the-check-of-cdca2be3), `MemoryIsBounded` failed twice, for a process that held 1.4 GB of the 512 MiB allowed.
Each was the only measurement of its process, and was taken as the run was starting processes. `FaultRunTest` could have failed in the same way, by chance.

**Cause.** The check was wrong. Java starts a process with `vfork`, so until the child runs its own program, Linux gives the parent's memory as the child's. `MemoryMonitor` now and then looked at just that moment.

**Fix.** It skips a child whose command line is still the parent's. A node is measured as often as before, from its first instruction, against the same limit. A second reader checked that: the old and the new code gave the same bytes for a running JVM.

**Test.** `MemoryMonitorTest`. Without the fix, it charged `true` with 1.3 GB.
