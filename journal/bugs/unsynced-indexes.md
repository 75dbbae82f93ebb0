# A power cut to all lost an index, and the stage that read it

**How it showed.** In the outside check, a power cut to every machine cost queries 68 to 91 seconds, because both copies of a derived table were gone.

**Cause.** Cached indexes were committed before they were synced, and reached the disks 15 seconds or more later.

**Fix.** An index is synced on both hosts before it is committed, like any other table. A stage that builds an index now waits for those disks, so a first query takes longer by the time to write its indexes.

**Test.** The drill `BLACKOUT_AFTER_AN_INDEX`.
