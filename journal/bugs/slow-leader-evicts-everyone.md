# A slow leader evicted every other node

**How it showed.** In seed 4 of `CRASH_ON_STARVED_PROCESSORS`, before any fault, the leader evicted all four others as "cut off" from itself. Three queries began their stages
again on one node, and lost 84 s. [On real machines](../decisions/runs-of-crashes.md#the-way-back-after-a-collapse) a leader has also evicted everyone, but we do not have that log.

**Cause.** Its control thread was two seconds behind, so the others rightly complained of it. It knew not to count its own pauses as their silence. But it read the
complaints that had piled up as a lasting dispute between two live nodes, and the leader never loses a dispute.

**Fix.** A leader that finds that it has paused forgets the disputes that it is party to. While it keeps pausing, a node that cannot hear it is evicted only by
failing to answer its probes.

**Test.** `FailureDetectorTest.aLeaderThatKeepsPausingDoesNotEvictThoseWhoSaySo`.
