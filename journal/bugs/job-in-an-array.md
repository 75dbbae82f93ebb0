# The last task of a job array missed its time limit

**Found by** an independent review of 7143d708.

**How it showed.** Slurm killed the task as `TIMEOUT`. `--requeue` queued a finished sibling again.

**Cause.** That task's number is also the array's, so `squeue` printed a line for each task, which was taken for no limit.

**Fix.** The job asks Slurm for the id that names it alone, and uses that in every command. A time that cannot be read is an error.

**Not chosen.** `SLURM_ARRAY_TASK_ID` may be inherited by a job that a task submits, which would then cancel its parent.

**Cost.** One more call of `squeue` when a job starts.

**Test.** `SlurmJobTest.theLastTaskOfAnArrayStopsAloneBeforeItsLimit`.
