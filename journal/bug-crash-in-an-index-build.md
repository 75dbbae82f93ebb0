# A crash in a long index build costs over a minute

**How it showed.** One of five simulated nodes dies in a build of 285 s, and is back after 5 s. The query ends 99 s late.

**Cause.** Restoring takes 24 s, in which nobody works. The node that is back then owns nothing until the build ends, so two others have
half as much again to do.

**Fix.** We tried sending it checkpoints and handing its partitions back. A build's state is as large as its work, so the copying and the
second restore cost more than they gained: 122 to 144 s. That was taken out. A fix must let the other partitions work on while one is
restored.

**Test.** `DrillsTest` expects `CRASH_IN_AN_INDEX_BUILD` to fail.
