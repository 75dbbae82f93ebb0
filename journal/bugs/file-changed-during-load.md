# A file that changed during its load gave a mixture

**How it showed.** A file was replaced by a rename while it was loaded, and the relation had rows of both versions. The same could
happen on the nodes after they had compared their files, and when a clustered load read a lost node's share again.

**Cause.** Each split opens its file again, by name.

**Fix.** `InputVersions` notes each file's inode, size and both times at the start, and compares them whenever the file is opened
and after each split. The cost is that a `chmod` or a new hard link during a load fails it too. A network file system answers `stat`
from its cache, so each comparison follows an `open`, at which NFS asks its server. That costs two more opens for each file of a
split. It was tested with a fake of such a cache, and not on NFS. That test fails without the `open`. A mount with `nocto` gives up that guarantee.

A node that finds a new version between two tasks, among [a sample of the files](many-files-quadratic.md),
compares its files with the plan's again, and goes on if every byte is the same.

**Test.** `ChangedFilesTest`, and `LoadTaskPlannerTest.aFileThatIsRewrittenAfterItWasComparedIsRefused`.
