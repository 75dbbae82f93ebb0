# Unread rot and one lost machine lost a data set

**How it showed.** One bit flipped on a node that held 700 KB. A minute later nobody had noticed, and the other holder was lost. The survivor then deleted its copy.

**Cause.** The scrubber left a file alone for ten minutes, and then read at most one file a second, however small. A damaged file was [deleted before it had a replacement](bug-both-copies-damaged.md).

**Fix.** The scrubber is paced by bytes, begins on a file after ten seconds, and starts a pass every 20 seconds if the last has ended. A lone copy corrects one flipped bit in each block, by trying each bit against the block's checksum. An idle node now reads up to 4 MiB a second from its disk all the time. Heavier damage that has not been found when the other copy is lost still loses those blocks: with two copies, no pace closes that window.

**Test.** `DamagedFilesTest.theScrubberGetsThroughManySmallFilesAtItsPace` and `aFlippedBitInTheLastCopyIsCorrected`. `heavyRotAndThenTheLossOfTheOtherMachine` is expected to fail. The simulator now lets another host lose its data after rot, and the fault runner no longer restarts a node that has rotted. The three drills in which a query must meet rot keep the old ten minutes, or the scrubber would get there first.
