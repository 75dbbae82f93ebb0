# A pre-empted job failed, and was not queued again

**Found by** an independent review of `7143d708`, from Slurm's manual. It then showed under a real Slurm.

**How it showed.** In a partition with `PreemptMode=REQUEUE` and a `GraceTime`, a pre-empted job ended for good, with its work unfinished.

**Cause.** Slurm signals the job's steps when the grace time begins. The launcher took that for the end of the script and exited, and Slurm 22.05 requeues only a job that still runs when the time is over.

**Fix.** Unless the script has succeeded, the launcher asks Slurm whether the job is being pre-empted, and if so waits for Slurm to act. It does not requeue the job itself, since the site may have chosen to cancel it.
The machines idle for the grace time.

**Test.** `SlurmJobTest.aPreemptedJobIsQueuedAgainAndKeepsItsWork`.
