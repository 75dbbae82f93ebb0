# A drain called a node safe to stop while it had the last copy

**Found by** a tester of `abf34d95`. It was a regression of [the fix for lost answers](lost-answer-holds-up-a-drain.md).

**How it showed.** Three of eight nodes were being drained, and were paused while their files were being copied. Each `cluster drain` exited 0 and said that its node could be stopped. Wiping them lost a relation.

**Cause.** A part that no live node has no longer counts as under-replicated, even if it is on the very node that is being drained. That node had lost its partitions when it was evicted, so it seemed to hold nothing. It also left the status.

**Fix.** A draining node that is down or sick counts as holding every partition that lacks a part, lost or not. It stays in the status until none does. Once nothing else is being copied or moved, `cluster drain` exits 1 and quotes what is lost.
At first it did so only for a lost relation and a node that was down. A tester of the fix found that it waited for ever beside a lost answer.

The leader now also looks again at such nodes. Before, one that died during its drain stayed listed as down for good, as the same tester found.

**Cost.** While data is lost, a dead node cannot be drained until that data is dropped or replaced.

**Test.** `ReplicationTest.aNodeThatIsDownIsNotDrainedWhileItMayHaveTheLastCopy` and `DrainTest`.
