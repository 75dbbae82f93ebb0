# Parked rows were never freed

**How it showed.** A recursion of nine rows failed its memory quota.

**Cause.** A firing of over a second parked all the rest of its first join, in a set that only grows.

**Fix.** Joins with tables and sets, ranges and aggregates now leave a cursor, and park nothing. **Still open:** a long firing that joins with values that still improve, and multiplies rows after that, still parks rows until the stage ends. Discarding them as backlogs are discarded would send
more rewinds to the start of the stage, and was not tried.

**Test.** `PartitionTest.aJoinWithATableHasNowhereToParkItsRows`. `parkedRowsAreFreedOnceEveryCheckpointIsPastTheirFiring` is expected to
fail.
