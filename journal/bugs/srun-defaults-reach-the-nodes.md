# A user's defaults for `srun` reached the nodes

**Found by** an independent review of `7143d708`, from Slurm's manual. It then showed under a real Slurm.

**How it showed.** With `SRUN_CPUS_PER_TASK` in the environment, a job ended with "every machine has stopped". By the manual, other variables confine a node, give it a time limit, or label or discard the output.

**Cause.** `srun` reads its options from the environment, and inherited the user's.

**Fix.** Those variables are taken from `srun`, and given back to the script, which may call `srun` itself. They are listed by name, since the variables that describe the job have the same prefix. It costs nothing.

**Test.** `SlurmJobTest.aUsersDefaultsForSrunDoNotReachTheNodes`.
