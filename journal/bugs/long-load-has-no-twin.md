# The test of a long load compared two unlike loads

**Found by** the full tests, when a power cut seemed to cost a load 88.8 s.

**Cause.** The test took the first load of a cluster for the second's time without a fault. But a load takes about 194 or 239 s there, probably by where its blocks fall. An unrelated change moved the second load into the slower group.

**Wrong guess.** We suspected the new deletion of temporary runs, since the failure began with that batch of changes. Other seeds showed the same gap before it.

**Fix.** The test plays the same seed twice, with the fault and without, and compares the second loads. Its faults, seeds, workload and limit are unchanged. The power cut costs 44.2 s, of which the outage is 20. The four other faults cost 8 to 12 s.

**Test.** `LongLoadTest`.
