# A lookup waited behind another analyst's endless stage

**How it showed.** One stage built an index and also had a rule that would take days. A small query that needed the index was queued until its time limit.

**Cause.** A query waited for any stage that was building an index that it needed, unless that stage was recursive.

**Fix.** It now waits only for a stage that builds nothing but tables that it needs itself. A heavy query also waits for a stage that joins nothing. Otherwise it builds the index too, which is work done twice.

**Test.** `DiskSharingTest.aQueryDoesNotWaitForAnIndexWhoseStageHasOtherWork`.
