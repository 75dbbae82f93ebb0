# After one of three hosts was lost, half-empty disks were "full for you"

**Found by** a tester of abf34d95. No release had the bug.

**How it showed.** With disks two thirds full and one of three hosts dead, an analyst's query for one row was refused, although nothing had grown.

**Cause.** An analyst's share of the disks was charged three copies, but set against the two live disks, which hold two.

**Fix.** The room is scaled up by the copies for which no host is left. It costs nothing.

**Test.** `DiskSharingTest.aCopyThatNoLiveHostCanHoldTakesNothingOfAShare`, which failed without the fix.
