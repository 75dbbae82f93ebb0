# Nodes mixed copies of a file that differed between the samples

**How it showed.** Two nodes had large files of equal size and modification time, whose differences lay between the samples. Each
loaded its share.

**Cause.** Samples were trusted if the modification times agreed. `rsync -a` and `cp -p` make those agree.

**Fix.** Samples are trusted only if inode numbers and change times agree too, as on a shared file system. The cost is that with
copies, even those made by `rsync -a`, each node first reads all of its files.

**Test.** `LoadTaskPlannerTest.samplesOfALargeInputAreTrustedOnlyIfBothNodesSeeTheSameFile`. It replaces a test which required
that equal times be trusted.
