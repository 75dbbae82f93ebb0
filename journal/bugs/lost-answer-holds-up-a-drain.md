# A lost answer holds up a drain

**Found by** a tester of 7143d708. It is open, and no fix has been tried.

**How it shows.** While part of an old answer is on no node, `cluster drain` does not return. Compaction and repartitioning wait too.

**Cause.** They wait until no partition lacks a copy, and that count includes parts that nobody can supply.

**Test.** `ReplicationTest.aLostAnswerHoldsUpNoDrain`, which is expected to fail.
