# Each task of a load on the nodes looked at every file

**How it showed.** Once loads [noticed changed files](file-changed-during-load.md), loading 3,000 small files from a local disk took 79 seconds
and not 42. The extra time grew with the square of their number, and on a network file system each look can be a request.

**Cause.** Before each task, a node asked whether any file of the input had been touched.

**Fix.** It asks about at most 64 files. A split still checks its own file before and after reading it, so versions are never mixed.
The cost is that touching only other files of a large input fails the load, where it could have gone on after comparing them.

**Test.** `ChangedFilesTest.askingWhetherAnInputWasTouchedDoesNotVisitEveryFile`.
