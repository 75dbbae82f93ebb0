# Unread rot and one lost machine lost a data set

**How it showed.** One bit flipped on a node that held 700 KB. A minute later nobody had noticed, and the other holder was lost. The survivor then deleted its copy. Once that was mended, several bad bits in one block still lost the part.

**Cause.** The scrubber left a file alone for ten minutes, and then read at most one file a second, however small. A damaged file was [deleted before it had a replacement](both-copies-damaged.md). No pace closes the window, though: a lone copy has to mend itself, and it had only checksums to do that with.

**Fix.** The scrubber is paced by bytes, begins on a file after ten seconds, and starts a pass every 20 seconds if the last has ended. An idle node now reads up to 4 MiB a second from its disk all the time. A lone copy corrects one flipped bit in each block, by trying each bit against the block's checksum. Each copy also has a parity file, with a CRC for each page of 4 KiB and two pages of parity for each 64 (`ParityStripe`). So it rebuilds any run of up to 4 KiB in each 256 KiB, be that garbage, unreadable or cut off its end. Parity lies beside the part and not in it, so files of every format get it at the next start, nothing more crosses the network, and the scrubber replaces parity that has rotted. It takes 3.2% more disk (up to 8 KiB more for a small file), a second file for each part, and one more pass over each new file while that is in the cache.

On four processes, one was killed and 4 KiB of noise written into each of the 434 files. The next query had the same digest, and everything was soon on two hosts again. Parity took 4.1% there.

Any code has a bound. A copy that loses two even or two odd pages of a stripe, or its whole file, still needs the other copy. If that machine was lost before the damage had been found, so was the part. Loaded and saved data now has [a third copy](../decisions/three-copies.md), and `DamagedFilesTest.rotBeyondItsParityAndThenTheLossOfTheOtherMachine` passes with it.

**Test.** `DamagedFilesTest.heavyRotAndThenTheLossOfTheOtherMachine` and the five after it, `theScrubberGetsThroughManySmallFilesAtItsPace`, `aFlippedBitInTheLastCopyIsCorrected` and `ParityFileTest`. The tests that need a copy to be beyond its own repair now delete its parity first. The simulator lets another host lose its data after rot, and the fault runner no longer restarts a node that has rotted. The three drills in which a query must meet rot keep the old ten minutes, or the scrubber would get there first.

**Acknowledging at three copies.** Answers, and loads whose third copy was pending, still had two. Loads, saves and queries now wait for every cold replica that reports that it is fetching their tables (`LastCopies`).
A replica that is sick or nearly full, or has put a copy off after a loss, is not waited for. Cold replicas fetch the newest table first. Files of small answers [wait in another way](small-answer-on-two-hosts.md).
`ReplicationTest.loadsSavesAndAnswersWaitForAThirdCopyThatIsUnderWay` shows it.

It costs half as much disk again for answers, and one more copy before each acknowledgement, which has not been timed. In `CostPerRowTest` a query sends 3% to 64% more, and writes 10% to 42% more. At first one tiny answer's copy emptied the whole index cache of a full disk (`DISKS_FILLED_BY_INDEXES`), so indexes now go one at a time.

**What remains.** Where only two copies can exist, heavy rot in one and the loss of the other leave none. `DamagedFilesTest.theSameWithTwoCopies` is expected to fail.
