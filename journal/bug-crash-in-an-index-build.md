# A crash in a long index build costs over a minute

**How it showed.** One of five simulated nodes dies in a build of 285 s, and is back after 5 s. The query ends 99 s late.
The first stage of components is alike: a host with two of eight nodes, lost late in a stage of 150 s, costs 83 to 95 s.

**Cause.** Restoring takes 24 s, in which nobody works. The node that is back then owns nothing until the build ends, so two others have
half as much again to do.

**Fix.** We tried sending it checkpoints and handing its partitions back. A build's state is as large as its work, so the copying and the
second restore cost more than they gained: 122 to 144 s. That was taken out. A fix must let the other partitions work on while one is
restored. In components, half the cost is the handovers back, which each restore again: put off to the stage's end, the crash cost 43 to 64 s. But
an early crash would then cost more, and the leader does not know how much of a stage is left, so that was not kept.

**Test.** `DrillsTest` expects `CRASH_IN_AN_INDEX_BUILD` and `HOST_LOST_IN_COMPONENTS` to fail.
