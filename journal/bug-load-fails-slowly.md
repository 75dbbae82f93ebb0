# A load took minutes to report that the cluster had failed

**How it showed.** On full disks a load took 79 seconds to fail, where one block takes 10. One whose cluster had vanished took five
minutes, and not one.

**Cause.** After a failure `ParallelJobs` still started the jobs with lower numbers, to find the first bad row. Each waited for its
own timeout.

**Fix.** That is done only after bad input.

**Test.** `ParallelJobsTest`.
