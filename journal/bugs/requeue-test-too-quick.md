# The test of a requeue failed now and then

**Found by** a full run of the tests. An independent review of 7143d708 traced it.

**How it showed.** In `SlurmJobTest.aJobCanQueueItselfAgain`, the requeued job exited with code 1.

**Cause.** Slurm delays a requeued job, and the test lifts that delay. If the job then starts in the second of its requeue, Slurm
logs "Job credential revoked" and kills it. The review saw that in 2 of 8 tries. The fault is the test's.

**Fix.** The test waits two seconds before it lifts the delay. Its assertions are unchanged.
