# A node that was lost during a restore ended one leader after another

**Found by** a tester of `22a7a4f7`, with four nodes of 512 MB.

**How it showed.** A node was killed while a restore's rows were being sorted. The leader stopped with an `OutOfMemoryError`, and so did each of its successors, until the cluster had no quorum.

**Cause.** To find the blocks that must be made again, the leader marked those that remain in two bit sets, by their numbers. A restore spreads these numbers over all positive integers, so each set could take 256 MB, ten times a second. Other loads on the nodes take 256 bytes for each split. The simulator numbers its blocks from zero.

**Fix.** The numbers are kept in hash sets.

**Test.** `LoadWatchingTest.askingAgainForABlockWithAHighNumberTakesLittleMemory`.
