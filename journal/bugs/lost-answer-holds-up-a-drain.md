# A lost answer held up a drain

**Found by** a tester of 7143d708.

**How it showed.** While part of an old answer was on no node, `cluster drain` did not return. Compaction and repartitioning waited too.

**Cause.** They wait until no partition lacks a copy, and that count included parts that nobody can supply.

**Fix.** Each node reports the partitions that lack more than lost parts of answers and data sets, and only those count. The status stays degraded through its warning.
The leader could have excused whole tables, but a drain would then have taken the last copies of a table's other parts.

**Cost.** The status's `under_replicated` no longer counts lost data. The metric and the simulator's checks still do.

**Many lost parts.** A node searches for 1,024 missing parts at a time. With more than that lost, it never came to the rest, so the drain still waited. Worse, sound parts of older tables behind them were never copied.
A node now ends the searches that have failed, once they take half of those slots. It goes on reporting their parts as lost, and searches again after a minute or when the nodes change (`LostParts`). Its report is then as long as its list of lost parts.

**Test.** `ReplicationTest.aLostAnswerHoldsUpNoDrain` and `RepairTest.manyLostPartsHideNoOtherAndAreFetchedWhenTheirHolderReturns`.
