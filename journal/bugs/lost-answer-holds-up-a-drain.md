# A lost answer held up a drain

**Found by** a tester of 7143d708.

**How it showed.** While part of an old answer was on no node, `cluster drain` did not return. Compaction and repartitioning waited too.

**Cause.** They wait until no partition lacks a copy, and that count included parts that nobody can supply.

**Fix.** Each node reports the partitions that lack more than lost parts of answers and data sets, and only those count. The status stays degraded through its warning.
The leader could have excused whole tables, but a drain would then have taken the last copies of a table's other parts.

**Cost.** The status's `under_replicated` no longer counts lost data. The metric and the simulator's checks still do. A node that lacks over 1,024 lost parts does not look for all of them, so the wait remains until they are dropped.

**Test.** `ReplicationTest.aLostAnswerHoldsUpNoDrain`.
