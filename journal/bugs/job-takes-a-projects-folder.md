# `job --dir` took over a project's folder

**Found by** a tester of `5ef20a8a`, under a real Slurm.

**How it showed.** Given a project that had a folder `runs`, the job overwrote its `env` and `runs/1/plan.json`, and closed the project to its group.

**Cause.** Any entry called `runs` or `locks` passed for a job's.

**Fix.** The folder must hold the launcher's lock, or a cluster's credentials beside `runs`. It costs nothing.

**Test.** `JobFolderTest`.
