# A load took minutes to report that the cluster had failed

**How it showed.** On full disks a load took 79 seconds to fail, where one block takes 10. One whose cluster had vanished took five
minutes, and not one.

**Cause.** After a failure `ParallelJobs` still started the jobs with lower numbers, to find the first bad row. Each waited for its
own timeout. So did the jobs that had been sent already and were waiting for their turn at a node, which alone took up to 33 seconds.

**Fix.** That is done only after bad input. And the first job that the cluster fails aborts the load, which ends those that wait.

**Test.** `ParallelJobsTest` and `LoaderTest.aLoadThatHasFailedIsAbortedWithoutWaitingForItsOtherTasks`.
