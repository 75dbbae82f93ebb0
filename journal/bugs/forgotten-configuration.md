# A coordinator caught up, and still believed in the former coordinators

**How it showed.** Once [reads asked a quorum](cut-off-leader-reads.md), a test of a rolled-back coordinator hung in about half of its runs. That coordinator had the whole log and
was proven, but took two coordinators that had been replaced for its peers, until the next election. It could not stand for election among the real ones. With the longest log, it could have been
elected by the former ones, had they come back. That was not played.

**Cause.** Ratis adopts the configurations in a request, and only then cuts off the entries that the request overwrites. With each entry that it cuts, it forgets every configuration
from that index on, so also those that it has just adopted. It takes an uncommitted entry, and a replacement in the same request. By reading, a late copy of a shorter request does the same.

**Fix.** After a request that overlaps its log, a follower compares Ratis's configuration with the log's (`ConfigurationGuard`). If they name different coordinators, it opens the log again, which reads the right one.
It asks for no votes meanwhile.

**Cost.** Such a coordinator is away for a further second, and must prove itself again as after a restart. If two of five are down just then, it waits for one of them.

**Test.** `ReconfigurationTest.aDeposedLeaderLearnsOfAReplacementAsItsLastEntryIsOverwritten`. The test that had hung failed in 22 of 40 runs without the fix, and in none of 40 with it.
