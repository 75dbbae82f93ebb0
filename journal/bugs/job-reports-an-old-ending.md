# A job reported an earlier job's success

**Found by** an independent review of 7143d708.

**How it showed.** After the cluster in `--dir` was started afresh, the next job ran nothing, and exited with code 0.

**Cause.** A run has its move's number, and a new cluster counts from 1 again. The earlier run's plan and ending stood.

**Fix.** A run begins by deleting any records of its number. It costs nothing.

**Test.** `SlurmJobTest.aClusterThatIsStartedAfreshRunsItsScript`.
