# `job --requeue` was accepted where Slurm would not requeue

**Found by** an independent review of `7143d708`, from Slurm's manual. It then showed under a real Slurm.

**How it showed.** A job that was submitted with `--no-requeue` took the option, and could have failed only at its time limit.

**Cause and fix.** Nothing checked. The launcher now asks Slurm at the start whether this is a batch job that may be requeued, and refuses the option otherwise.

**Test.** `SlurmJobTest.aJobThatCannotBeRequeuedSaysSoAtOnce`.
